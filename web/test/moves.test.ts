// Ann moves text and undoes deletions in the editor, in a real browser. Ben corrects that text in another, offline across cuts.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { eventually, sleep } from "./harness.js";
import { acknowledged, agree, select } from "./page.js";
import { ann, begin, ben, go, server, typeAfter } from "./stage.js";

const html = (page: Page) => page.evaluate(() => editor.getHTML());

/** A document's blocks, as `h1 Title|p Words|td p Cell`, with `*` around bold words and `_` around italic ones. */
const outline = (page: Page) =>
  page.evaluate(() => {
    const blocks: string[] = [];
    editor.state.doc.descendants((node, _pos, parent, index) => {
      if (node.type.name === "tableRow") blocks.push("tr");
      if (!node.isTextblock) return;
      const signs = (child: typeof node) =>
        child.marks.map(({ type }) => ({ bold: "*", italic: "_" })[type.name] ?? "");
      const words = node.children.map((child) => [...signs(child), child.text, ...signs(child)].join("")).join("");
      const cell = parent!.type.name === "tableCell" && index === 0 ? "td " : "";
      blocks.push(`${cell}${node.type.name === "heading" ? `h${node.attrs.level} ` : ""}${words}`);
    });
    return blocks.join("|");
  });

/** Selects from the start of some words to the end of others, or up to their start. */
async function selectFrom(page: Page, first: string, last: string, edge: "from" | "to" = "to") {
  await select(page, last);
  const to = await page.evaluate((edge) => editor.state.selection[edge], edge);
  await select(page, first);
  await page.evaluate((to) => editor.commands.setTextSelection({ from: editor.state.selection.from, to }), to);
}

async function replace(page: Page, words: string, text: string) {
  await select(page, words);
  await page.keyboard.type(text);
}

async function cursorBefore(page: Page, words: string) {
  await select(page, words);
  await page.evaluate(() => editor.commands.setTextSelection(editor.state.selection.from));
}

/** Waits until the browser's own selection, which the clipboard and the mouse go by, is the editor's. */
const press = (page: Page, keys: string) =>
  page.evaluate(() => editor.view.focus()).then(() => page.keyboard.press(keys));

/** Drags the selection with the mouse, to just after some words. */
async function dragAfter(page: Page, words: string) {
  const [from, to] = await page.evaluate((words) => {
    let target = 0;
    editor.state.doc.descendants((node, pos) => {
      if (node.isTextblock && node.textContent.includes(words))
        target = pos + 1 + node.textContent.indexOf(words) + words.length;
    });
    return [editor.state.selection.from + 2, target].map((pos) => {
      const { left, top, bottom } = editor.view.coordsAtPos(pos);
      return { x: left, y: (top + bottom) / 2 };
    });
  }, words);
  await page.mouse.move(from.x, from.y);
  await page.mouse.down();
  await sleep(300); // or the browser starts a new selection
  await page.mouse.move(from.x + 10, from.y, { steps: 3 });
  await page.mouse.move(to.x, to.y, { steps: 5 });
  await page.mouse.move(to.x, to.y); // the browser drops only where it has had a second move
  await page.mouse.up();
}

interface Story {
  start: string;
  /** `pause` takes a cut. */
  ann(page: Page, pause: () => Promise<void>): Promise<unknown>;
  ben(page: Page): Promise<unknown>;
  reads: string;
}

const chapters =
  "<h1>One</h1><p>It was <em>very</em> <strong>late</strong>.</p><p>On Tuesday we left.</p><h1>Two</h1><p>Rain.</p><h1>End</h1>";
const table = (...rows: string[][]) =>
  `<table>${rows.map((row) => `<tr>${row.map((cell) => `<td>${cell}</td>`).join("")}</tr>`).join("")}</table><p>End</p>`;

