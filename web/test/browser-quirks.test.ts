// What Firefox and WebKit do by themselves, done by hand in Chromium.

import assert from "node:assert/strict";
import { test } from "node:test";
import { desksWith } from "./desk.js";
import { eventually } from "./harness.js";
import { shows } from "./page.js";

test("a selection that lands inside a co-editor's cursor is put back in the text", async () => {
  const [a, b] = await desksWith("<p>One two.</p>");
  await b.before("two");
  await a.after("two.");
  await shows(a.page, ".ProseMirror p", /One \W*Ben/);
  await a.page.evaluate(() => getSelection()!.collapse(document.querySelector(".stet-caret")!.firstChild));
  const isInCursor = () => !!getSelection()!.anchorNode?.parentElement?.closest(".stet-caret");
  await eventually(async () => assert.equal(await a.page.evaluate(isInCursor), false), 20_000);
});

test("a picture that the browser pastes under a blob: address is reported as left out", async () => {
  const [a, b] = await desksWith("<p>One.</p>");
  await a.after("One");
  await a.page.evaluate(() => editor.view.pasteHTML(`<b>s</b><img src="${URL.createObjectURL(new Blob())}">`));
  await shows(a.page, "body", /picture was not on the clipboard/);
  await b.reads("One*s*.");
});
