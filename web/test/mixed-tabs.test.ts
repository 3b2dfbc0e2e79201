// During an upgrade, tabs of an earlier release and of this build share one laptop, and so one engine.

import assert from "node:assert/strict";
import { readdirSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import type { Page } from "playwright-core";
import { eventually, Laptop, Server } from "./harness.js";
import { startSite } from "./site.js";

const current = "";
const site = await startSite();
let server: Server, ann: Laptop;
before(async () => {
  server = await new Server().start();
  ann = await Laptop.start(server, server.token("Ann"));
});
after(() => Promise.all([ann.kill(), server.kill()]));

async function connectTab(release: string, database: string): Promise<Page> {
  const page = await ann.newPage();
  await page.goto(site);
  const options = JSON.stringify({ url: ann.network.url, token: ann.token, database });
  await page.evaluate(
    `import("${release}/browser.js").then(({ connect }) => void (globalThis.stet = connect(${options})))`,
  );
  return page;
}

const open = (page: Page, name: string) =>
  page.evaluate(`stet.open("${name}").then((book) => void (globalThis.book = book))`);

for (const release of readdirSync(join(import.meta.dirname, "../../testdata/tabs")).filter((name) =>
  /^\d/.test(name),
)) {
  const old = `/${release}`;

  test(`a new tab takes the engine from one of ${release}, with that tab's edits`, async () => {
    ann.network.online = false;
    const name = `one ${release}`;
    const first = await connectTab(old, name);
    await open(first, name);
    await first.evaluate(`book.insert(0, "old words")`);
    const second = await connectTab(current, name);
    await open(second, name);
    await second.evaluate(`book.insert(0, "new and ")`);
    await assert.rejects(first.evaluate(`book.insert(0, "lost")`), /reading only|Lock broken/);
    assert.match(String(await first.evaluate("book.status.error")), /Lock broken/);
    ann.network.online = true;
    await second.evaluate("book.saved()");
    assert.match(await server.api("GET", name, "/content"), /^new and old words/);
  });

  test(`a tab of ${release} is refused by a new tab's engine, and cannot lead after it`, async () => {
    ann.network.online = false;
    const leader = await connectTab(old, release);
    await open(leader, "two");
    await leader.evaluate(`book.insert(0, "kept")`);
    const stale = await connectTab(old, release);
    await open(stale, "two");
    const next = await connectTab(current, release);
    await eventually(async () => assert.match(String(await stale.evaluate("book.status.error")), /reload them all/));
    await assert.rejects(stale.evaluate(`book.insert(0, "lost")`), /reading only/);
    await assert.rejects(open(stale, "two"), /reload them all/);
    await next.close();
    await assert.rejects(open(stale, "two"), /less than the existing version/);
    const last = await connectTab(current, release);
    await open(last, "two");
    assert.equal(await last.evaluate("book.text()"), "kept");
  });
}

test("a new tab says so if an old one will not let go of the database", async () => {
  const old = await ann.newPage();
  await old.goto(site);
  await old.evaluate(`new Promise((opened) => {
    indexedDB.open("held", 4).onsuccess = ({ target }) => opened(void (globalThis.connection = target.result));
  })`);
  await assert.rejects(open(await connectTab(current, "held"), "three"), /earlier version.*close that one/);
  await old.close();
  await open(await connectTab(current, "held"), "three");
});