async function correctChapterOne(page: Page) {
  await replace(page, "Tuesday", "Friday");
  await replace(page, "late", "early");
  await select(page, "very ");
  await page.keyboard.press("Backspace");
  await select(page, "One", true);
  await page.evaluate(() => editor.commands.setHeading({ level: 2 }));
}

const chaptersSwapped = "h1 Two|Rain.|h2 One|It was *early*.|On Friday we left.|h1 End";

const stories: Record<string, Story> = {
  "a paragraph's deletion is undone": {
    start: chapters,
    async ann(page, pause) {
      await selectFrom(page, "On Tuesday", "Two", "from");
      await page.keyboard.press("Backspace");
      await pause();
      await press(page, "Control+z");
    },
    ben: (page) => replace(page, "Tuesday", "Friday"),
    reads: "h1 One|It was _very_ *late*.|On Friday we left.|h1 Two|Rain.|h1 End",
  },
  "a chapter is cut, and pasted before another": {
    start: chapters,
    async ann(page, pause) {
      await selectFrom(page, "One", "Two", "from");
      await press(page, "Control+x");
      await pause();
      await cursorBefore(page, "End");
      await press(page, "Control+v");
    },
    ben: correctChapterOne,
    reads: chaptersSwapped,
  },
  "a chapter is cut up to its last word, and pasted on an empty line": {
    start: chapters,
    async ann(page, pause) {
      await selectFrom(page, "One", "we left.");
      await press(page, "Control+x");
      await page.evaluate(() => editor.state.doc.firstChild!.content.size || editor.commands.deleteCurrentNode());
      await pause();
      await select(page, "Rain.", true);
      await page.keyboard.press("Enter");
      await press(page, "Control+v");
    },
    ben: correctChapterOne,
    reads: chaptersSwapped,
  },
  "a paragraph is moved twice": {
    start: "<p>First.</p><p>On Tuesday.</p><p>Third.</p><p>Fourth.</p><p>End.</p>",
    async ann(page, pause) {
      for (const [next, target] of [
        ["Third.", "Fourth."],
        ["Fourth.", "End."],
      ]) {
        await selectFrom(page, "On Tuesday", next, "from");
        await press(page, "Control+x");
        await cursorBefore(page, target);
        await press(page, "Control+v");
        await pause();
      }
    },
    ben: (page) => replace(page, "Tuesday", "Friday").then(() => typeAfter(page, "Friday.", " At noon.")),
    reads: "First.|Third.|Fourth.|On Friday. At noon.|End.",
  },
  "a sentence is dragged": {
    start: "<p>The cat sat. It rained.</p><p>Then night fell. </p>",
    async ann(page) {
      await select(page, "The cat sat.");
      await eventually(async () => assert.equal(await page.evaluate(() => String(getSelection())), "The cat sat."));
      await dragAfter(page, "It rained.");
    },
    ben: (page) => replace(page, "cat", "dog"),
    reads: " It rained.The dog sat.|Then night fell.",
  },
  "every name is replaced, and that is undone": {
    start: "<p>Marian met Marian.</p><p>So did Marian.</p>",
    async ann(page, pause) {
      await page.evaluate(() => {
        const { tr, doc } = editor.state;
        const places: number[] = [];
        doc.descendants(
          (node, pos) => void [...(node.text?.matchAll(/Marian/g) ?? [])].map((m) => places.push(pos + m.index)),
        );
        for (const pos of places.reverse()) tr.insertText("Mary", pos, pos + 6);
        editor.view.dispatch(tr);
      });
      await pause();
      await press(page, "Control+z");
    },
    ben: (page) => select(page, "met Marian").then(() => page.keyboard.type("met Miriam")),
    reads: "Marian met Miriam.|So did Marian.",
  },
  "a row's deletion is undone": {
    start: table(["a", "b"], ["fee", "100"], ["c", "d"]),
    async ann(page, pause) {
      await select(page, "fee", true);
      await page.evaluate(() => editor.commands.deleteRow());
      await pause();
      await press(page, "Control+z");
    },
    ben: (page) => replace(page, "100", "250"),
    reads: "tr|td a|td b|tr|td fee|td 250|tr|td c|td d|End",
  },
  "cells are merged": {
    start: table(["one", "two"], ["fee 100", "four"]),
    ann: (page) =>
      page.evaluate(() => {
        const cells: number[] = [];
        editor.state.doc.descendants((node, pos) => void (node.type.name === "tableCell" && cells.push(pos)));
        editor.chain().setCellSelection({ anchorCell: cells[0], headCell: cells[2] }).mergeCells().run();
      }),
    ben: (page) => replace(page, "100", "250"),
    reads: "tr|td one|fee 250|td two|tr|td four|End",
  },
  "a chapter is cut and pasted with Suggest on, and that is accepted": {
    start: chapters,
    async ann(page, pause) {
      await page.getByRole("button", { name: "Suggest", exact: true }).click();
      await selectFrom(page, "One", "Two", "from");
      await press(page, "Control+x");
      await cursorBefore(page, "End");
      await press(page, "Control+v");
      await pause();
      await page.getByRole("button", { name: "Suggestions" }).click();
      await page.getByRole("button", { name: "Accept all" }).click();
    },
    ben: (page) => replace(page, "Tuesday", "Friday").then(() => replace(page, "late", "early")),
    reads: "h1 Two|Rain.|h1 One|It was _very_ *early*.|On Friday we left.|h1 End",
  },
  "a row is moved": {
    start: table(["fee", "100"], ["fee", "100 too"], ["c", "d"]),
    ann: (page) => select(page, "fee", true).then(() => page.getByRole("button", { name: "Move row down" }).click()),
    ben: (page) => replace(page, "100", "250"),
    reads: "tr|td fee|td 100 too|tr|td fee|td 250|tr|td c|td d|End",
  },
  "a column is moved": {
    start: table(["100", "100", "a"], ["b", "c", "d"]),
    ann: (page) =>
      select(page, "100", true).then(() => page.getByRole("button", { name: "Move column right" }).click()),
    ben: (page) => replace(page, "100", "250"),
    reads: "tr|td 100|td 250|td a|tr|td c|td b|td d|End",
  },
  "a table is cut and pasted": {
    start: `<p>Before</p>${table(["a", "b"], ["fee", "100"])}<p>Last</p>`,
    async ann(page, pause) {
      await selectFrom(page, "Before", "End", "from");
      await press(page, "Control+x");
      await pause();
      await cursorBefore(page, "Last");
      await press(page, "Control+v");
    },
    async ben(page) {
      await replace(page, "100", "250");
      await page.evaluate(() => editor.commands.addRowBefore());
    },
    reads: "End|Before|tr|td a|td b|tr|td |td |tr|td fee|td 250|Last",
  },
};

