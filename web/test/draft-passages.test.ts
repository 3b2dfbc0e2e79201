// A comment lands on all that its writer selected, and on nothing else, in a real browser.

import assert from "node:assert/strict";
import { test } from "node:test";
import { desksWith, meet, type Desk } from "./desk.js";
import { eventually } from "./harness.js";
import { shows } from "./page.js";

/** Takes the text with "|" for markers, and comments in brackets. */
const reads = ({ page }: Desk, expected: string) =>
  eventually(async () => {
    const ops = await page.evaluate(() => doc.delta());
    const text = ops.map(({ insert, attributes }) => (attributes?.comment ? `[${insert}]` : insert)).join("");
    assert.equal(text.trim().replace(/\n+/g, "|"), expected);
  }, 20_000);

async function post({ page }: Desk) {
  await page.getByPlaceholder("Add a comment").press("Enter");
  await shows(page, ".remark", /Why/);
}

for (const when of ["before", "after"])
  test(`a comment that is posted ${when} a co-editor pastes its words is on those`, async () => {
    const [ann, ben] = await desksWith("<p>Alpha. Red owls met blue owls here. The owls left.</p><p>Delta.</p>");
    await ben.select("owls", "owls", 1);
    await ben.press("Comment");
    await ben.page.getByPlaceholder("Add a comment").fill("Why?");
    await ann.select(" Red", "here.");
    await ann.keys("Control+x");
    await ann.after("left.");
    await ann.page.keyboard.insertText(" No owls.");
    await meet(ann, ben);
    await ben.press("Comments");
    if (when === "before") await post(ben);
    await ann.after("Delta.");
    await ann.keys("Control+v");
    await meet(ann, ben);
    if (when === "after") await post(ben);
    await reads(ann, "Alpha. The owls left. No owls.|Delta. Red owls met blue [owls] here.");
  });

test("a comment on several cells is on each of them, and on none between", async () => {
  const [ann, ben] = await desksWith("<p>A</p><table><tr><td>Mary<td>Leeds<tr><td>Tom<td>York</table><p>Z</p>");
  const cellOf = (words: string) =>
    ann.after(words).then(() => ann.page.evaluate(() => editor.state.selection.$head.before(-1)));
  const ends = { anchorCell: await cellOf("Mary"), headCell: await cellOf("Tom") };
  await ann.page.evaluate((ends) => void editor.commands.setCellSelection(ends), ends);
  await ann.press("Comment");
  await ann.page.getByPlaceholder("Add a comment").fill("Why?");
  await post(ann);
  await reads(ben, "A|[Mary]|Leeds|[Tom]|York|Z");
});

test("a half-written comment stays on its word through a co-editor's edit and a reload", async () => {
  const [ann, ben] = await desksWith("<p>Tom woke.</p><p>Then Tom died.</p>");
  await ann.select("Tom", "Tom", 1);
  await ann.press("Comment");
  await ann.page.getByPlaceholder("Add a comment").fill("Why?");
  await ben.before("Tom");
  await ben.type("Long after the dawn, ");
  await meet(ann, ben);
  await ann.page.evaluate(() => doc.insert(doc.length, "!")); // so that her disk has all
  await ann.page.reload();
  await post(ann);
  await reads(ben, "Long after the dawn, Tom woke.|Then [Tom] died.!");
});
