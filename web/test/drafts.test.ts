// What somebody types in a comment goes there, and is kept.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { eventually } from "./harness.js";
import { acknowledged, agree, comment, select, shows, textOf } from "./page.js";
import { ann, begin, ben, go, server, typeAfter } from "./stage.js";

const book = Array.from({ length: 400 }, (_, i) => `Paragraph ${i} is about the sea, and a whale.`).join("\n");
const press = (page: Page, name: string) => page.getByRole("button", { name, exact: true }).click();
const scrollTo = (page: Page, top: number) => page.locator(".scroller").evaluate((e, top) => e.scrollTo({ top }), top);
const anchors = (page: Page) =>
  page.evaluate(() => doc.delta().flatMap((op) => (op.attributes?.comment ? op.insert! : [])));
const drafts = (page: Page, ...texts: string[]) =>
  eventually(async () => {
    const found = await page.locator("textarea").evaluateAll((all: HTMLTextAreaElement[]) => all.map((e) => e.value));
    assert.deepEqual(found.filter(Boolean), texts);
  }, 20_000);

for (const width of [1360, 390])
  test(`a comment on text that is off the screen, or in code, gets its box at ${width} px`, async () => {
    const [a] = await begin(`far${width}`, book, ann);
    await a.setViewportSize({ width, height: 800 });
    await select(a, "Paragraph 2 is", true);
    await a.evaluate(() => editor.commands.setCodeBlock());
    const before = await textOf(a);
    for (const words of ["Paragraph 1 is", "Paragraph 2 is"]) {
      await select(a, words);
      await scrollTo(a, 9000);
      await a.keyboard.press("Control+Alt+m");
      await a.keyboard.type(`On ${words}\n`);
      await shows(a, ".card.active .remark", new RegExp(`On ${words}`));
      await a.keyboard.press("Escape");
    }
    assert.equal(await textOf(a), before);
    assert.deepEqual(await anchors(a), ["Paragraph 1 is", "Paragraph 2 is"]);
    await shows(a, "pre [data-comment]", /^Paragraph 2 is$/);
  });

test("a half-written comment outlasts scrolling, the panel, another comment and a reload, and leaves no mark", async () => {
  const [a, b] = await begin("half", book, ann, ben);
  await comment(b, "Paragraph 3", "His");
  await select(a, "Paragraph 1 is");
  await press(a, "Comment");
  await a.keyboard.type("Half of");
  await b.getByLabel("Resolve").click();
  await typeAfter(b, "Paragraph 0", " and a half");
  await shows(a, ".ProseMirror", /0 and a half/);
  await a.keyboard.type(" a thought");
  await scrollTo(a, 9000);
  await comment(a, "Paragraph 190", "Another");
  await press(a, "Comments");
  await drafts(a, "Half of a thought");
  assert.deepEqual(await anchors(b).then((all) => all.includes("Paragraph 1 is")), false);

  await acknowledged(a);
  await a.close();
  await typeAfter(b, "Paragraph 0", " 😀 more");
  await agree(go, b);
  const again = await ann.open("half");
  await shows(again, ".unposted", /1/);
  await drafts(again, "Half of a thought");
  await again.getByPlaceholder("Add a comment").press("Enter");
  await shows(b, ".margin", /Half of a thought/);
  await eventually(async () => assert.deepEqual(await anchors(b), ["Paragraph 1 is", "Paragraph 3", "Paragraph 190"]));
  await shows(again, ".unposted", /^$/);
});

test("a reply is kept, and goes on being typed, while its thread is resolved and deleted", async () => {
  const [a, b] = await begin("doomed", "One two three.", ann, ben);
  await comment(a, "two", "Why?");
  await b.locator(".card", { hasText: "Why?" }).click();
  await b.getByPlaceholder("Reply").pressSequentially("Be");
  await a.getByLabel("Resolve").click();
  await b.locator(".card.resolved").waitFor();
  await b.keyboard.type("cau");
  await press(a, "Comments");
  await a.getByLabel("Delete thread").click();
  await press(a, "Delete");
  await shows(b, ".remark", /^$/);
  await b.keyboard.type("se\n");
  await shows(a, ".panel .card", /two[^]*Because/);
  assert.equal(await textOf(a), "One two three.");
});

test("undo takes back typing, and leaves a comment on its words", async () => {
  const [a] = await begin("undone", "One two three.", ann);
  await typeAfter(a, "three", "!");
  await comment(a, "two", "Stays");
  await a.keyboard.press("Escape");
  await a.keyboard.press("Control+z");
  await eventually(async () => assert.equal(await textOf(a), "One two three."));
  assert.deepEqual(await anchors(a), ["two"]);
});

test("a reader jumps to a comment far down a long book", async () => {
  const [a] = await begin("jump", book, ann);
  await comment(a, "Paragraph 390", "Far");
  await acknowledged(a);
  for (const width of [1360, 390]) {
    const reader = await ben.open("jump", server.token("Rea", "read"));
    await reader.setViewportSize({ width, height: 800 });
    await press(reader, "Comments");
    await reader.getByRole("button", { name: "Paragraph 390" }).press("Enter");
    await eventually(async () => {
      const { x, y } = (await reader.locator(".page [data-comment]").boundingBox())!;
      assert.ok(
        await reader.evaluate(
          ([x, y]) => document.elementFromPoint(x + 5, y + 5)?.closest("[data-comment]") != null,
          [x, y],
        ),
      );
    }, 20_000);
  }
});

test("a draft stays on its words when a co-editor moves them, or deletes them and undoes that", async () => {
  const [a, b] = await begin("followed", "One two.\nThree four.\nFive.", ann, ben);
  await select(a, "Three");
  await press(a, "Comment");
  await a.keyboard.type("Follows");
  await b.evaluate(() => doc.move(8, 12, doc.length));
  await shows(a, ".ProseMirror", /Five[^]*Three/);
  await shows(a, ".page [data-comment]", /^Three$/);
  await select(b, "Three four");
  await b.keyboard.press("Backspace");
  await shows(a, ".page [data-comment]", /^$/);
  await b.keyboard.press("Control+z");
  await shows(a, ".page [data-comment]", /^Three$/);
  await a.keyboard.press("Enter");
  await eventually(async () => assert.deepEqual(await anchors(b), ["Three"]));
});

test("a comment that is begun in the frame in which its words were selected gets its box", async () => {
  const [a] = await begin("quick", "One two three.\n", ann);
  await comment(a, "three", "First");
  await a.keyboard.press("Escape");
  await select(a, "One", true);
  await shows(a, ".card.active", /^$/);
  await a.evaluate(async () => {
    editor.commands.setTextSelection({ from: 9, to: 14 });
    await Promise.resolve(); // the thread that is there is drawn as active, and the page is not painted
    editor.view.dom.dispatchEvent(
      new KeyboardEvent("keydown", { key: "m", code: "KeyM", ctrlKey: true, altKey: true, bubbles: true }),
    );
  });
  await a.keyboard.type("Second\n");
  assert.equal(await textOf(a), "One two three.\n");
  await shows(a, ".card.active .remark", /Second/);
});