async function beginWith(name: string, content: string): Promise<Page[]> {
  const pages = await begin(name, "\n", ann, ben);
  await pages[0].evaluate(
    (content) => editor.chain().setMeta("addToHistory", false).setContent(content).run(),
    content,
  );
  await agree(go, ...pages);
  return pages;
}

for (const [name, story] of Object.entries(stories))
  test(`offline corrections follow their text when ${name}`, async () => {
    const [a, b] = await beginWith(name, story.start);
    ben.network.online = false;
    await story.ben(b);
    await acknowledged(b);
    const pause = async () => {
      const { cut } = await a.evaluate(() => doc.saved().then(() => doc.status));
      await server.cut(name);
      await a.waitForFunction((cut) => doc.status.cut > cut, cut);
    };
    await story.ann(a, pause);
    for (let i = 0; i < 5; i++) await pause();
    ben.network.online = true;
    await agree(go, a, b);
    assert.equal(await outline(a), story.reads);
    assert.equal(await html(b), await html(a));
  });

test("a suggested move's card says that it is one", async () => {
  const [a] = await beginWith("a card of a move", "<p>One</p><p>Two</p><p>End</p>");
  await a.evaluate(() => {
    editor.commands.suggestAs("Ann");
    const { tr, doc } = editor.state;
    editor.view.dispatch(tr.insert(doc.content.size, doc.firstChild!).delete(0, doc.firstChild!.nodeSize));
  });
  for (const [half, wording] of [
    ["del", /^Moved from here: ¶One/],
    ["ins", /^Moved here: ¶One/],
  ] as const) {
    await a.locator(`.ProseMirror ${half}`).click();
    await a.locator(".suggestion-bar .wording", { hasText: wording }).waitFor();
  }
});

