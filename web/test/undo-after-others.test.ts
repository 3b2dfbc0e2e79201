// An undo or a rejection yields to what co-editors have done since.

import assert from "node:assert/strict";
import { test } from "node:test";
import { desksWith, meet } from "./desk.js";
import { ben } from "./stage.js";

test("undoing a move that a co-editor has rejected strikes nothing out", async () => {
  const [a, b] = await desksWith("<p>One. Two.</p><p>End.</p>");
  await a.press("Suggest");
  await a.select(" Two.");
  await a.moveAfter("End.");
  await meet(a, b);
  await b.review();
  await b.press(/^Reject all/);
  await a.reads("One. Two./End.");
  await a.page.evaluate(() => doc.undo());
  await meet(a, b);
  assert.match(await b.shown(), /^[^[]* Two\.[^[]*$/);
});

test("a paragraph that is added offline within a passage goes back with its rejected move", async () => {
  const [a, b] = await desksWith("<p>One.</p><p>Two.</p><p>Three.</p><p>End.</p>");
  ben.network.online = false;
  await b.after("One.");
  await b.type("\nNew.");
  await a.press("Suggest");
  await a.select("One.", "Two.");
  await a.moveAfter("End.");
  await a.page.evaluate(() => doc.saved());
  ben.network.online = true;
  await meet(a, b);
  await a.review();
  await a.press(/^Reject all/);
  await b.reads("One./New./Two./Three./End.");
});

test("undoing a row that a co-editor has filled leaves its cells", async () => {
  const [a, b] = await desksWith("<table><tr><td>Fee<td>Due</table><p>End.</p>");
  await a.after("Fee");
  await a.press("Row below");
  await meet(a, b);
  await b.after("Due");
  await b.keys("Tab", "3", "Tab", "5");
  await meet(a, b);
  await a.page.evaluate(() => doc.undo());
  await meet(a, b);
  assert.equal(await b.shown(), "[Fee|Due][3|5]/End.");
});
