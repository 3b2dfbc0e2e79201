// What a writer makes in the editor reaches a co-editor whole, in real Chromium.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { eventually } from "./harness.js";
import { acknowledged, paste, select, shows } from "./page.js";
import { ann, begin, ben, typeAfter } from "./stage.js";

/** The text of each element on the page that a selector matches, without co-editors' names. */
const texts = (page: Page, selector: string) =>
  page.evaluate((selector) => {
    const copy = document.querySelector(".ProseMirror")!.cloneNode(true) as Element;
    copy.querySelectorAll(".stet-caret").forEach((caret) => caret.remove());
    return [...copy.querySelectorAll(selector)].map((element) => element.textContent);
  }, selector);

const has = (page: Page, selector: string, want: string[]) =>
  eventually(async () => assert.deepEqual(await texts(page, selector), want, selector), 20_000);

const press = (page: Page, label: string) => page.getByRole("button", { name: label, exact: true }).click();

async function pasteAtEnd(name: string, html: string) {
  const [a, b] = await begin(name, "Start", ann, ben);
  await typeAfter(a, "Start", "\n");
  await paste(a, html);
  return [a, b];
}

test("a pasted table keeps its cells", async () => {
  const [, b] = await pasteAtEnd(
    "table",
    "<table><tr><th>Year</th><th>Copies</th></tr><tr><td>1815</td><td>200</td></tr><tr><td colspan=2>1816</td></tr></table>",
  );
  await has(b, "th", ["Year", "Copies"]);
  await has(b, "td", ["1815", "200", "1816"]);
  await has(b, "td[colspan='2']", ["1816"]);
});

test("a paste keeps superscript, small capitals, alignment, mentions, footnotes and a list's numbers", async () => {
  const [a, b] = await pasteAtEnd(
    "details",
    `<p>10<sup>6</sup> of H<sub>2</sub>O, <span style="font-variant:small-caps">says</span>
     <span data-type="mention" data-id="7" data-label="Tom">@Tom</span><sup data-footnote-id="n"></sup></p>
     <aside data-footnote-text="n"><p>In <i>Emma</i>.</p></aside>
     <p style="text-align:center">The end</p><ol start="7"><li>seven</li><li>eight</li></ol>`,
  );
  await has(b, "sup:not([data-number]), sub", ["6", "2"]);
  await has(b, "[style*=small-caps]", ["says"]);
  await has(b, "[data-type=mention][data-id='7']", ["@Tom"]);
  await has(b, "sup[data-number='1'], aside[data-number='1'] em", ["\u2060", "Emma"]);
  await has(b, "p[style*=center]", ["The end"]);
  await has(b, "ol[start='7'] li", ["seven", "eight"]);
  assert.deepEqual(await a.locator(".notice").allInnerTexts(), []);
});

test("prose that looks like Markdown stays prose, whether typed or pasted", async () => {
  const [a, b] = await begin("prose", "Start", ann, ben);
  const lines = ["1984. That was the year", "* * *", "5 * 3 * 2 and a _ b _ c", "+ 44 20"];
  await typeAfter(a, "Start", `\n${lines.join("\n")}\n`);
  const pasted = ["7. Then *this*", "8. And __that__"];
  await a.evaluate((text) => void editor.view.pasteText(text), pasted.join("\n"));
  await a.keyboard.type("\n1. A *real* list");
  await has(b, ":scope > p", ["Start", ...lines, ...pasted]);
  await has(b, "ol li em", ["real"]);
});

test("the writer is told what a paste has lost", async () => {
  const [a] = await pasteAtEnd("lost", `<p><mark>Kept</mark></p><video src="a.mp4"></video><p>also kept</p>`);
  await shows(a, ".notice", /highlighting, video or sound/);
  await has(a, "p", ["Start", "Kept", "also kept"]);
});

for (const [first, second] of [
  [0, 1],
  [1, 0],
]) {
  test(`a heading does not land on a co-editor's new paragraph (${first ? "Ben" : "Ann"} is offline)`, async () => {
    const pages = await begin(`heading ${first}`, "Title\nBody", ann, ben);
    const [a, b] = pages;
    [ann, ben][first].network.online = false;
    await select(a, "Title", true);
    await a.keyboard.press("Control+Alt+1");
    await typeAfter(b, "Title", "\nBen's prose");
    await pages[second].evaluate(() => doc.saved());
    [ann, ben][first].network.online = true;
    for (const page of pages) {
      await has(page, "h1", ["Title"]);
      await has(page, "p", ["Ben's prose", "Body"]);
    }
  });
}

