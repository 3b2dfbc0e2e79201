// Each guest is a person of their own, and changes only their own remarks.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Page } from "playwright-core";
import { eventually, Laptop } from "./harness.js";
import { knownBug } from "./known-bug.js";
import { comment, select, shows } from "./page.js";
import { ann, begin, server, typeAfter } from "./stage.js";

const press = (page: Page, name: string) => page.getByRole("button", { name, exact: true }).click();

/** Makes a link in the dialog, and returns its token. */
async function share(page: Page, level: string, guest = "") {
  await press(page, "Share");
  await page.getByRole("radio", { name: `Can ${level}` }).click();
  await page.getByLabel("Guest’s name").fill(guest);
  await press(page, "Copy link");
  const link = new URL(await page.getByRole("textbox", { name: "Link" }).inputValue());
  await page.keyboard.press("Escape");
  return new URLSearchParams(link.hash.slice(1)).get("token")!;
}

async function visit(t: TestContext, name: string, token: string) {
  const laptop = await Laptop.start(server, token);
  t.after(() => laptop.kill().then(() => assert.deepEqual(laptop.errors, [])));
  return laptop.open(name);
}

test("two people on one link are two authors, and each can give a name", async (t) => {
  const [a] = await begin("guests", "One.", ann);
  const link = await share(a, "write");
  const [x, y] = await Promise.all([visit(t, "guests", link), visit(t, "guests", link)]);
  for (const page of [x, y]) await press(page, "Suggest");
  await typeAfter(x, "One.", " Two.");
  await select(y, " Two.");
  await y.keyboard.press("Backspace");
  await shows(a, ".ProseMirror del", /Two\./);

  await press(x, "Give your name");
  await x.keyboard.type("Eve (chief)\n");
  await shows(x, "dialog .problem", /parentheses/);
  await x.locator("dialog input").fill("Maria");
  await x.keyboard.press("Enter");
  await shows(x, ".notice", /^$/);
  await typeAfter(x, "One", "!");
  await shows(a, ".stet-caret", /Maria \(guest of Ann\)/);
  await a.locator('ins[data-author="Maria (guest of Ann)"]').waitFor();
  await comment(x, "One", "Hers");
  await shows(a, ".author.verified", /Maria \(guest of Ann\)/);

  // The name, and the mode, outlast opening the link again.
  await x.reload();
  await x.evaluate((token) => (location.hash = `token=${token}&doc=guests`), link);
  await x.getByRole("button", { name: "Suggest", exact: true, pressed: true }).waitFor();
  await shows(x, ".writer", /Maria \(guest of Ann\)/);
});

test("a commenter edits and deletes their own remarks, and nobody else's", async (t) => {
  const [a] = await begin("remarks", "One two three.", ann);
  const link = await share(a, "comment", "Bo");
  const [bo, twin] = await Promise.all([visit(t, "remarks", link), visit(t, "remarks", link)]);
  await comment(a, "One", "Hers");
  await comment(bo, "three", "His");
  const card = (page: Page, text: string) => page.locator(".panel .card", { hasText: text });
  for (const page of [a, bo, twin]) await press(page, "Comments");
  await card(bo, "Hers").locator("p").click();
  await card(bo, "Hers").getByPlaceholder("Reply").pressSequentially("A repyl\n");
  await shows(a, ".panel .card", /Hers[^]*Bo \(guest of Ann\)\s+A repyl/);

  for (const [page, old, text] of [
    [bo, "A repyl", "A reply"],
    [a, "Hers", "Hers, reworded"],
  ] as const) {
    await page.locator(".remark", { hasText: old }).getByLabel("Edit remark").click();
    await page.getByPlaceholder("Your remark").fill(text);
    await page.keyboard.press("Enter");
    await shows(twin, ".panel", new RegExp(`${text}\\s+just now, edited`));
  }
  await eventually(async () => assert.equal(await twin.locator(".author.verified").count(), 3));
  assert.deepEqual(await twin.locator(".remark > p").allTextContents(), ["Hers, reworded", "A reply", "His"]);
  assert.equal(await twin.getByLabel(/Edit|Delete/).count(), 0);

  await bo.getByLabel("Delete remark").click();
  await press(bo, "Delete");
  await card(bo, "Hers").getByLabel("Resolve").click();
  await card(bo, "Hers").getByLabel("Reopen").waitFor();
  assert.equal(await card(bo, "Hers").getByLabel("Delete thread").count(), 0);
  await card(bo, "His").getByLabel("Delete thread").click();
  await bo.keyboard.press("Enter"); // which keeps it
  await card(bo, "His").getByLabel("Delete thread").click();
  await press(bo, "Delete");
  await shows(a, ".remark > p", /^Hers, reworded$/);
  await shows(a, ".page [data-comment]", /^One$/);
});

test("the Share dialog lists the links that were copied, and withdraws one", async (t) => {
  const [a] = await begin("withdrawn", "One.", ann);
  const [kept, doomed] = [await share(a, "read"), await share(a, "write", "Cy")];
  const [reader, cy] = await Promise.all([kept, doomed].map((token) => visit(t, "withdrawn", token)));
  await a.reload();
  await press(a, "Share");
  await shows(a, "dialog li", /^Cy\s+can write until .*\s+Anybody\s+can read/);
  await a.getByLabel("Withdraw", { exact: true }).first().click();
  await press(a, "Withdraw it");
  await shows(a, "dialog li", /^Anybody/);
  await shows(cy, ".notice.alarm", /revoked/);
  await a.keyboard.press("Escape");
  await typeAfter(a, "One.", " Two.");
  await shows(reader, ".ProseMirror", /Two\./);
});

knownBug("KN152", "the link is not listed", "the Share dialog lists a link that another browser made", async (t) => {
  const [a] = await begin("listed", "One.", ann);
  await share(a, "write", "Cy");
  const other = await visit(t, "listed", server.token("Ann", "admin"));
  await share(other, "read", "Dee");
  await press(other, "Share");
  await shows(other, "dialog li", /Dee/);
  assert.match(await other.locator("dialog").innerText(), /Cy\s+can write/, "the link is not listed");
});

test("a link that is opened again and again is stored once, and pushes out no other", async (t) => {
  const [a] = await begin("often", "One.", ann);
  const [first, second] = [await share(a, "read"), await share(a, "comment")];
  const guest = await visit(t, "often", first);
  const stored = (): Promise<string[]> => guest.evaluate(() => JSON.parse(localStorage["stet.tokens"]));
  for (let i = 0; i < 3; i++) {
    await guest.evaluate((token) => (location.hash = `token=${token}&doc=often`), second);
    await guest.waitForFunction(() => !location.hash.includes("token="));
    await eventually(async () => assert.ok(!(await stored()).includes(second)));
  }
  assert.equal((await stored()).length, 2);
});
