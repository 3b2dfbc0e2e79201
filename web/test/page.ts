// Driving the editor's page, and judging it. This shares no code with the binding.

import assert from "node:assert/strict";
import type { Page } from "playwright-core";
import type { Attributes, Delta } from "../src/delta.js";
import { eventually, type GoLaptop } from "./harness.js";

/** What a paragraph looks like: its style, and each character followed by its marks. */
type Look = { style: string; text: string[] };

/** Reads the paragraphs off the DOM. */
export const onScreen = (page: Page): Promise<Look[]> =>
  page.evaluate(() => {
    const root = document.querySelector(".ProseMirror")!;
    const around = (node: Node): HTMLElement[] =>
      node.parentElement === root ? [] : [node.parentElement!, ...around(node.parentElement!)];
    const names: Record<string, string> = { STRONG: "bold", EM: "italic", U: "underline", S: "strike", CODE: "code" };
    const markOf = (e: HTMLElement) =>
      names[e.tagName] ??
      (e.tagName === "A" ? `link=${e.getAttribute("href")}` : e.dataset.comment ? `comment=${e.dataset.comment}` : []);
    return [...root.querySelectorAll("p, h1, h2, h3, h4, h5, h6, pre, hr")].map((block) => {
      const outer = around(block)
        .reverse()
        .map((e) => e.tagName.toLowerCase())
        .filter((tag) => /^(blockquote|ul|ol|table|aside)$/.test(tag));
      const text: string[] = [];
      const walker = document.createTreeWalker(block);
      for (let node; (node = walker.nextNode());) {
        if (node.parentElement!.closest(".stet-caret, [contenteditable=false]:not(.ProseMirror)")) continue;
        const isBreak = node.nodeName === "BR" && !(node as Element).classList.contains("ProseMirror-trailingBreak");
        const marks = block.tagName === "PRE" ? [] : around(node).flatMap(markOf).sort();
        for (const char of isBreak ? "\u2028" : (node.nodeValue ?? "")) {
          text.push([char === "\n" ? "\u2028" : char, ...marks].join(" "));
        }
      }
      return { style: [...outer, block.tagName.toLowerCase()].join(" "), text };
    });
  });

const containerTags: Record<string, string[]> = {
  blockquote: ["blockquote"],
  bulletList: ["ul"],
  orderedList: ["ol"],
  taskList: ["ul"],
  table: ["table"],
  footnote: ["aside"],
};

/** How a manuscript should look, by the rules in docs/blocks.md. It does not know how tables are repaired. */
export function lookOf(delta: Delta): Look[] {
  const blocks: { marker?: Attributes; text: string[][] }[] = [{ text: [] }];
  for (const { insert, attributes: a = {} } of delta) {
    const flags = ["bold", "italic", "underline", "strike", "code"].filter((type) => a[type]);
    const link = String(a.link).startsWith("https:") ? [`link=${a.link}`] : [];
    const marks = [...flags, ...link, ...((a.comment as string[]) ?? []).map((id) => `comment=${id}`)].sort();
    for (const char of insert!) {
      if (char === "\n") blocks.push({ marker: a, text: [] });
      else if (!a.atom) blocks.at(-1)!.text.push([char, ...marks]);
    }
  }
  if (blocks.length > 1 && blocks[0].text.length === 0) blocks.shift();
  return blocks.flatMap(({ marker = {}, text }) => {
    const steps = String(marker.in ?? "").split("/");
    const outer = steps
      .slice(0, marker.end ? -1 : undefined)
      .flatMap((step) => containerTags[step.split(":")[0]] ?? []);
    const look = (tag: string, text: string[][]): Look => ({
      style: [...outer, tag].join(" "),
      text: text.map((char) => (tag === "pre" ? char[0] : char.join(" "))),
    });
    const after = text.length > 0 ? [look("p", text)] : [];
    if (marker.end) return after;
    if (marker.block === "horizontalRule") return [look("hr", []), ...after];
    return look(marker.block === "heading" ? `h${marker["block.level"] ?? 1}` : marker.block ? "pre" : "p", text);
  });
}

/** Waits until the Go laptop, and every page's manuscript and DOM, are exactly the never-compacted replay. */
export function agree(go: GoLaptop, ...pages: Page[]) {
  return eventually(async () => {
    for (const page of pages) assert.equal(await page.evaluate(() => doc.status.state), "saved");
    const reading = await go.read();
    assert.deepEqual(reading.Delta, reading.Replay);
    for (const page of pages) {
      assert.deepEqual(await page.evaluate(() => doc.delta()), reading.Replay);
      assert.deepEqual(await onScreen(page), lookOf(reading.Replay));
    }
    return reading;
  });
}

/** Selects some words, or puts the cursor after them. */
export function select(page: Page, words: string, after = false) {
  return eventually(() =>
    page.evaluate(
      ([words, after]) => {
        let from = -1;
        editor.state.doc.descendants((node, pos) => {
          if (from < 0 && node.isTextblock && node.textContent.includes(words))
            from = pos + 1 + node.textContent.indexOf(words);
        });
        if (from < 0) throw new Error(`"${words}" is not in "${editor.state.doc.textContent}"`);
        editor.commands.setTextSelection({ from: after ? from + words.length : from, to: from + words.length });
        editor.view.focus();
      },
      [words, after] as const,
    ),
  );
}

export const paste = (page: Page, html: string) =>
  page.evaluate((html) => {
    const clipboardData = new DataTransfer();
    clipboardData.setData("text/html", html);
    editor.view.dom.dispatchEvent(new ClipboardEvent("paste", { clipboardData, bubbles: true, cancelable: true }));
  }, html);

export const textOf = (page: Page) => page.evaluate(() => doc.text());

/** Waits until an element's text matches. */
export const shows = (page: Page, selector: string, pattern: RegExp) =>
  eventually(async () => assert.match((await page.locator(selector).allInnerTexts()).join("\n"), pattern));

/** Waits until all of a page's edits and comments are acknowledged, which is when it would let its tab close. */
export const acknowledged = (page: Page) =>
  eventually(async () =>
    assert.ok(await page.evaluate(() => dispatchEvent(new Event("beforeunload", { cancelable: true })))),
  );

export async function comment(page: Page, words: string, remark: string) {
  await select(page, words);
  await page.keyboard.press("Control+Alt+m");
  await page.getByPlaceholder("Add a comment").fill(remark);
  await page.keyboard.press("Enter");
  await shows(page, ".remark", new RegExp(remark.replace(/\W/g, ".")));
}

/** All that is stored beside the logs of a laptop's database. */
export const storedSessions = (page: Page, database: string): Promise<string> =>
  page.evaluate(async (database) => {
    const result = <T>(request: IDBRequest<T>) =>
      new Promise<T>((resolve) => (request.onsuccess = () => resolve(request.result)));
    const db = await result(indexedDB.open(database));
    const all = await result(db.transaction("sessions").objectStore("sessions").getAll());
    db.close();
    return all.map((value) => (typeof value === "string" ? value : new TextDecoder().decode(value))).join();
  }, database);
