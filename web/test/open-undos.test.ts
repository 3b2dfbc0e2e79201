// Rejections and undos that cross a co-editor's work in a table or a note, in real browsers.

import assert from "node:assert/strict";
import { test } from "node:test";
import { desksWith, meet } from "./desk.js";
import { knownBug } from "./known-bug.js";
import { ben, server } from "./stage.js";

test("a rejected move gives back a co-editor's paragraph", async () => {
  const [a, b] = await desksWith("<p>One two</p><p>Top.</p><table><tr><td>a1<td>a2</table><p>End.</p>");
  ben.network.online = false;
  await b.after("One");
  await b.type("\nmy");
  await a.press("Suggest");
  await a.select("One two");
  await a.moveAfter("a1");
  await a.waitsFor(/a1.*One two/);
  await a.press("Suggest");
  await a.page.evaluate(() => doc.saved());
  ben.network.online = true;
  await a.waitsFor(/my/);
  await meet(a, b);
  await b.review();
  await b.press(/^Reject all/);
  await b.waitsFor(/\[a1\|a2\]/);
  await meet(a, b);
  assert.equal(await b.shown(), "One/my two/Top./[a1|a2]/End.", "the paragraph is a table");
});

test("an undone merge of cells allows for a co-editor's new row", async () => {
  const [a, b] = await desksWith("<table><tr><td>a1<td>a2<tr><td>b1<td>b2<tr><td>c1<td>c2</table><p>End.</p>");
  const cellOf = (words: string) =>
    a.after(words).then(() => a.page.evaluate(() => editor.state.selection.$head.before(-1)));
  const ends = { anchorCell: await cellOf("a1"), headCell: await cellOf("c1") };
  await a.page.evaluate((ends) => void editor.commands.setCellSelection(ends), ends);
  await a.press("Merge or split");
  await b.reads("[a1/b1/c1|a2][b2][c2]/End.");
  await b.after("a2");
  await b.press("Row below");
  await a.reads("[a1/b1/c1|a2][][b2][c2]/End.");
  await meet(a, b);
  await a.page.evaluate(() => doc.undo());
  await b.waitsFor(/\[a1\|a2/);
  await meet(a, b);
  assert.equal(await b.shown(), "[a1|a2][][b1|b2][c1|c2]/End.");
});

knownBug("RB6", "the correction is misplaced", "an undo puts a note's correction back in the note", async () => {
  const note = '<aside data-footnote-text="a"><p>Gibbon, page 12</p></aside>';
  const [a, b] = await desksWith(
    `<p>Top.</p><p>One two<sup data-footnote-id="a"></sup> three four five</p>${note}<p>Mid.</p><p>End.</p>`,
  );
  ben.network.online = false;
  await b.select("two", "three");
  await b.moveAfter("End.");
  await b.waitsFor(/End\.two/);
  await a.select("Gibbon", "12");
  await a.type("Hume");
  // An edit elsewhere makes the deletion a step of its own, however soon it comes.
  await a.before("Top.");
  await a.type("!");
  await a.select("One", "four");
  await a.keys("Backspace");
  await a.reads("!Top./ five/Mid./End.");
  await a.page.evaluate(() => doc.saved());
  await server.cut(await a.page.evaluate(() => doc.name));
  ben.network.online = true;
  await a.waitsFor(/End\.two/);
  await meet(a, b);
  await a.page.evaluate(() => doc.undo());
  await b.waitsFor(/One/);
  await meet(a, b);
  assert.match(await b.shown(), /\(1:Hume/, "the correction is misplaced");
});
