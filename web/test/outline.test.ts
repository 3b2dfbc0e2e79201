// Moving chapters, rows and columns with the editor's own controls.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { eventually } from "./harness.js";
import { select, shows } from "./page.js";
import { ann, begin, ben, server, typeAfter } from "./stage.js";

const button = (page: Page, name: string | RegExp) => page.getByRole("button", { name, exact: true });
const entry = (page: Page, title: string) => page.locator(".outline li", { hasText: title });
const reads = (page: Page, expected: string) =>
  eventually(
    async () =>
      assert.equal(
        await page.evaluate(() => editor.getText({ blockSeparator: " " }).replace(/ +/g, " ").trim()),
        expected,
      ),
    20_000,
  );

async function open(name: string, markdown: string): Promise<Page[]> {
  await begin(name, "");
  await server.api("PUT", name, "/content?format=markdown&force=true", markdown);
  const pages = await Promise.all([ann, ben].map((laptop) => laptop.open(name)));
  for (const page of pages) await shows(page, ".ProseMirror", /\w/);
  return pages;
}

const book = "# One\n\nfirst\n\n## Aside\n\ninner\n\n# Two\n\nsecond\n\n# Three\n\nthird\n";

test("a chapter is dragged with its sections, and an offline correction goes with it", async () => {
  const [a, b] = await open("dragged", book);
  ben.network.online = false;
  await typeAfter(b, "inner", "most");
  await button(a, "Outline").click();
  await entry(a, "One").dragTo(entry(a, "Three"), { targetPosition: { x: 50, y: 25 } });
  await reads(a, "Two second Three third One first Aside inner");
  await a.evaluate(() => doc.saved());
  await server.cut("dragged");
  ben.network.online = true;
  for (const page of [a, b]) await reads(page, "Two second Three third One first Aside innermost");

  // Dropped among another's sections, it takes none of them over.
  await shows(a, ".outline", /^Two/);
  await entry(a, "Two").dragTo(entry(a, "Aside"), { targetPosition: { x: 50, y: 3 } });
  await reads(b, "Three third One first Aside innermost Two second");
});

test("a chapter is moved by keys and buttons, a step at a time, and that is undone", async () => {
  const [a, b] = await open("keyed", book);
  await button(a, "Outline").click();
  await entry(a, "Three").getByRole("button").focus();
  await a.keyboard.press("Alt+ArrowUp");
  await reads(b, "One first Aside inner Three third Two second");
  await a.keyboard.press("Alt+ArrowUp");
  await reads(b, "Three third One first Aside inner Two second");
  assert.ok(await button(a, "Move chapter up").isDisabled());
  await button(a, "Move chapter down").click();
  await reads(b, "One first Aside inner Three third Two second");
  await a.keyboard.press("Control+z");
  await reads(b, "Three third One first Aside inner Two second");
});

for (const verdict of ["Accept", "Reject"])
  test(`with Suggest on, a chapter's move waits for somebody to ${verdict.toLowerCase()} it`, async () => {
    const [a, b] = await open(verdict, book);
    await button(a, "Suggest").click();
    await select(a, "second");
    await button(a, "Outline").click();
    await button(a, "Move chapter down").click();
    const suggested = await a.evaluate(() => doc.saved().then(() => doc.delta()));
    await eventually(async () => assert.deepEqual(await b.evaluate(() => doc.delta()), suggested));
    await button(b, "Suggestions").click();
    await button(b, new RegExp(`^${verdict} all`)).click();
    await reads(
      a,
      `One first Aside inner ${verdict === "Accept" ? "Three third Two second" : "Two second Three third"}`,
    );
  });

test("rows and columns are moved from the table's bar", async () => {
  const [a, b] = await open("table", "| A | B |\n|-|-|\n| a1 | b1 |\n| a2 | b2 |\n");
  await select(a, "a1");
  await button(a, "Move row down").click();
  await reads(b, "A B a2 b2 a1 b1");
  await select(a, "b2");
  await button(a, "Move column left").click();
  await reads(b, "B A b2 a2 b1 a1");
  await eventually(async () => assert.ok(await button(a, "Move column left").isDisabled()));
});
