// Find and replace, the outline and the word count, in real browsers.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { eventually } from "./harness.js";
import { agree, select, shows, textOf } from "./page.js";
import { ann, begin, ben, go, typeAfter } from "./stage.js";

const reads = (page: Page, text: string) => eventually(async () => assert.equal((await textOf(page)).trim(), text));

async function find(page: Page, text: string, replacement = "") {
  await page.keyboard.press("Control+f");
  await page.getByLabel("Replace with").fill(replacement);
  await page.getByPlaceholder("Find").fill(text);
}

/** Waits until the highlighted match is some text, and is on the screen. */
const showsMatch = (page: Page, text: string) =>
  eventually(async () => {
    const shown = await page.evaluate(() => {
      const [range] = CSS.highlights.get("current-match") as Iterable<Range>;
      const { top, height } = range.getBoundingClientRect();
      return height > 0 && top > 100 && top < innerHeight - 50 && range.toString();
    });
    assert.equal(shown, text);
  });

test("matches are replaced one at a time or all together, keep their format, and are undone in one step", async () => {
  const [a, b] = await begin("cats", "İİ 😀 Cat, cat and catalogue.\nA cat (black).", ann, ben);
  await select(a, "A cat");
  await a.keyboard.press("Control+b");
  await select(a, "İİ", true);
  await find(a, "cat", "$1 dog");
  await shows(a, ".find output", /^1 of 4$/);
  await showsMatch(a, "Cat");
  await a.getByLabel("Whole words").click();
  await shows(a, ".find output", /^1 of 3$/);
  await a.getByRole("button", { name: "Replace", exact: true }).click();
  await reads(b, "İİ 😀 $1 dog, cat and catalogue.\nA cat (black).");

  await typeAfter(b, "catalogue.", " My cat.");
  await shows(a, ".find output", /^1 of 3$/);
  await a.getByLabel("Replace with").fill("fox");
  await a.getByRole("button", { name: "Replace all" }).click();
  await reads(b, "İİ 😀 $1 dog, fox and catalogue. My fox.\nA fox (black).");
  await shows(b, ".ProseMirror strong", /^A fox$/);
  await a.getByLabel("Undo").click();
  await reads(b, "İİ 😀 $1 dog, cat and catalogue. My cat.\nA cat (black).");

  await a.getByLabel("Regular expression").click();
  await find(a, "cat (", "$1 cat");
  await shows(a, ".find output", /Not a pattern/);
  await find(a, String.raw`cat \((\w+)\)|x*`, "$1 cat");
  await a.getByRole("button", { name: "Replace all" }).click();
  await reads(b, "İİ 😀 $1 dog, cat and catalogue. My cat.\nA black cat.");
  await agree(go, a, b);
});

test("in suggesting mode, replacements are suggestions, and what they strike out is neither found nor counted", async () => {
  const [a, b] = await begin("suggested", "One cat, two cats.", ann, ben);
  await a.getByRole("button", { name: "Suggest", exact: true }).click();
  await find(a, "cat", "dog");
  await a.getByRole("button", { name: "Replace all" }).click();
  await shows(b, ".ProseMirror ins", /^dog\ndog$/);
  await shows(b, ".ProseMirror del", /^cat\ncat$/);
  await find(b, "cat");
  await shows(b, ".find output", /None found/);
  await shows(b, ".foot .words", /^4 words$/);
});

test("words are found across what is struck out, and whole words include digits and combining marks", async () => {
  const [a] = await begin("struck", "Tom, John, 1 and 12, राम and रामायण.", ann);
  const replace = async (text: string, replacement: string, count: number) => {
    await find(a, text, replacement);
    await shows(a, ".find output", new RegExp(`^(\\d of ${count}|${count} found)$`));
    await a.getByRole("button", { name: "Replace all" }).click();
  };
  await a.getByRole("button", { name: "Suggest", exact: true }).click();
  await replace("h", "", 1);
  await a.getByLabel("Whole words").click();
  await replace("Tom", "Tim", 1);
  await replace("Tim", "Jim", 1);
  await replace("1", "2", 1);
  await replace("राम", "श्याम", 1);
  await a.getByLabel("Regular expression").click();
  await replace("J(on)", "D$1s", 1);
  await eventually(async () => {
    const unstruck = await a.evaluate(() => doc.delta().flatMap((op) => (op.attributes?.deletion ? [] : [op.insert])));
    assert.equal(unstruck.join("").trim(), "Jim, Dons, 2 and 12, श्याम and रामायण.");
  });
});

test("in a long book, far matches and chapters are brought to the screen, and words are counted", async () => {
  const [a] = await begin("long", "Preface", ann);
  const paragraph = { insert: `\n${"It's a well-known tale—ten words of it – no more. ".repeat(10)}` };
  const chapter = (n: number) => [
    { insert: "\n", attributes: { block: "heading" } },
    { insert: `Chapter ${n}` },
    ...Array(20).fill(paragraph),
    { insert: "\n", attributes: { block: "heading", "block.level": 2 } },
    { insert: "Notes" },
    { insert: n === 7 ? "\nA whale, 白鯨." : "\n" },
  ];
  await go.edit([{ retain: 7 }, ...[1, 2, 3, 4, 5, 6, 7, 8, 9].flatMap(chapter)]);
  await shows(a, ".foot .words", /^18,032 words$/);

  await find(a, "whale");
  await showsMatch(a, "whale");
  await a.keyboard.press("Escape");
  await shows(a, ".foot", /Notes\s+1 of 18,032 words/);
  await a.keyboard.type("white whale");
  await shows(a, ".foot .words", /^18,033 words$/);

  await a.getByLabel("Outline").click();
  await shows(a, ".outline", /Chapter 6\s+2,003\s+Notes\s+1\s+Chapter 7\s+2,008\s+Notes\s+6\s/);
  await a.locator(".outline").getByText("Chapter 3").click();
  await eventually(async () => {
    const { y } = (await a.locator(".ProseMirror h1", { hasText: "Chapter 3" }).boundingBox())!;
    assert.ok(y > 90 && y < 250, `the heading is at ${y}`);
  });
  await shows(a, ".outline [aria-current=true]", /Chapter 3/);
});

test("offline, everything is replaced in a book that is far longer than the screen, and undone in one step", async () => {
  const [a] = await begin("offline", "A cat.", ann);
  await go.edit([{ retain: 6 }, { insert: `\n${"Some words. ".repeat(40)}A cat.`.repeat(199) }]);
  await shows(a, ".foot .words", /^16,320 words$/);
  const book = await a.evaluate(() => doc.text());
  const engineReads = (text: string) => eventually(async () => assert.equal(await a.evaluate(() => doc.text()), text));
  ann.network.online = false;
  await find(a, "cat", "dog");
  await shows(a, ".find output", /of 200$/);
  await a.getByRole("button", { name: "Replace all" }).click();
  await engineReads(book.replaceAll("cat", "dog"));
  await a.getByLabel("Undo").click();
  await engineReads(book);
  ann.network.online = true;
});

test("a match never parts a letter from its accent, however the two are stored", async () => {
  const words = "Zoe Zoë ハト ハドソン 하 한 ẹ ẹ́";
  const [a] = await begin("accents", `${words}\n${words.normalize("NFD")}`, ann);
  for (const sought of ["Zoe", "ハト", "하", "ẹ"]) {
    await find(a, sought, "-");
    await shows(a, ".find output", /\b2( found)?$/);
    await a.getByRole("button", { name: "Replace all" }).click();
  }
  const left = "- Zoë - ハドソン - 한 - ẹ́";
  await reads(a, `${left}\n${left.normalize("NFD")}`);
});
