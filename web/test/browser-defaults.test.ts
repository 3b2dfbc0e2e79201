// What the package does about a browser's ways, unasked.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { eventually, Laptop, Server } from "./harness.js";
import { knownBug } from "./known-bug.js";
import { shows } from "./page.js";
import { startSite } from "./site.js";

const site = await startSite();
let server: Server, ann: Laptop;
before(async () => {
  server = await new Server().start();
  ann = await Laptop.start(server, server.token("Ann"));
});
after(() => Promise.all([ann.kill(), server.kill()]));

test("a browser is asked to keep unsent edits, and the application is warned if it will not", async () => {
  ann.network.online = false;
  const page = await ann.newPage();
  await page.goto(site);
  const options = JSON.stringify({ url: ann.network.url, token: ann.token });
  await page.evaluate(`(async () => {
    globalThis.asked = 0;
    const persist = navigator.storage.persist.bind(navigator.storage);
    navigator.storage.persist = () => (asked++, persist());
    globalThis.stet = (await import("/browser.js")).connect(${options});
    globalThis.book = await stet.open("kept");
  })()`);
  assert.deepEqual(await page.evaluate("[asked, stet.evictable]"), [0, false]);
  const warning = page.waitForEvent("console", (message) => /not promised to keep/.test(message.text()));
  await Promise.all([page.evaluate(`book.insert(0, "Unsent.")`), warning]);
  assert.deepEqual(await page.evaluate("[asked, stet.evictable]"), [1, true]);
  ann.network.online = true;
  await eventually(async () => assert.equal(await page.evaluate("stet.evictable"), false));
  await page.close();
});

test("the editor's list is whole again once the connection returns", async () => {
  await server.api("PUT", "never-opened", "/content?format=markdown", "Words.");
  const page = await ann.open("kept");
  await eventually(async () => {
    await page.evaluate(() => dispatchEvent(new Event("focus")));
    assert.match((await page.textContent("body"))!, /never-opened/);
  });
  ann.network.online = false;
  await page.reload();
  await shows(page, ".status", /Offline/);
  assert.doesNotMatch((await page.textContent("body"))!, /never-opened/);
  ann.network.online = true;
  await shows(page, "body", /never-opened/);
});

knownBug("X1", "the edit is gone", "an unsent edit outlasts the clearing of sites that have no promise", async () => {
  ann.network.online = false;
  const page = await ann.newPage();
  const options = JSON.stringify({ url: ann.network.url, token: ann.token });
  const opened = `import("/browser.js").then(({ connect }) => connect(${options}).open("cleared"))`;
  const { origin } = new URL(await startSite());
  await page.goto(origin);
  await page.evaluate(`${opened}.then((book) => book.insert(0, "Unsent."))`);
  await page.reload();
  assert.equal(await page.evaluate(`${opened}.then((book) => book.text())`), "Unsent.");
  await page.reload();
  if (!(await page.evaluate("navigator.storage.persisted()"))) {
    const browser = await ann.context.newCDPSession(page);
    await browser.send("Storage.clearDataForOrigin", { origin, storageTypes: "all" });
  }
  assert.equal(await page.evaluate(`${opened}.then((book) => book.text())`), "Unsent.", "the edit is gone");
});
