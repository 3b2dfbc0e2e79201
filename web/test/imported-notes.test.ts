// A note from a file has no end marker.

import { test } from "node:test";
import { desksWith, meet, type Desk } from "./desk.js";
import { ben } from "./stage.js";

const original = "Then Goths^1 came to the gates of Rome./(1:Gibbon errs)/End.";

async function desks() {
  const [a, b] = await desksWith(
    '<p>Then Goths<sup data-footnote-id="a"></sup> came to the gates of Rome.</p>' +
      '<aside data-footnote-text="a"><p>Gibbon errs</p></aside><p>End.</p>',
  );
  await b.page.evaluate(() => doc.delete(doc.text().indexOf("\n\n"), 1));
  await meet(a, b);
  return [a, b];
}

const pasteLines = ({ page }: Desk) => page.evaluate(() => void editor.view.pasteText("one\ntwo"));
const undo = ({ page }: Desk) => page.evaluate(() => doc.undo());

test("a paragraph break in a note is undone", async () => {
  const [a, b] = await desks();
  await a.page.reload();
  await a.before("errs");
  await a.keys("Enter");
  await b.reads(original.replace("errs", "/errs"));
  await undo(a);
  await b.reads(original);
});

test("undos bring no break from a note into the body", async () => {
  const [a, b] = await desks();
  await a.page.reload();
  await a.select("gates");
  await a.moveAfter("Gibbon");
  await pasteLines(a);
  await meet(a, b);
  for (let i = 0; i < 3; i++) await undo(a);
  await b.reads(original);
});

test("a paragraph break brings back no note that a co-editor has deleted", async () => {
  const [a, b] = await desks();
  ben.network.online = false;
  await b.before("to the");
  await b.keys("Enter");
  await a.select("Goths", "came ");
  await a.keys("Backspace");
  ben.network.online = true;
  await meet(a, b);
  await a.reads("Then /to the gates of Rome./End.");
});

test("a paste over the start of a note leaves one note", async () => {
  const [a, b] = await desks();
  await a.select("Rome", "errs");
  await a.keys("Control+c");
  await a.select("Rome", "Gibbon");
  await a.keys("Control+v");
  await b.reads(original.replace("errs", "errs errs"));
});
