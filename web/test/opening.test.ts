// From its first paint, a long book behaves as an open one does.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { eventually, seeded, sleep } from "./harness.js";
import { acknowledged, storedSessions, textOf } from "./page.js";
import { pick, seeds } from "./random.js";
import { ann, begin, go } from "./stage.js";

const book = Array.from({ length: 250 }, (_, i) => `\nPart ${i}. ${"Let it stand. ".repeat(20)}`).join("");

/** Makes a long book, which Ann's browser has had open. */
async function beginLong(name: string): Promise<Page> {
  const [page] = await begin(name, "\n", ann);
  await page.evaluate((book) => doc.edit([{ insert: book }, { delete: 1 }]).then(() => doc.saved()), book);
  await page.addInitScript(`{
    const { attachShadow } = Element.prototype;
    Element.prototype.attachShadow = function () { return attachShadow.call(this, { mode: "open" }); };
  }`);
  page.on("dialog", (dialog) => void dialog.accept());
  return page;
}

/** Loads the page anew, and resolves as soon as the book's words show, wherever that is. */
async function reload(page: Page) {
  await page.reload({ waitUntil: "commit" });
  await page.getByText("Part 0.").first().waitFor();
}

test("a long book shows nothing before its keys can be stored, and then loses none to a reload", async () => {
  const page = await beginLong("held");
  await sleep(3000); // time enough to keep a copy for the next opening
  await page.addInitScript(`if (!sessionStorage.wasHeld) {
    sessionStorage.wasHeld = true;
    const { postMessage } = Worker.prototype;
    Worker.prototype.postMessage = function (setup) {
      Worker.prototype.postMessage = postMessage;
      globalThis.startEngine = () => this.postMessage(setup);
    };
  }`);
  await page.reload();
  await page.getByText("Opening…").waitFor();
  await sleep(1000);
  assert.equal(await page.getByText("Part 0.").count(), 0);
  await page.evaluate("startEngine()");
  await page.getByText("Part 0.").waitFor();
  await page.keyboard.type("First. ");
  await eventually(async () => assert.match(await textOf(page), /^\nFirst\. Part 0/));
  await acknowledged(page);
  await reload(page);
  assert.equal(await textOf(page), `\nFirst. ${book.slice(1)}`);
  assert.doesNotMatch(await storedSessions(page, `stet:${new URL(ann.network.url).host}:Ann`), /Let it stand/);
});

test("Ctrl+F finds, from the moment that the editor is there", async () => {
  const page = await beginLong("find");
  await page.addInitScript(`new MutationObserver((_, observer) => {
    const text = document.querySelector(".ProseMirror");
    if (!text) return;
    observer.disconnect();
    text.dispatchEvent(new KeyboardEvent("keydown", { key: "f", code: "KeyF", ctrlKey: true, bubbles: true, cancelable: true }));
  }).observe(document, { childList: true, subtree: true })`);
  await reload(page);
  await page.keyboard.type("stand");
  assert.equal(await page.locator("input:focus").inputValue(), "stand");
  assert.equal(await textOf(page), book);
});

/** Each step has a word of its own. */
const steps: Record<string, (page: Page, word: string, n: number) => Promise<unknown>> = {
  type: (page, word) => page.keyboard.type(word),
  async click(page, word, n) {
    await page.locator(".ProseMirror > p", { hasText: `Part ${n}.` }).click({ position: { x: 1, y: 8 } });
    await page.keyboard.type(word);
  },
  async end(page, word) {
    await page.keyboard.press("Control+End");
    await page.keyboard.type(word);
    await page.keyboard.press("Control+Home");
  },
  async undo(page, word) {
    await page.keyboard.type(word);
    await page.keyboard.press("Enter"); // which is a step of its own, however quickly it follows
    const shown = await page.evaluate(() => editor.state.doc.content.size);
    await page.keyboard.press("Control+z");
    await page.waitForFunction((shown) => editor.state.doc.content.size < shown, shown);
  },
  async search(page, word) {
    await page.keyboard.press("Control+f");
    await page.keyboard.type(`no ${word}`);
    await page.keyboard.press("Escape");
  },
};

for (const seed of seeds(3))
  test(`a writer who starts during a long book's opening ends with the text of an open one, seed ${seed}`, async () => {
    const texts: string[] = [];
    for (const isOpening of [false, true]) {
      const [below, page] = [seeded(seed), await beginLong(`random ${seed} ${isOpening}`)];
      const moment = below(2) * below(300);
      await reload(page);
      await (isOpening ? sleep(moment) : page.evaluate(() => doc.saved()));
      for (let i = 0; i < 6; i++) await pick(below, Object.values(steps))(page, `w${i} `, below(3));
      await page.keyboard.type("Done. ");
      await eventually(async () => assert.match(await textOf(page), /Done\. /));
      await page.evaluate(() => doc.saved());
      texts.push(await textOf(page));
      await page.close();
      if (!isOpening) await go.kill();
    }
    assert.equal(texts[1], texts[0]);
  });
