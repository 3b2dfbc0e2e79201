// Erasing around footnotes.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { eventually, sleep } from "./harness.js";
import { select, shows, textOf } from "./page.js";
import { ann, begin, ben, typeAfter } from "./stage.js";

const press = (page: Page, name: string | RegExp) => page.getByRole("button", { name, exact: true }).click();

/** Waits until the page shows `Body*|(Note)|Next`. */
const reads = (page: Page, expected: string) =>
  eventually(async () => {
    const found = await page.evaluate(() =>
      editor.state.doc.children.map((block) => {
        const text = block.textBetween(0, block.content.size, "/", "*");
        return block.isTextblock ? text : `(${text})`;
      }),
    );
    assert.equal(found.join("|"), expected);
  }, 20_000);

async function withNote(name: string): Promise<Page[]> {
  const [a, b] = await begin(name, "Goths came.\nBury disagrees.", ann, ben);
  await select(a, "came.", true);
  await press(a, "Footnote");
  await a.keyboard.type("Gibbon");
  await reads(b, "Goths came.*|(Gibbon)|Bury disagrees.");
  return [a, b];
}

const selectReference = (page: Page) =>
  page.evaluate(() => void editor.chain().setTextSelection({ from: 12, to: 13 }).run());

test("a note goes with its reference, in one step to undo, but waits for one that is cut", async () => {
  const [b, a] = await withNote("deleted");
  await selectReference(a);
  await a.keyboard.press("Backspace");
  await reads(b, "Goths came.|Bury disagrees.");
  await a.keyboard.press("Control+z");
  await reads(b, "Goths came.*|(Gibbon)|Bury disagrees.");

  await selectReference(a);
  await a.keyboard.press("Control+x");
  await reads(b, "Goths came.|(Gibbon)|Bury disagrees.");
  await select(a, "Goths", true);
  await a.keyboard.press("Control+v");
  await reads(b, "Goths* came.|(Gibbon)|Bury disagrees.");
  await shows(b, "aside[data-number='1']", /Gibbon/);
});

test("with Suggest on, a note is struck out with its reference, and typing goes on in the body", async () => {
  const [a, b] = await withNote("struck");
  await press(a, "Suggest");
  await selectReference(a);
  await a.keyboard.type("!?");
  await shows(b, "aside del", /^Gibbon$/);
  await press(b, "Suggestions");
  await shows(b, ".suggestion ins", /!\?/);
  await press(b, /^Accept all/);
  await reads(a, "Goths came.!?|Bury disagrees.");
});

for (const key of ["Backspace", "Delete"])
  test(`${key} joins the paragraphs on both sides of a note, and takes no words into or out of it`, async () => {
    const [a, b] = await withNote(key);
    await select(a, "Gibbon", key === "Delete");
    if (key === "Backspace") await a.evaluate(() => editor.commands.setTextSelection(editor.state.selection.from));
    await a.keyboard.press(key);
    await reads(a, "Goths came.*|(Gibbon)|Bury disagrees.");

    ben.network.online = false;
    await typeAfter(b, "Gib", "b");
    await typeAfter(b, "Bury", " too");
    await select(a, "Bury");
    await a.evaluate(
      (key) => editor.commands.setTextSelection(key === "Delete" ? 13 : editor.state.selection.from),
      key,
    );
    await a.keyboard.press(key);
    await a.keyboard.type(" ");
    await reads(a, "Goths came.* Bury disagrees.|(Gibbon)");
    ben.network.online = true;
    for (const page of [a, b]) await reads(page, "Goths came.* Bury too disagrees.|(Gibbbon)");
  });

test("Backspace in an empty note takes it away again", async () => {
  const [a] = await begin("empty", "Goths came.\nNext.", ann);
  await select(a, "Goths", true);
  await press(a, "Footnote");
  await a.keyboard.press("Backspace");
  await a.keyboard.type("!");
  await reads(a, "Goths! came.|Next.");
});

for (const [verdict, result] of Object.entries({
  Accept: "Goths came.* Bury disagrees.|(Gibbon)",
  Reject: "Goths came.*|(Gibbon)|Bury disagrees.",
}))
  test(`a suggested join across a note waits for somebody to ${verdict.toLowerCase()} it`, async () => {
    const [a, b] = await withNote(verdict);
    await press(a, "Suggest");
    await select(a, "Bury");
    await a.evaluate(() => editor.commands.setTextSelection(editor.state.selection.from));
    await a.keyboard.press("Backspace");
    await a.keyboard.type(" ");
    await eventually(async () => assert.equal(await textOf(b), await textOf(a)));
    await b.evaluate(() => doc.saved());
    await press(b, "Suggestions");
    await press(b, new RegExp(`^${verdict} all`));
    await reads(a, result);
  });

test("a passage that is dragged with the mouse keeps its note, and an offline edit in that", async () => {
  const [a, b] = await withNote("dragged");
  await typeAfter(a, "disagrees.", "\nLast words.");
  await shows(b, ".ProseMirror", /Last words/);
  ben.network.online = false;
  await typeAfter(b, "Gibbon", " errs");
  const [from, to] = await a.evaluate(() => {
    const { doc } = editor.state;
    const last = doc.content.size - doc.lastChild!.nodeSize;
    editor.commands.setTextSelection({ from: 7, to: last - " disagrees.".length - 1 });
    return [9, last + "Last ".length + 1].map((pos) => editor.view.coordsAtPos(pos));
  });
  await a.mouse.move(from.left, from.top + 8);
  await a.mouse.down();
  await sleep(300); // Chromium takes a quicker move for the start of a new selection
  await a.mouse.move(from.left + 10, from.top + 8, { steps: 3 });
  await a.mouse.move(to.left, to.top + 8, { steps: 5 });
  await a.mouse.move(to.left, to.top + 8); // and drops only where it has had a second move
  await a.mouse.up();
  await reads(a, "Goths  disagrees.|Last came.*|(Gibbon)|Burywords.");
  ben.network.online = true;
  await reads(a, "Goths  disagrees.|Last came.*|(Gibbon errs)|Burywords.");
});
