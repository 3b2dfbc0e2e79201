// A writer who types while the disk comes and goes, and a judge of what is left after she has been killed.
// She is offline, so only her disk can bring anything back. It is the same under Node and in a browser.

import assert from "node:assert/strict";

/** What the writer has been told so far, by acknowledgements or by the status. */
export class Promises {
  readonly lengths: Record<string, number> = { one: 0, two: 0 };
  readonly images: string[] = [];
  readonly counts = { acknowledged: 0, claimed: 0, refused: 0, image: 0 };

  /** Her texts start with so many characters. */
  constructor(readonly least = 0) {}

  /** The script of a writer. It needs `connect`, and prints lines for `hear`, the first when it has checked its disk. */
  script(options: object): string {
    return `
      const say = (...words) => console.log(JSON.stringify(words));
      const below = (n) => Math.floor(Math.random() * n);
      const letters = (from, to) => Array.from({ length: to - from }, (_, i) => (((from + i) ** 2 % 9973) % 36).toString(36)).join("");
      const stet = connect(${JSON.stringify(options)});
      const docs = await Promise.all(["one", "two"].map((name) => stet.open(name)));
      for (const doc of docs) if (doc.length < ${this.least}) await doc.insert(doc.length, letters(doc.length, ${this.least}));
      const found = docs.map((doc) => [doc.name, doc.text() === letters(0, doc.length) ? doc.length : -1]);
      const lacking = [];
      for (const src of ${JSON.stringify(this.images)})
        await docs[0].image(src, AbortSignal.timeout(20_000)).catch(() => lacking.push(src));
      say("found", Object.fromEntries(found), lacking);

      const noteClaim = (doc) => doc.status.state === "writing" || doc.status.error || say("claimed", doc.name, doc.length);
      for (const doc of docs) {
        doc.on("status", () => noteClaim(doc));
        doc.on("notice", () => say("refused"));
      }
      setInterval(() => {
        const doc = docs[below(2)];
        const end = doc.length + 1 + below(below(10) ? 10 : 5000);
        doc.insert(doc.length, letters(doc.length, end)).then(() => say("acknowledged", doc.name, end));
        if (below(20) === 0) stet.open(doc.name).then((again) => (noteClaim(again), again.close()));
        if (below(20) === 0)
          doc.addImage(new Blob(["GIF89a" + Math.random(), new Uint8Array(below(30_000))])).then((src) => say("image", src), () => say("refused"));
      }, 15);`;
  }

  /** Takes a line of the writer's, and reports whether it was the first. */
  hear(line: string): boolean {
    const [what, first, second] = JSON.parse(line) as [keyof Promises["counts"] | "found", never, never];
    if (what === "found") {
      for (const [name, length] of Object.entries(this.lengths))
        assert.ok(first[name] >= length, `${name} has ${first[name]} characters, but ${length} were promised`);
      assert.deepEqual(second, [], "images are missing");
      return true;
    }
    this.counts[what]++;
    if (what === "image") this.images.push(first);
    else if (what !== "refused") this.lengths[first] = Math.max(this.lengths[first], second);
    return false;
  }
}

/** How many lives one database has. */
export const roundsPerDisk = 5;

/** How long to leave the disk as it is. After a failure the engine writes again within a second. */
export const pause = (below: (n: number) => number) => (below(3) ? below(250) : 1000 + below(300));
