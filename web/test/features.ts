// Times each feature of the JavaScript package, in Node and in the editor in Chromium, and checks every answer against a
// second laptop. bench/features has the other interfaces, and `make bench-features` runs both. N is an input's `count`.
// With --calls it times only the service's calls.

import assert from "node:assert/strict";
import { parseArgs } from "node:util";
import type { Manuscript, SmallEdit, Stet } from "../src/client.js";
import { textOf, type Delta } from "../src/delta.js";
import { book, upload } from "./book.js";
import { eventually, Laptop, newDir, Server } from "./harness.js";
import { connect } from "./package.js";

const { values: flags } = parseArgs({
  options: {
    seed: { type: "string", default: "1" },
    sizes: { type: "string", default: "" },
    calls: { type: "boolean" },
  },
});
const marked = book(Number(flags.seed), "visible");
const prose = textOf(marked);
const inputs: { name: string; count: number; text: Delta }[] = [
  { name: "small", count: 5, text: [{ insert: prose.slice(0, 2000).toWellFormed() }] },
  { name: "usual", count: 200, text: [{ insert: prose }] },
  { name: "tenfold", count: 2000, text: [{ insert: prose.repeat(10) }] },
  { name: "marked", count: 200, text: marked },
].filter(({ name }) => new RegExp(flags.sizes).test(name));

/** Each is timed until it is saved. A page runs them too, so they use nothing from outside. */
const edits: Record<string, (doc: Manuscript, n: number) => Promise<unknown>> = {
  "20 keys, each saved": async (doc) => {
    for (let i = 0; i < 20; i++) await doc.insert(500 + i, "x").then(() => doc.saved());
  },
  "delete a twentieth": (doc) => doc.delete(100, Math.floor(doc.length / 20)),
  "undo that": (doc) => doc.undo(),
  "move a twentieth": (doc) => doc.move(100, Math.floor(doc.length / 20), doc.length - 100),
  "replace 10 N words at once": (doc, n) => {
    const retain = Math.floor(doc.length / (10 * n + 1)) - 5;
    return doc.edit(Array.from({ length: 10 * n }, () => [{ retain }, { insert: "WORD" }, { delete: 5 }]).flat());
  },
  "undo those": (doc) => doc.undo(),
  "add and find N anchors": async (doc, n) => {
    const places = Array.from({ length: n }, (_, i) => 1 + i * Math.floor(doc.length / n));
    const found = await doc.findAnchors(await Promise.all(places.map((at) => doc.addAnchor(at, 20))));
    if (found.some(({ ranges }, i) => ranges[0].at !== places[i])) throw new Error("an anchor is misplaced");
  },
  "read the tree": async (doc) => {
    if (!(await doc.tree()).content?.length) throw new Error("the tree is empty");
  },
  "make it all bold": (doc) => doc.format(0, doc.length, { bold: true }),
  "add N images of 20 kB": async (doc, n) => {
    for (let i = 0; i < n; i++) {
      const src = await doc.addImage(new Blob(["GIF89a", crypto.getRandomValues(new Uint8Array(20_000))]));
      void doc.insert(1 + i * Math.floor(doc.length / n), "\ufffc", { atom: "image", "atom.src": src });
    }
  },
};

/** The service's own calls, on the copy "calls". Each but the first is made 20 times. */
async function timeCalls(stet: Stet, time: <T>(row: string, work: () => Promise<T>) => Promise<T>) {
  const read = async () => (await stet.fetchFile("calls", "text", { to: 20_000 }))!.data;
  await time("Node: read a part, cold", read);
  const twenty = (row: string, call: (i: number) => Promise<unknown>) =>
    time(`Node: 20 × ${row}`, async () => {
      for (let i = 0; i < 20; i++) await call(i);
    });
  const made = async (edit: SmallEdit) =>
    assert.equal((await stet.edit("calls", [edit], { suggest: true })).results[0].status, "applied");
  await twenty("one tracked word", (i) => made({ suffix: `<${i}>`, replace: "WORD" }));
  await twenty("read 20,000 characters", read);
  await twenty("outline", () => stet.outline("calls"));
  await twenty("list the suggestions", () => stet.suggestions("calls"));
  const ours = (await stet.suggestions("calls")).suggestions.filter(({ inserted }) => inserted === "WORD");
  await twenty("a verdict", (i) => made({ suggestion: ours[i].id, verdict: "accept" }));
  const { cursor } = await stet.changes();
  await twenty("poll the feed", () => stet.changes(cursor));
}

const table = new Map<string, Record<string, number>>();

for (const { name, count, text } of inputs) {
  const time = async <T>(row: string, work: () => Promise<T>): Promise<T> => {
    const began = performance.now();
    const result = await work();
    table.set(row, { ...table.get(row), [name]: Math.round(performance.now() - began) });
    console.error(name, table.get(row)![name], row);
    return result;
  };
  const server = await new Server().start("--archive", newDir());
  for (const copy of ["node", "browser"]) {
    await (await upload(server, copy, text)).kill();
    await server.cut(copy);
  }
  await (
    await upload(server, "calls", [...text, { insert: Array.from({ length: 20 }, (_, i) => `<${i}>`).join(" ") }])
  ).kill();
  await server.cut("calls");
  const [ann, ben] = ["Ann", "Ben"].map((who) =>
    connect({ url: server.url, token: server.token(who), database: newDir() }),
  );
  const check = async (copy: string, json: string) => {
    const other = await ben.open(copy);
    await eventually(() => assert.ok(JSON.stringify(other.delta()) === json, "the laptops read differently"));
  };

  await timeCalls(ann, time);
  if (flags.calls) {
    await Promise.all([ann.close(), ben.close()]);
    await server.kill();
    continue;
  }

  const mine = await time("Node: open on a new laptop", () => ann.open("node"));
  const threads = await ann.threads(mine);
  await time("Node: start N threads", async () => {
    await Promise.all(Array.from({ length: count }, (_, i) => threads.start(1 + 100 * i, 20, "Why?")));
    await threads.saved();
  });
  assert.equal((await time("Node: list them", () => threads.list())).length, count);
  for (const [row, edit] of Object.entries(edits))
    await time(`Node: ${row}`, () => edit(mine, count).then(() => mine.saved()));
  await check("node", JSON.stringify(mine.delta()));
  await ann.close();

  const laptop = await Laptop.start(server, server.token("Cho"));
  const page = await time("Chromium: open on a new laptop", () => laptop.open("browser"));
  for (const [row, edit] of Object.entries(edits))
    await time(`Chromium: ${row}`, () => page.evaluate(`(${String(edit)})(doc, ${count}).then(() => doc.saved())`));
  await check("browser", await page.evaluate(() => JSON.stringify(doc.delta())));
  assert.deepEqual(laptop.errors, []);
  await Promise.all([ben.close(), laptop.kill()]);
  await server.kill();
}

console.log(`| ms | ${inputs.map(({ name }) => name).join(" | ")} |\n| --- |${" --: |".repeat(inputs.length)}`);
for (const [row, cells] of table) console.log(`| ${row} | ${inputs.map(({ name }) => cells[name]).join(" | ")} |`);
