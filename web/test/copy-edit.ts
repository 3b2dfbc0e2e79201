// A copy edit of the full-size manuscript in two browsers, one of them offline across cuts. In the end the stored state
// must be within 1.05 times the floor. `make suggestions` runs it.

import assert from "node:assert/strict";
import { parseArgs } from "node:util";
import type { Page } from "playwright-core";
import { length } from "../src/delta.js";
import { book, upload } from "./book.js";
import { eventually, Laptop, seeded, Server, sleep } from "./harness.js";

const { values: flags } = parseArgs({
  options: {
    seed: { type: "string", default: "1" },
    marks: { type: "string", default: "history" },
    changes: { type: "string", default: "500" },
  },
});
const [name, changes, random] = ["book", Number(flags.changes), seeded(Number(flags.seed))];

const server = await new Server().start();
const delta = book(Number(flags.seed), flags.marks);
const go = await upload(server, name, delta);
const laptops = await Promise.all(["Ann", "Ben"].map((who) => Laptop.start(server, server.token(who))));
const [ann, ben] = await Promise.all(laptops.map((laptop) => laptop.open(name)));
const press = (page: Page, name: string | RegExp) => page.getByRole("button", { name, exact: true }).first().click();

/** Replaces, deletes, inserts and splits at random places, through the editor's own commands. */
async function suggest(page: Page, n: number) {
  for (let i = 0; i < n; i++) {
    await page.evaluate(
      ([place, size, kind]) => {
        const from = 1 + (place % (editor.state.doc.content.size - 500));
        const selected = editor.chain().setTextSelection({ from, to: from + (kind < 6 ? size : kind === 6 ? 400 : 0) });
        if (kind < 3 || kind === 7 || kind === 8) selected.insertContent("as it were").run();
        else if (kind < 7) selected.deleteSelection().run();
        else selected.splitBlock().run();
      },
      [random(1 << 24), 1 + random(30), random(10)],
    );
  }
}

/** Gives a random verdict on the first few suggestions in the panel. */
async function settleSome(page: Page, n: number) {
  await page.evaluate(() => void editor.commands.setTextSelection(1));
  for (let i = 0; i < n; i++) {
    await sleep(400);
    await press(page, random(2) ? "Accept" : "Reject");
  }
}

async function report(stage: string) {
  await server.cut(name);
  const [{ stored_bytes: stored, cut }, floor] = [JSON.parse(await server.api("GET", name, "")), await go.floor()];
  const open = Number((await ann.locator(".with-count i").allInnerTexts())[0] ?? 0);
  console.log(JSON.stringify({ stage, cut, open, stored, floor, ratio: Number((stored / floor).toFixed(4)) }));
  return stored / floor;
}

const agree = () =>
  eventually(async () => {
    for (const page of [ann, ben]) await page.evaluate(() => doc.saved());
    const replay = JSON.stringify((await go.read()).Replay);
    for (const page of [ann, ben]) assert.ok((await page.evaluate(() => JSON.stringify(doc.delta()))) === replay);
    return replay;
  }, 180_000);

/** Presses a button, and prints how long it takes until the result is saved. */
async function timed(page: Page, button: RegExp) {
  await sleep(500);
  const [label, start] = [await page.getByRole("button", { name: button }).innerText(), performance.now()];
  await press(page, button);
  await page.evaluate(() => doc.saved());
  console.log(`${label}: ${Math.round(performance.now() - start)} ms`);
}

console.log(JSON.stringify({ ...flags, characters: length(delta) }));
await agree();
for (const page of [ann, ben]) await press(page, "Suggest");
await Promise.all([suggest(ann, changes), suggest(ben, changes)]);
await agree();
await report("suggested");

for (const page of [ann, ben]) await press(page, "Suggestions");
laptops[1].network.online = false;
await Promise.all([settleSome(ann, 20), settleSome(ben, 20)]);
for (let i = 0; i < 4; i++) {
  await Promise.all([suggest(ann, changes / 4), suggest(ben, changes / 4)]);
  await ann.evaluate(() => doc.saved());
  await server.cut(name);
}
await timed(ann, /Accept all/);
await report("Ann has accepted all, and Ben is away");
await ben.getByLabel("Whose suggestions").selectOption("Ann");
await press(ben, /Reject all/);

laptops[1].network.online = true;
await agree();
await ben.getByLabel("Whose suggestions").selectOption("");
await timed(ben, /Accept all/);
await agree();
await report("all settled");
const reading = await ann.evaluate(() => editor.state.doc.textContent);
const trace = /"(insertion|deletion|dropped|block\.(insertion|deletion))"/;
assert.ok(!trace.test(await agree()), "suggestions have left a trace");
// A verdict can be undone for three cuts, and the fourth closes what it has dropped. Only one in 200 s counts.
for (let i = 0; i < 4; i++) {
  await sleep(201_000);
  await server.cut(name);
}
await sleep(4000);
for (const page of [ann, ben]) assert.ok((await page.evaluate(() => editor.state.doc.textContent)) === reading);
// The first cut is the one that the laptops confirm, and the second the one at which nothing older is pinned.
await server.cut(name);
await sleep(4000);
const ratio = await report("closed and confirmed");

assert.deepEqual(
  laptops.flatMap(({ errors }) => errors),
  [],
);
await Promise.all([...laptops.map((laptop) => laptop.kill()), go.kill(), server.kill()]);
assert.ok(ratio <= 1.05, "the stored state is over 1.05 times the floor");
