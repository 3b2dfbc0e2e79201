// A page's edits cross the updates that bring it those of another page of the same laptop.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Network, newDir, seeded } from "./harness.js";
import { connect } from "./package.js";
import { followPosition } from "../src/moves.js";

const offline = await Network.to({ url: "" });
const stet = connect({ url: offline.url, token: "none", database: newDir() });
after(() => stet.close());

async function twoPages(name: string, text: string) {
  const first = await stet.open(name);
  await first.insert(0, text);
  return [first, await stet.open(name)];
}

test("a page whose edits are acknowledged has all that its laptop made before them", async (t) => {
  const [a, b] = await twoPages(t.name, "|");
  const shown = new Promise((resolve) => {
    const stop = b.on("incoming", () => {
      stop();
      void a.insert(1, "2");
      resolve(b.insert(1, "b").then(() => b.text()));
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 300); // it is slow to answer the update
    });
  });
  await a.insert(0, "1");
  assert.equal(await shown, "12|b");
});

const passage = Array.from({ length: 400 }, (_, i) => String.fromCodePoint(0x20000 + i));

for (const fate of ["moved", "deleted"])
  test(`Backspace that is held in a passage that has been ${fate} keeps no update away`, async (t) => {
    const [a, b] = await twoPages(t.name, `<${passage.join("")}>${"-".repeat(999)}`);
    let [caret, erased] = [1 + passage.length, 0];
    b.on("change", (change) => (caret = followPosition(change, caret, true)));
    const arrived = new Promise((resolve) => b.on("change", ({ source }) => source === "remote" && resolve(0)));
    // So a key crosses each update.
    const release = b.on("incoming", () => erased < 100 && (erased++, void b.delete(caret - 1, 1)));
    await (fate === "moved" ? a.move(1, passage.length, a.length) : a.delete(1, passage.length));
    await arrived.then(release);
    assert.ok(erased < 100, "it came only when the key was released");
    await b.insert(caret, "!");
    await a.redo();
    const left = passage.slice(0, -erased).join("");
    const expected = fate === "moved" ? `<>${"-".repeat(999)}${left}!` : `<!>${"-".repeat(999)}`;
    assert.deepEqual([a.text(), b.text()], [expected, expected]);
  });

test("letters that are erased across moves and deletions are just those that go", async (t) => {
  const [[a, b], random] = [await twoPages(t.name, passage.join("")), seeded(1)];
  const left = new Set(passage);
  const erase = (page: typeof a) => {
    const [at, n] = [random(page.length - 3), 1 + random(2)];
    for (const letter of page.text(at, at + n)) left.delete(letter);
    void page.delete(at, n);
  };
  const release = b.on("incoming", () => b.length > 50 && (erase(b), erase(b)));
  while (left.size > 100) {
    erase(a);
    await a.move(random(a.length >> 1), a.length >> 1, random(a.length));
  }
  release();
  for (const page of [a, b, a]) await page.insert(0, ".");
  await b.redo();
  assert.deepEqual([[...a.text().slice(3)].sort(), b.text()], [[...left], a.text()]);
});