test("one writer adds a column while another, offline, fills a cell and adds a row", async () => {
  const [a, b] = await pasteAtEnd(
    "grid",
    "<table><tr><td>a1</td><td>b1</td></tr><tr><td>a2</td><td>b2</td></tr></table>",
  );
  await has(b, "td", ["a1", "b1", "a2", "b2"]);
  ben.network.online = false;
  await select(a, "a1", true);
  await press(a, "Column right");
  await a.keyboard.press("Tab");
  await a.keyboard.type("new");
  await typeAfter(b, "a2", "!");
  await select(b, "b2", true);
  for (const text of ["a3", "b3"]) {
    await b.keyboard.press("Tab");
    await b.keyboard.type(text);
  }
  ben.network.online = true;
  for (const page of [a, b]) await has(page, "td", ["a1", "new", "b1", "a2!", "", "b2", "a3", "", "b3"]);

  // The cell that neither of them made takes typing like any other.
  await b.locator("td").nth(7).click();
  await b.keyboard.type("filled");
  await has(a, "td", ["a1", "new", "b1", "a2!", "", "b2", "a3", "filled", "b3"]);
});

test("footnotes are numbered in the order of their references", async () => {
  const [a, b] = await begin("notes", "One claim. Another claim.", ann, ben);
  for (const [words, note] of [
    ["Another claim.", "Later"],
    ["One claim.", "Earlier"],
  ]) {
    await select(a, words, true);
    await press(a, "Footnote");
    await a.keyboard.type(note);
  }
  await has(b, "aside", ["Earlier", "Later"]);
  await has(b, "aside[data-number='2']", ["Later"]);
});

const dot = "iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAYAAAAfFcSJAAAADUlEQVR42mNk+M9QDwADhgGAWjR9awAAAABJRU5ErkJggg==";

/** Waits until so many pictures are drawn. */
const draws = (page: Page, pictures: number) =>
  eventually(async () => {
    const images = page.locator(".ProseMirror .image img");
    const widths = await images.evaluateAll((all) => all.map((img) => (img as HTMLImageElement).naturalWidth));
    assert.deepEqual(widths, new Array(pictures).fill(1));
  }, 20_000);

test("a pasted image is stored by its hash, and one on the web is reported", async () => {
  const html = `<p>See <img alt="A dot" src="data:image/png;base64,${dot}"> and <img src="https://example.org/a.png"></p>`;
  const [a, b] = await pasteAtEnd("pasted image", html);
  await draws(b, 1);
  assert.match(JSON.stringify(await b.evaluate(() => doc.delta())), /"A dot".*"stet:sha256:[0-9a-f]{64}"/);
  await has(b, ".image.absent", ["Image at https://example.org/a.png"]);
  await shows(a, ".notice", /kept only as its address/);
});

test("cutting and pasting keeps line breaks at the ends of paragraphs, and images that are only addresses", async () => {
  const [a] = await begin("cut and paste", "Start", ann);
  const before = await a.evaluate(() => {
    const [text, lineBreak] = [{ type: "text", text: "Verse" }, { type: "hardBreak" }];
    const images = ["figures/1.png", "https://example.org/a.png"].map((src) => ({ type: "image", attrs: { src } }));
    const paragraphs = [[text, lineBreak], [lineBreak], images, [text, lineBreak, lineBreak]];
    editor.commands.setContent({ type: "doc", content: paragraphs.map((content) => ({ type: "paragraph", content })) });
    const before = editor.getJSON();
    editor.commands.selectAll();
    const clipboardData = new DataTransfer();
    for (const kind of ["cut", "paste"])
      editor.view.dom.dispatchEvent(new ClipboardEvent(kind, { clipboardData, bubbles: true, cancelable: true }));
    return before;
  });
  await shows(a, ".notice", /kept only as its address/);
  await eventually(async () => assert.deepEqual(await a.evaluate(() => editor.getJSON()), before), 20_000);
});

test("an image that is added offline survives a reload, and reaches a co-editor later", async () => {
  const [a, b] = await begin("offline image", "Start", ann, ben);
  ann.network.online = false;
  const [chooser] = await Promise.all([a.waitForEvent("filechooser"), press(a, "Image")]);
  await chooser.setFiles([
    { name: "notes.txt", mimeType: "text/plain", buffer: Buffer.from("not a picture") },
    { name: "dot.png", mimeType: "image/png", buffer: Buffer.from(dot, "base64") },
  ]);
  await draws(a, 1);
  await shows(a, ".notice", /notes.txt was left out/i);
  await acknowledged(a);
  await a.reload();
  await draws(a, 1);
  ann.network.online = true;
  await draws(b, 1);
});
