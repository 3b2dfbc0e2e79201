// All of a paragraph's words are cut, as after a triple click, and pasted on an empty line.

import assert from "node:assert/strict";
import { test } from "node:test";
import { desksWith, meet, type Desk } from "./desk.js";
import { knownBug } from "./known-bug.js";
import { ben } from "./stage.js";

for (const [what, his, moved] of [
  ["a word at its start", (b: Desk) => b.type("Oh "), "Oh Bravo."],
  ["a new style", (b: Desk) => b.keys("Control+Alt+1"), "#Bravo."],
] as const)
  for (const closesGap of [true, false])
    test(`${what} goes with a paragraph, if its old line ${closesGap ? "is deleted" : "stays"}`, async () => {
      const [a, b] = await desksWith("<p>Alpha.</p><p>Bravo.</p><p>Charlie.</p><p>End.</p>");
      ben.network.online = false;
      await b.before("Bravo");
      await his(b);
      await a.select("Bravo.");
      await a.keys("Control+x", closesGap ? "Backspace" : "Shift");
      await a.after("Charlie.");
      await a.keys("Enter", "Control+v");
      ben.network.online = true;
      await a.reads(`Alpha./${closesGap ? "" : "/"}Charlie./${moved}/End.`);
    });

knownBug("EW1", "stayed behind", "a word at its start goes with a paragraph whose move is suggested", async () => {
  const [a, b] = await desksWith("<p>Alpha.</p><p>Bravo.</p><p>End.</p>");
  ben.network.online = false;
  await b.before("Bravo");
  await b.type("Oh ");
  await a.press("Suggest");
  await a.select("Bravo.");
  await a.keys("Control+x");
  await a.after("End.");
  await a.keys("Enter", "Control+v");
  ben.network.online = true;
  await meet(a, b);
  assert.match(await a.shown(), /End.*Oh /, "it stayed behind");
});
