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

test("a selection that changes once a drag has begun is not the one that is moved", async () => {
  const [a, b] = await desksWith("<p>One two.</p><p>End</p>");
  await a.select(" two");
  await a.page.evaluate(() => {
    const [{ view }, dataTransfer] = [editor, new DataTransfer()];
    const send = (type: string, pos: number) => {
      const { left: clientX, top } = view.coordsAtPos(pos);
      view.dom.dispatchEvent(new DragEvent(type, { dataTransfer, clientX, clientY: top + 8, cancelable: true }));
    };
    send("dragstart", 6);
    getSelection()!.extend(getSelection()!.anchorNode!, 4);
    document.dispatchEvent(new Event("selectionchange"));
    send("drop", 14);
  });
  await b.reads("One./End two");
});

test("a picture that can be read at its blob: address is stored", async () => {
  const [a, b] = await desksWith("<p>One.</p>");
  await a.after("One");
  await a.page.evaluate(async () => {
    const canvas = new OffscreenCanvas(7, 5);
    canvas.getContext("2d")!.fillRect(0, 0, 7, 5);
    editor.view.pasteHTML(`<img src="${URL.createObjectURL(await canvas.convertToBlob())}">`);
  });
  await b.page.waitForFunction(() => document.querySelector<HTMLImageElement>(".image img")?.naturalWidth === 7);
});
