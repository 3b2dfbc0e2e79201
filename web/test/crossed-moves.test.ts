// Suggested moves of words that have other suggestions.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Delta } from "../src/delta.js";
import { desksWith, meet } from "./desk.js";
import { ben } from "./stage.js";

test("words that a co-editor accepts outlive their author's move of them, and its rejection", async () => {
  const [a, b] = await desksWith("<p>One.</p><p>Two.</p>");
  await a.press("Suggest");
  await a.after("One.");
  await a.type(" New.");
  await meet(a, b);
  await b.review(1);
  ben.network.online = false;
  await b.press(/^Accept all/);
  await a.select(" New.");
  await a.moveAfter("Two.");
  await a.after("One");
  await a.type("!");
  ben.network.online = true;
  await meet(a, b);
  await b.review();
  await b.press(/^Reject all/);
  await a.reads("One./Two. New.");
});

test("a word that is rejected within somebody else's move stays out", async () => {
  const [a, b] = await desksWith("<p>It rained hard.</p><p>End.</p>");
  for (const desk of [a, b]) await desk.press("Suggest");
  await b.after("rained");
  await b.type(" very");
  await a.select(" rained very hard");
  await a.moveAfter("End");
  await meet(a, b);
  await b.review(3);
  await b.cards().filter({ hasText: "Ben" }).getByRole("button", { name: "Reject" }).click();
  await b.review(2);
  await b.press(/^Accept all/);
  await a.reads("It./End rained hard.");
});

for (const [verdict, result] of Object.entries({
  Accept: "It./End rained so hard.",
  Reject: "It *rained* so hard./End.",
}))
  test(`words that are pasted as plain text are still a move, for somebody to ${verdict.toLowerCase()}`, async () => {
    const [a, b] = await desksWith("<p>It <b>rained</b> hard.</p><p>End.</p>");
    ben.network.online = false;
    await b.before("hard");
    await b.type("so ");
    await a.press("Suggest");
    await a.select(" rained hard");
    await a.keys("Control+x");
    await a.after("End");
    await a.keys("Control+Shift+v");
    ben.network.online = true;
    await meet(a, b);
    await b.review(2);
    await b.cards().first().getByRole("button", { name: verdict }).click();
    await a.reads(result);
  });

test("a paragraph that a file strikes in one place and inserts in another gets one verdict", async () => {
  const [a, b] = await desksWith("<p>One.</p><p>Two.</p><p>End.</p>");
  const by = JSON.stringify({ author: "Cy", time: "2027-01-05T09:30:00Z" });
  const patch: Delta = [
    { retain: 5 },
    { retain: 1, attributes: { "block.deletion": `json:${by}` } },
    { retain: 4, attributes: { deletion: { [by]: true } } },
    { retain: 5 },
    { insert: "\n", attributes: { "block.insertion": `json:${by}` } },
    { insert: "Two.", attributes: { insertion: [by] } },
  ];
  await a.page.evaluate((patch) => doc.edit(patch), patch);
  await meet(a, b);
  await b.review(2);
  await b.cards().first().getByRole("button", { name: "Accept" }).click();
  await a.reads("One./End./Two.");
});

test("a passage stays if somebody typed in it before its deletion was suggested", async () => {
  const [a, b] = await desksWith("<p>One. It rained hard.</p>");
  ben.network.online = false;
  await b.before("hard");
  await b.type("so ");
  await a.press("Suggest");
  await a.select(" It rained hard.");
  await a.keys("Backspace");
  await a.review(1);
  await a.press(/^Accept all/);
  ben.network.online = true;
  await meet(a, b);
  assert.match(await a.shown(), /so /);
  assert.match(await a.shown(), /rained so hard/, "the typed word is alone");
});

test("cut and paste keep a mark that the editor cannot show", async () => {
  const [a, b] = await desksWith("<p>One two.</p><p>End.</p>");
  await a.page.evaluate(() => doc.edit([{ retain: 5 }, { retain: 3, attributes: { term: true } }]));
  await a.select(" two");
  await a.moveAfter("End");
  await meet(a, b);
  const marked = await b.page.evaluate(() => doc.delta().filter((op) => op.attributes?.term));
  assert.equal(marked[0]?.insert, "two", "the mark has gone");
});
