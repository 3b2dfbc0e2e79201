// The list of manuscripts.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { eventually, Laptop } from "./harness.js";
import { select, shows } from "./page.js";
import { ann, begin, ben, server } from "./stage.js";

const press = (page: Page, name: string) => page.getByRole("button", { name, exact: true }).press("Enter");

test("a manuscript is deleted from the list, and another laptop sets its copy apart", async () => {
  const [a, b] = await begin("doomed", "Words.", ann, ben);
  await press(a, "Delete this manuscript");
  await press(a, "Delete for good");
  await shows(a, ".blank h1", /Choose a manuscript/);
  await eventually(async () => assert.doesNotMatch((await a.locator(".sidebar").textContent())!, /doomed/));
  await assert.rejects(server.api("GET", "doomed", ""), /404/);

  await b.reload();
  await b.getByText("Deleted, but on this laptop").click();
  assert.doesNotMatch(await b.locator(".sidebar > ul").first().innerText(), /doomed/);
  await shows(b, ".ProseMirror", /Words/);
  await press(b, "Remove this copy");
  await press(b, "Remove for good");
  await eventually(async () => assert.doesNotMatch((await b.locator(".sidebar").textContent())!, /doomed/));
});

test("a writer sets a title, and both laptops show it as plain text", async () => {
  const [a, b] = await begin("titled", "Words.", ann, ben);
  await press(a, "Set the title");
  await a.locator("dialog input").fill("é".repeat(300));
  await a.keyboard.press("Enter");
  await shows(a, "dialog .problem", /512 bytes/);
  await a.locator("dialog input").fill("<i>Emma</i>");
  await a.keyboard.press("Enter");
  for (const page of [a, b]) {
    await shows(page, ".title h1", /^<i>Emma<\/i>$/);
    await shows(page, ".sidebar [aria-current=true]", /<i>Emma<\/i>/);
  }
  await server.api("POST", "titled", "/copy", JSON.stringify({ to: "unopened" }));
  await eventually(async () => {
    await b.evaluate(() => dispatchEvent(new Event("focus")));
    assert.deepEqual(await b.locator(".sidebar [title=unopened]").allTextContents(), ["<i>Emma</i>"]);
  });
});

test("a name that the service would refuse is explained in the dialog", async () => {
  const [a] = await begin("naming", "Words.", ann);
  await press(a, "New manuscript");
  for (const [name, problem] of [
    [" ", /Give it a name\./],
    ["é".repeat(96), /too long/],
    ["a\tb", /control characters/],
    ["a/comments", /does not end/],
  ] as const) {
    await a.locator("dialog input").fill(name);
    await a.keyboard.press("Enter");
    await shows(a, "dialog .problem", problem);
  }
});

test("a browser that holds 32 links opens another in the same tab", async (t) => {
  await begin("book0", "First.");
  await server.api("PUT", "book32", "/content?format=markdown", "Last.");
  const tokens = Array.from({ length: 33 }, (_, i) => server.token("many", "write", `book${i}`, `book${i}/comments`));
  const laptop = await Laptop.start(server, tokens[0]);
  t.after(laptop.kill);
  const page = await laptop.open("book0");
  await page.evaluate((tokens) => localStorage.setItem("stet.tokens", JSON.stringify(tokens)), tokens.slice(0, 32));
  await page.reload();
  await shows(page, ".ProseMirror", /First/);
  // The answers about the tokens may come before the page has been drawn again. Here one is sure to.
  await page.evaluate(() =>
    addEventListener("hashchange", () => dispatchEvent(new StorageEvent("storage", { key: "stet.tokens" }))),
  );
  await page.evaluate((link) => (location.href = link), laptop.link("book32", tokens[32]));
  await select(page, "Last.", true);
  await page.keyboard.type(" Typed.");
  await eventually(async () => assert.match(await server.api("GET", "book32", "/content"), /Last\. Typed\./), 20_000);
  assert.deepEqual(laptop.errors, []);
});

test("a manuscript goes to the trash and comes back, with what another laptop has typed meanwhile", async () => {
  const [a, b] = await begin("binned", "Words.", ann, ben);
  await a.locator(".sidebar li", { hasText: "binned" }).getByLabel("Delete this manuscript").press("Enter");
  await press(a, "Move to the trash");
  await shows(a, ".blank h1", /Choose a manuscript/);
  await shows(b, ".notices", /in the trash/);
  await select(b, "Words.", true);
  await b.keyboard.type(" More.");
  await b.waitForFunction(() => doc.text().includes("More.") && doc.status.state !== "writing");
  await assert.rejects(server.api("GET", "binned", ""), /in_trash/);

  // The service's list may be some seconds late, and the editor asks again when it gets the focus.
  const isListed = (expected: boolean) =>
    eventually(async () => {
      await a.evaluate(() => dispatchEvent(new Event("focus")));
      await eventually(async () => {
        assert.equal(/binned/.test(await a.locator(".sidebar > ul").first().innerText()), expected);
        assert.equal(await a.locator(".trash summary").count(), expected ? 0 : 1);
      }, 5000);
    });
  await isListed(false);
  await a.locator(".trash summary").click();
  await press(a, "Bring it back");
  await isListed(true);
  await b.reload(); // or it would ask again only within half a minute
  await eventually(async () => assert.match(await server.api("GET", "binned", "/content"), /Words\. More\./));
});

test("a writer who is no admin is told that a manuscript is in the trash, and cannot start another under its name", async (t) => {
  await begin("shelved", "Words.");
  await server.api("PUT", "unseen", "/content?format=markdown", "Other words.");
  const laptop = await Laptop.start(server, server.token("Dan", "write"));
  t.after(laptop.kill);
  const page = await laptop.open("shelved");
  await shows(page, ".ProseMirror", /Words/);
  for (const name of ["shelved", "unseen"]) await server.api("POST", name, "/trash");
  await shows(page, ".notices", /in the trash/);
  await select(page, "Words.", true);
  await page.keyboard.type("!");
  await eventually(async () => {
    await page.evaluate(() => dispatchEvent(new Event("focus")));
    await page.getByText("In the trash, but on this laptop").click({ timeout: 5000 });
  });
  await press(page, "Remove this copy");
  await shows(page, "dialog", /in the server’s trash.*1 edit that the server lacks/);
  await page.keyboard.press("Escape");

  await press(page, "New manuscript");
  await page.locator("dialog input").fill("unseen");
  await page.keyboard.press("Enter");
  await shows(page, "dialog .problem", /The trash has a manuscript of that name/);
  await page.keyboard.press("Escape");

  for (const name of ["shelved", "unseen"]) await server.api("POST", name, "/untrash");
  await shows(page, ".sidebar > ul", /shelved/);
  assert.deepEqual(laptop.errors, []);
});

test("a list of the trash that is out of date erases no manuscript that is in use again", async () => {
  const [a] = await begin("stays", "Words.", ann);
  await server.api("PUT", "revived", "/content?format=markdown", "In use.");
  await server.api("POST", "revived", "/trash");
  await eventually(async () => {
    await a.evaluate(() => dispatchEvent(new Event("focus")));
    await a.locator(".trash li", { hasText: "revived" }).waitFor({ state: "attached", timeout: 5000 });
  });
  await a.locator(".trash summary").click();
  await a.locator(".trash li", { hasText: "revived" }).getByLabel("Delete it for good").press("Enter");
  await shows(a, "dialog", /will be erased/);
  await server.api("POST", "revived", "/untrash");
  await press(a, "Delete for good");
  await shows(a, ".sidebar .problem", /not in the trash/);
  assert.match(await server.api("GET", "revived", "/content"), /In use\./);
});
