// The editor's buttons, bars and dialogs do one thing, and can be reached.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Locator, Page } from "playwright-core";
import { eventually } from "./harness.js";
import { select, shows, textOf } from "./page.js";
import { ann, begin, ben, server, typeAfter } from "./stage.js";

const button = (page: Page, name: string) => page.getByRole("button", { name, exact: true });
const reads = (page: Page, text: string) => eventually(async () => assert.equal(await textOf(page), text), 20_000);

/** Two clicks as a person makes them, with time for the page to change in between. */
async function doubleClick(target: Locator, between: () => Promise<unknown>) {
  const { mouse } = target.page();
  await target.click();
  await between();
  await mouse.down({ clickCount: 2 });
  await mouse.up({ clickCount: 2 });
}

async function find(page: Page, words: string, replacement: string) {
  await page.keyboard.press("Control+f");
  await page.getByLabel("Find", { exact: true }).fill(words);
  await page.getByLabel("Replace with").fill(replacement);
}

test("a double click, or a held key, settles one suggestion and replaces once", async () => {
  const [a] = await begin("twice", "cat one two three four five", ann);
  await button(a, "Suggest").click();
  for (const word of ["five", "four", "three", "two", "one"]) await typeAfter(a, word, "!");
  await button(a, "Suggest").click();
  await shows(a, ".suggestion-bar", /1 of 5/);
  await doubleClick(button(a, "Accept"), () => shows(a, ".suggestion-bar", /1 of 4/));
  await button(a, "Suggestions").click();
  await doubleClick(button(a, "Reject").first(), () => button(a, "Accept all 3").waitFor());
  await button(a, "Accept").first().focus();
  await a.keyboard.down("Enter");
  await button(a, "Accept all 2").waitFor();
  await a.keyboard.down("Enter");
  await a.keyboard.up("Enter");

  await find(a, "cat", "cats");
  await doubleClick(button(a, "Replace all"), () => shows(a, ".find output", /1 replaced/));
  assert.equal(await a.locator(".ProseMirror ins").count(), 2);
  assert.equal(await a.evaluate(() => editor.getText()), "cats one! two three! four! five!");
});

test("find takes typed quotes, spaces, hyphens and accents for their typeset forms", async () => {
  const [a] = await begin(
    "typeset",
    'didn\'t didn’t, Mr.\u00a0Smith Mr. Smith, “so” "so", e\u2011mail, café cafe\u0301',
    ann,
  );
  for (const [words, count] of Object.entries({
    "didn't": 2,
    "n’t": 2,
    "Mr. Smith": 2,
    '"so"': 2,
    "”": 1,
    "e-mail": 1,
    café: 2,
  })) {
    await find(a, words, "");
    await shows(a, ".find output", new RegExp(`^\\d of ${count}$`));
  }
  await find(a, "didn't", "did not");
  await button(a, "Replace all").click();
  assert.match(await textOf(a), /^did not did not,/);
});

test("undo straight after a replacement is for the text, wherever the focus is", async () => {
  const [a] = await begin("replaced", "cat cat", ann);
  await find(a, "cat", "dog");
  await button(a, "Replace all").click();
  await shows(a, ".find output", /2 replaced/);
  await a.keyboard.press("Control+z");
  await reads(a, "cat cat");
  await select(a, "cat");
  await a.getByLabel("Replace with").press("Enter");
  await reads(a, "dog cat");
  await a.keyboard.press("Control+z");
  await reads(a, "cat cat");
  assert.equal(await a.getByLabel("Replace with").inputValue(), "dog");
  await a.keyboard.press("Control+Shift+z");
  await reads(a, "dog cat");
  await a.keyboard.type("s");
  await a.keyboard.press("Control+z");
  await a.evaluate(() => doc.saved()); // an undo of the text would have shown by now
  assert.deepEqual([await textOf(a), await a.getByLabel("Replace with").inputValue()], ["dog cat", "dog"]);
});