const filler = Array.from({ length: 80 }, (_, i) => `<p>Line ${i}.</p>`).join("");

for (const typesMeanwhile of [false, true])
  test(`a writer types on in a paragraph that is cut and pasted${typesMeanwhile ? ", and also in between" : ""}`, async () => {
    const [a, b] = await beginWith(`typing on ${typesMeanwhile}`, `<p>First.</p><p>Mine: .</p>${filler}<p>End.</p>`);
    await typeAfter(b, "Mine: ", "one");
    await agree(go, a, b);
    const height = () => b.evaluate(() => editor.view.coordsAtPos(editor.state.selection.head).top);
    await selectFrom(a, "Mine", "Line 0.", "from");
    await press(a, "Control+x");
    await eventually(async () => assert.doesNotMatch(await outline(b), /Mine/));
    if (typesMeanwhile) await b.keyboard.type(" two");
    await agree(go, a, b);
    const before = await height();
    await cursorBefore(a, "Line 50.");
    await press(a, "Control+v");
    await eventually(async () => assert.match(await outline(b), /Line 49\.\|Mine/));
    assert.ok(Math.abs((await height()) - before) < 2, "the cursor has not kept its height");
    await b.keyboard.type(" three");
    await agree(go, a, b);
    assert.match(
      await outline(a),
      new RegExp(`^First\\.\\|Line 0.*49\\.\\|Mine: one${typesMeanwhile ? " two" : ""} three\\.\\|Line 50`),
    );
  });

test("a writer who does not pause types on in a paragraph that is moved again and again", async () => {
  const [a, b] = await beginWith("typing through", "<p>First.</p><p>Mine: .</p><p>Third.</p><p>Fourth.</p>");
  await select(b, "Mine: ", true);
  const words = "the quick brown fox jumps over the lazy dog and runs off";
  let isTyping = true;
  const typing = b.keyboard.type(words, { delay: 20 }).then(() => (isTyping = false));
  do {
    await a.evaluate(async () => {
      const { tr, doc: root } = editor.state;
      const index = root.children.findIndex((node) => node.textContent.startsWith("Mine"));
      const [node, from] = [root.child(index), root.resolve(0).posAtIndex(index)];
      tr.delete(from, from + node.nodeSize);
      editor.view.dispatch(tr.insert(tr.doc.resolve(0).posAtIndex((index + 2) % 4), node));
      await doc.saved();
    });
  } while (isTyping);
  await typing;
  await agree(go, a, b);
  assert.deepEqual((await outline(a)).split("|").sort(), ["First.", "Fourth.", `Mine: ${words}.`, "Third."]);
});

test("an edit that is not for the history is not undone", async () => {
  const [a] = await beginWith("not for the history", "<p>One.</p><p>Two.</p>");
  await typeAfter(a, "One", " typed");
  await a.evaluate(() => {
    const { tr, doc } = editor.state;
    editor.view.dispatch(tr.insertText(" [done]", doc.content.size - 1).setMeta("addToHistory", false));
  });
  await a.keyboard.type(" more");
  for (let i = 0; i < 3; i++) await a.evaluate(() => doc.undo());
  assert.equal(await outline(a), "One.|Two. [done]");
});
