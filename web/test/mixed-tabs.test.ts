// During an upgrade, tabs of release 1.0 and of this build share one laptop, and so one engine. They must refuse each other.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Page } from "playwright-core";
import { eventually, Laptop, Server } from "./harness.js";
import { startSite } from "./site.js";

const [old, current] = ["/1.0.0", ""];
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

test("a new tab refuses an old tab's engine, and gets that tab's edits once it has closed", async () => {
  ann.network.online = false;
  const first = await connectTab(old, "old first");
  await open(first, "one");
  await first.evaluate(`book.insert(0, "old ")`);
  const second = await connectTab(current, "old first");
  await assert.rejects(open(second, "one"), /earlier version of the application; reload/);
  await first.evaluate(`book.insert(4, "words")`);
  await first.close();
  ann.network.online = true;
  await eventually(() => open(second, "one"));
  await second.evaluate("book.saved()");
  assert.match(await server.api("GET", "one", "/content"), /old words/);
});

test("an old tab is refused by a new tab's engine, whether it opens a manuscript or has one open", async () => {
  ann.network.online = false;
  const leader = await connectTab(old, "new later");
  await open(leader, "two");
  await leader.evaluate(`book.insert(0, "kept")`);
  const next = await connectTab(current, "new later");
  const isQueued = `navigator.locks.query().then(({ pending }) => pending.some(({ name }) => name.includes("new later engine")))`;
  await eventually(async () => assert.ok(await next.evaluate(isQueued)));
  const stale = await connectTab(old, "new later");
  await open(stale, "two");
  await leader.close();
  await eventually(async () => assert.match(String(await stale.evaluate("book.status.error")), /reload them all/));
  await assert.rejects(stale.evaluate(`book.insert(0, "lost")`), /reading only/);
  await assert.rejects(open(stale, "two"), /reload them all/);
  await open(next, "two");
  assert.equal(await next.evaluate("book.text()"), "kept");
});
