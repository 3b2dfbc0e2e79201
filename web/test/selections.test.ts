// Ann has selected something in a real browser, and Ben edits. Her selection may shrink, but gains no other text.

import assert from "node:assert/strict";
import { test } from "node:test";
import { desksWith, meet, type Desk } from "./desk.js";

/** The kind of the selection, and then the text of each of its ranges. A leaf is "^". */
const selected = ({ page }: Desk) =>
  page.evaluate(() => {
    const { selection, doc } = editor.state;
    const texts = selection.ranges.map(({ $from, $to }) => doc.textBetween($from.pos, $to.pos, "|", "^"));
    return [selection.toJSON().type, ...texts.sort()];
  });

const move = ({ page }: Desk, words: string, after: string) =>
  page.evaluate(
    ([words, after]) => doc.move(doc.text().indexOf(words), words.length, doc.text().indexOf(after) + after.length),
    [words, after],
  );

async function selectCells(desk: Desk, first: string, last: string) {
  const cellOf = (words: string) =>
    desk.after(words).then(() => desk.page.evaluate(() => editor.state.selection.$head.before(-1)));
  const ends = { anchorCell: await cellOf(first), headCell: await cellOf(last) };
  await desk.page.evaluate((ends) => void editor.commands.setCellSelection(ends), ends);
}

async function start(html: string) {
  const [ann, ben] = await desksWith(html);
  const has = async (...expected: string[]) => {
    await meet(ann, ben);
    assert.deepEqual(await selected(ann), expected);
  };
  return { ann, ben, has };
}

test("selected words gain nothing by a co-editor's move, and what he types among them is not deleted with them", async () => {
  const { ann, ben, has } = await start("<p>It turned at noon. Mara waited.</p><p>Gulls rose.</p><p>Nobody came.</p>");
  await ann.select("noon. Mara");
  await move(ben, "Mara waited.", "Nobody came.");
  await has("text", "noon. ");

  await ann.select("turned at noon");
  await move(ben, "Gulls ", "at ");
  await has("text", "turned at ");
  await ben.after("turn");
  await ben.keys("Enter");
  await has("text", "turn|ed at ");
  await ben.after("ed a");
  await ben.type("bou");
  await has("text", "turn|ed about ");
  await ann.type("XY");
  await ben.reads("It XYbouGulls noon. /rose./Nobody came.Mara waited.");
});

test("a selected rule stays selected when it is moved, and so does the whole text", async () => {
  const { ann, ben, has } = await start("<p>One</p><hr><p>Two</p><p>Three</p>");
  await ann.page.evaluate(() => void editor.commands.setNodeSelection(5));
  await ben.page.evaluate(() => doc.move(doc.text().indexOf("One") + 3, 1, doc.text().indexOf("Two") + 3));
  await has("node", "^");

  await ann.page.evaluate(() => void editor.commands.selectAll());
  await ben.after("Three");
  await ben.keys("Backspace");
  await has("all", "One|Two|^|Thre");
  await ben.type("ad");
  await has("all", "One|Two|^|Thread");
  await ann.type("XY");
  await ben.reads("XYad");
});

for (const key of ["Control+c", "Control+x"])
  test(`${key} takes all of a selection in which a co-editor has typed`, async () => {
    const { ann, ben, has } = await start("<p>One</p><p>Two</p><p>Three</p>");
    await ann.select("ne", "Thr");
    await ben.after("Tw");
    await ben.type("ent");
    await has("text", "ne|Twento|Thr");
    await ann.keys(key, "Control+v", "Control+v");
    await ben.reads("One/Twento/Thrne/Twento/Three");
  });

test("an input method replaces a selection, less what a co-editor has typed in it", async () => {
  const { ann, ben, has } = await start("<p>One two three.</p>");
  await ann.select("two three");
  await ben.after("two");
  await ben.type("!");
  await has("text", "two! three");
  const session = await ann.page.context().newCDPSession(ann.page);
  for (const text of ["n", "に"])
    await session.send("Input.imeSetComposition", { text, selectionStart: 1, selectionEnd: 1 });
  await session.send("Input.insertText", { text: "二" });
  await ann.reads("One 二!.");
  await ben.reads("One 二!.");
});

const rows = ["Name Fee", "Ada 100", "Bob 200", "Cy 300"].map((row) => `<tr><td>${row.replace(" ", "<td>")}`);
const fees = `<p>Fees.</p><table>${rows.join("")}</table><p>End.</p>`;

test("selected cells stay selected while a co-editor moves rows and columns, or adds some", async () => {
  const { ann, ben, has } = await start(fees);
  await selectCells(ann, "Bob", "200");
  for (const button of ["Move row up", "Move column right", "Column right", "Row above", "Header row"]) {
    await ben.after("Bob");
    await ben.press(button);
    await has("cell", "200", "Bob");
  }
  await ann.press("Delete row");
  assert.equal(await ann.page.evaluate(() => editor.state.doc.textContent), "Fees.FeeName100Ada300CyEnd.");
});

test("a selection of cells shrinks when others come between them, and leaves the table when they are gone", async () => {
  const { ann, ben, has } = await start(fees);
  await selectCells(ann, "Ada", "200");
  await ben.after("Cy");
  await ben.press("Move row up");
  await has("cell", "100", "Ada");
  await ben.after("Ada");
  await ben.press("Column right");
  await has("cell", "Ada");
  await ben.press("Delete row");
  await has("text", "");
  assert.equal(await ann.page.evaluate(() => editor.can().deleteRow()), false);
});

test("Delete row takes all of a cell in whose selected words a co-editor has typed", async () => {
  const { ann, ben, has } = await start(fees);
  await ann.select("200");
  await ben.after("20");
  await ben.type("7");
  await has("text", "2070");
  await ann.press("Delete row");
  await ben.reads("Fees./[Name|Fee][Ada|100][Cy|300]/End.");
});

test("words that are selected again, or that an undo brings back, are typed over", async () => {
  const { ann, ben, has } = await start("<p>It rained hard.</p>");
  await ann.select("It", "hard");
  await ben.after("rained");
  await ben.keys("Backspace", "Backspace");
  await has("text", "It rain hard");
  await ben.keys("Control+z", "Control+z");
  await has("text", "It rained hard");
  await ann.type("New");
  await ben.reads("New.");

  await ann.keys("Control+a");
  await ben.after("New");
  await ben.type("er");
  await has("all", "Newer.");
  await ann.keys("Control+a", "X");
  await ben.reads("X");
});

test("a co-editor's passage is spared though one of its lines is the letter that is typed", async () => {
  const { ann, ben, has } = await start("<p>One.</p><p>Two.</p>");
  await ann.select("One", "Two");
  await ben.after("One.");
  await ben.type("\nHis.\nT");
  await has("text", "One.|His.|T|Two");
  await ann.type("T");
  await ben.reads("His./T/T.");
});

test("words that a co-editor cuts and pastes into a selection are spared", async () => {
  const { ann, ben, has } = await start("<p>One two.</p><p>His words.</p>");
  await ann.select("One two");
  await ben.select(" words");
  await ben.keys("Control+x");
  await has("text", "One two");
  await ben.after("One");
  await ben.keys("Control+v");
  await has("text", "One words two");
  await ann.type("X");
  await ben.reads("X words./His.");
});
