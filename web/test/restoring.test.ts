// A restore changes only what the writer was shown.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { eventually } from "./harness.js";
import { comment, select, shows, textOf } from "./page.js";
import { ann, begin, ben, server, typeAfter } from "./stage.js";

const button = (page: Page, name: string) => page.getByRole("button", { name, exact: true });
const reads = (page: Page, text: string) => eventually(async () => assert.equal(await textOf(page), text), 20_000);
const keep = (name: string) => server.api("POST", name, "/versions", '{"name":"Draft"}');

async function compare(page: Page) {
  await button(page, "Versions").click();
  await page.getByRole("button", { name: /^Draft/ }).click();
  await page.locator(".changes article").first().waitFor();
}

for (const what of ["passage", "version"])
  test(`restoring a ${what} leaves a comment on the words that it leaves`, async () => {
    const [a] = await begin(what, "The cat sat. It rained.", ann);
    await keep(what);
    await comment(a, "The cat", "Which?");
    await select(a, "rained");
    await a.keyboard.type("snowed");
    await compare(a);
    await button(a, `Restore this ${what}`).click();
    await reads(a, "The cat sat. It rained.");
    await shows(a, ".page [data-comment]", /^The cat$/);
  });

test("what a co-editor writes while a comparison is open is never restored away unseen", async () => {
  const [a, b] = await begin("unseen", "One cat.\nTwo dogs.\nThree.", ann, ben);
  await keep("unseen");
  await typeAfter(a, "One", " black");
  await compare(a);
  await typeAfter(b, "cat.", " His words.");
  await b.evaluate(() => doc.saved());
  await button(a, "Restore this passage").click();
  await shows(a, ".panel .problem", /Nothing was restored/);
  await shows(a, ".changes .added", /His words/);
  assert.equal(await textOf(b), "One black cat. His words.\nTwo dogs.\nThree.");

  await typeAfter(b, "Three.", " More.");
  await b.evaluate(() => doc.saved());
  await button(a, "Restore this version").click();
  await reads(b, "One cat.\nTwo dogs.\nThree. More.");
});

test("suggestions and comments are compared as such, and with Suggest on a restore asks first", async () => {
  const [a] = await begin("tracked", "One cat.\nStays.\nTwo dogs.", ann);
  await keep("tracked");
  await comment(a, "dogs", "Why?");
  await button(a, "Suggest").click();
  await select(a, "cat");
  await a.keyboard.type("fox");
  await compare(a);
  await shows(a, ".changes del", /^cat$/);
  await shows(a, '.changes ins[data-note="Ann suggests adding this"]', /^fox$/);
  assert.match(await a.locator(".changes p").first().innerText(), /^One catfox\.$/);
  await shows(a, ".changes .commented", /^dogs$/);

  await button(a, "Restore this passage").click(); // the comment's has no such button
  await button(a, "Keep it").click();
  assert.match(await textOf(a), /fox/);
  await button(a, "Restore this passage").click();
  await button(a, "Restore").click();
  await reads(a, "One cat.\nStays.\nTwo dogs.");
});
