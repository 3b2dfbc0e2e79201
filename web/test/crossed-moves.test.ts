// Suggested moves of words that have other suggestions.

import { test } from "node:test";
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