/** The labels of those elements whose middle is off the screen, or covered. */
const unreachable = (page: Page, selector: string) =>
  page.locator(selector).evaluateAll((all) =>
    all.flatMap((element) => {
      const { x, y, width, height } = element.getBoundingClientRect();
      const isHit = element.contains(document.elementFromPoint(x + width / 2, y + height / 2));
      return isHit || !element.checkVisibility() ? [] : (element.ariaLabel ?? element.textContent);
    }),
  );

test("every tool, the word count and the title can be reached at any width", async () => {
  const [a] = await begin("narrow", "One two.", ann);
  await button(a, "Table").click();
  await button(a, "Row above").waitFor();
  await shows(a, ".words", /2 words/);
  for (const width of [1280, 1100, 800, 390, 320]) {
    await a.setViewportSize({ width, height: 700 });
    if (width === 390) await button(a, "All tools").click();
    assert.deepEqual(await unreachable(a, ".toolbar button, .foot > *, .bar button"), [], `at ${width} px`);
  }
  const visitor = await ben.open("narrow", server.token("Vi"));
  await visitor.setViewportSize({ width: 390, height: 700 });
  await visitor.locator(".keep-offline").waitFor();
  assert.deepEqual(await unreachable(visitor, ".bar h1, .status, .keep-offline, .suggesting"), []);
  assert.ok((await visitor.locator(".bar h1").boundingBox())!.y >= 0);
});

test("a long status and a co-editor leave room for the title", async () => {
  const [a] = await begin("crowded", "One two.", ann);
  const other = await ann.open("a-manuscript-with-a-name-that-fills-the-whole-bar");
  const check = async () => {
    for (const width of [1280, 1100, 800, 720, 390, 320]) {
      await a.setViewportSize({ width, height: 700 });
      assert.deepEqual(await unreachable(a, ".bar button, .status"), [], `at ${width} px`);
    }
  };
  await a.locator(".keep-offline").waitFor();
  await ben.open("crowded");
  await a.locator(".peers .avatar").first().waitFor();
  await check();
  ann.network.online = false;
  await other.locator(".ProseMirror").pressSequentially("Unsent.");
  await shows(a, ".status", /Offline.*waiting in/);
  await check();
});

test("the link dialog knows mail addresses and telephone numbers", async () => {
  const [a] = await begin("links", "Here.", ann);
  for (const [typed, href] of Object.entries({
    "ann@example.org": "mailto:ann@example.org",
    "+44 20 7946 0000": "tel:+442079460000",
    "tel:5550100": "tel:5550100",
    "example.org/@ann": "https://example.org/@ann",
    "example.org:8080": "https://example.org:8080",
  })) {
    await select(a, "Here");
    await a.keyboard.press("Control+k");
    await a.locator("dialog input").fill(typed);
    await a.keyboard.press("Enter");
    assert.equal(await a.locator(".ProseMirror a").getAttribute("href"), href);
  }
});

test("a suggested column is one card, and is settled whole", async () => {
  const [a] = await begin("columns", "Before", ann);
  await server.api(
    "PUT",
    "columns",
    "/content?format=markdown&force=true",
    "| A | B |\n|-|-|\n| one | two |\n| three | four |\n",
  );
  const table = () =>
    a
      .locator(".ProseMirror tr")
      .evaluateAll((rows) => rows.map((row) => [...row.children].map((cell) => cell.textContent).join()));
  await select(a, "one");
  await button(a, "Suggest").click();
  await button(a, "Column left").click();
  await select(a, "two");
  await button(a, "Suggestions").click();
  await shows(a, ".suggestion .wording", /^\s*A column$/);
  await button(a, "Accept").click();
  await shows(a, ".suggestion", /^$/);
  await select(a, "two");
  await button(a, "Delete column").click();
  await shows(a, ".suggestion .wording", /^A column: B \| two \| four\s*$/);
  await button(a, "Accept").click();
  await eventually(async () => assert.deepEqual(await table(), [",A", ",one", ",three"]));
});
