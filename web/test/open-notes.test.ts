// Footnotes that are left behind, in real browsers.

import assert from "node:assert/strict";
import { desksWith, meet, type Desk } from "./desk.js";
import { knownBug } from "./known-bug.js";
import { ben } from "./stage.js";

async function withNote(): Promise<Desk[]> {
  const [a, b] = await desksWith("<p>One two three.</p><p>The end.</p>");
  await a.after("two");
  await a.press("Footnote");
  await a.type("Gibbon");
  await meet(a, b);
  return [a, b];
}

async function hasNoNote(a: Desk, b: Desk) {
  await meet(a, b);
  assert.ok(!(await b.shown()).includes("Gibbon"), "the note is still there");
}

knownBug("EZ4", "the note is still there", "a note goes when the cut of its reference is accepted", async () => {
  const [a, b] = await withNote();
  await a.press("Suggest");
  await a.select("two^");
  await a.keys("Control+x");
  await meet(a, b);
  await b.review(1);
  await b.press(/^Accept all/);
  await b.waitsFor(/One {2}three/);
  await hasNoNote(a, b);
});

knownBug("RF6", "the reference has no note", "a note stays when a move of its first words is accepted", async () => {
  const [a, b] = await withNote();
  await a.type(" page");
  await a.press("Suggest");
  await a.select("three", "Gibbon ");
  await a.moveAfter("On");
  await meet(a, b);
  await b.review(2);
  await b.press(/^Accept all/);
  await b.waitsFor(/^(?!.*Gibbon.*Gibbon)/);
  await meet(a, b);
  const json = JSON.stringify(await b.page.evaluate(() => editor.getJSON()));
  assert.match(json, /"type":"footnote"/, "the reference has no note");
});

knownBug(
  "QQ13",
  "the note is still there",
  "a note goes when the move that saved its reference is undone",
  async () => {
    const [a, b] = await withNote();
    ben.network.online = false;
    await b.select("two^");
    await b.moveAfter("The");
    await a.select("One", "three");
    await a.keys("Backspace");
    await a.page.evaluate(() => doc.saved());
    ben.network.online = true;
    await a.waitsFor(/Thetwo/);
    await meet(a, b);
    for (let i = 0; i < 2; i++) await b.page.evaluate(() => doc.undo());
    await a.waitsFor(/The end/);
    await hasNoNote(a, b);
  },
);
