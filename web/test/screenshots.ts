// Takes a picture of every screen, wide and narrow, into out/screenshots. `npm run screenshots` runs it, after
// `make browser-tools`. docs/editor.png is wide-replied.png.

import { join } from "node:path";
import type { Page } from "playwright-core";
import { GoLaptop, Laptop, Server, sleep } from "./harness.js";
import { select, shows } from "./page.js";

async function shoot(page: Page, name: string) {
  await page.bringToFront();
  for (const [size, width, height] of [
    ["narrow", 390, 780],
    ["wide", 1360, 850],
  ] as const) {
    await page.setViewportSize({ width, height });
    await sleep(500);
    await page.screenshot({
      path: join(import.meta.dirname, `../../out/screenshots/${size}-${name}.png`),
      caret: "initial",
    });
  }
}

const server = await new Server().start();
const [marian, tom] = await Promise.all(
  ["Marian", "Tom"].map((name) => Laptop.start(server, server.token(name, "admin"))),
);
for (const name of ["The Lighthouse Keeper", "Letters to my editor"]) await server.api("PUT", name, "");
const page = await marian.newPage();
const press = (name: string) => page.getByRole("button", { name, exact: true }).click();

await page.goto(marian.network.url);
await shoot(page, "signed-out");
await page.goto(marian.link(""));
await shoot(page, "list");
await press("New manuscript");
await shoot(page, "new");
await page.keyboard.type("Notebook\n");
await shoot(page, "empty");

await page.goto(marian.link("Welcome"));
await shows(page, ".ProseMirror", /night train/);
const other = await tom.open("Welcome");
await select(other, "lighthouse keeper");
await select(page, "flask", true);
await shoot(page, "together");
await page.emulateMedia({ colorScheme: "dark" });
await shoot(page, "dark");
await page.emulateMedia({ colorScheme: "light" });
await select(page, "proofreader");
await press("Comment");
await page.getByPlaceholder("Add a comment").fill("One word or two?");
await shoot(page, "draft");
await page.keyboard.press("Enter");
await page.locator(".card", { hasText: "speech bubble" }).getByLabel("Resolve").click();
await page.locator(".card", { hasText: "coffee" }).getByLabel("Resolve").click();
await other.bringToFront();
await other.locator(".card", { hasText: "One word or two?" }).click();
await other.getByPlaceholder("Reply").fill("One. Stet.");
await other.keyboard.press("Enter");
await select(other, "lighthouse keeper");
await shoot(page, "replied");
await press("Link");
await shoot(page, "link");
await page.keyboard.press("Escape");
await press("Share");
await shoot(page, "share");
const link = new URL(await page.getByRole("dialog").getByLabel("Link").inputValue());
await page.keyboard.press("Escape");
const reader = await tom.open("Welcome", new URLSearchParams(link.hash.slice(1)).get("token")!);
await shoot(reader, "read-only");

// Both suggest changes, and Marian takes them back.
for (const each of [page, other]) await each.getByRole("button", { name: "Suggest", exact: true }).click();
await select(other, "night train");
await other.keyboard.type("sleeper");
await select(other, "tunnel", true);
await other.keyboard.type(", at last,\nand then");
await select(page, "of it");
await page.keyboard.press("Backspace");
await shoot(page, "suggestion");
await press("Suggestions");
await shoot(page, "suggestions");
await page.emulateMedia({ colorScheme: "dark" });
await shoot(page, "suggestions-dark");
await page.emulateMedia({ colorScheme: "light" });
await page.getByRole("button", { name: "Reject all" }).click();
for (const each of [page, other]) await each.getByRole("button", { name: "Suggest", exact: true }).click();

// Marian moves some words that Tom is changing offline.
tom.network.online = false;
await select(other, "lighthouse");
await other.keyboard.type("bee");
await select(page, "a lighthouse keeper");
await page.keyboard.press("Control+x");
await select(page, "tunnel", true);
await page.keyboard.press("Control+v");
await page.evaluate(() => doc.saved());
tom.network.online = true;
await other.getByRole("button", { name: "See what changed" }).click();
await shoot(other, "away");
await other.getByRole("button", { name: "Dismiss all" }).click();
await press("Close");
await press("Find");
await page.getByPlaceholder("Find").fill("the");
await shoot(page, "find");
await press("Close find");
await press("Outline");
await shoot(page, "outline");
await press("Close");

// Tom goes away, while drafts are written and thrown out.
tom.network.online = false;
await select(other, "tunnel", true);
await other.keyboard.type(" under the Alps");
await shoot(other, "offline");
await other.goto(tom.link("The Lighthouse Keeper"));
await shoot(other, "missing");
await other.goto(tom.link("Welcome"));
const go = new GoLaptop(server, "Welcome");
await go.saved();
for (let i = 0; i < 12; i++) {
  const draft = `${Array.from({ length: 150 }, () => Math.random().toString(36).slice(2, 8)).join(" ")}\n`;
  await go.edit([{ insert: draft }]);
  await go.edit([{ delete: draft.length }]);
  await go.saved();
  await server.cut("Welcome");
  await sleep(1000);
}
await select(page, "a flask of tea gone lukewarm, and ");
await page.keyboard.press("Backspace");
await press("Storage");
await shoot(page, "storage");
await press("Versions");
await page.getByLabel("Name for the present text").fill("Sent to Tom");
await page.keyboard.press("Enter");
await shows(page, ".versions", /Sent to Tom/);
await select(page, "compartment");
await page.keyboard.type("whole carriage");
await select(page, "proofreader");
await page.keyboard.press("Control+b");
await select(page, ", and enjoying it");
await page.keyboard.press("Backspace");
await shoot(page, "versions");
await page.getByRole("button", { name: /Sent to Tom/ }).click();
await shoot(page, "comparison");
await press("Comments");
await shoot(page, "comments");

const { id } = (await other.evaluate(() => doc.storage())).pins.find((pin) => pin.mine)!;
await server.api("DELETE", "Welcome", `/laptops/${id}`);
await server.cut("Welcome");
tom.network.online = true;
await shows(other, ".notice", /look over/);
await shoot(other, "fallback");
await server.api("DELETE", "Welcome", "");
await shows(page, ".notice", /not syncing/);
await page.getByLabel("Close").click();
await shoot(page, "deleted");
await select(page, "tunnel", true);
await page.keyboard.type("!");
await page.goto(marian.link("Notebook"));
await shoot(page, "unsent");
process.exit();
