// Several tabs of one laptop, in real Chromium.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { eventually, sleep } from "./harness.js";
import { acknowledged, agree, select, textOf } from "./page.js";
import { type Fault, startSite } from "./site.js";
import { ann, begin, go, server, typeAfter } from "./stage.js";

test("tabs share one laptop offline, and nothing is lost or doubled when the leading tab closes", async () => {
  const [first] = await begin("tabs", "left\nright\n", ann);
  ann.network.online = false;
  const [second, third] = [await ann.open("tabs"), await ann.open("tabs")];
  await typeAfter(first, "left", " one");
  await acknowledged(first);
  const [long, other] = [" typed without a pause while the engine moves", " and so was this, in another tab"];
  await Promise.all([select(second, "right", true), select(third, "left one", true)]);
  await Promise.all([
    second.keyboard.type(long, { delay: 15 }),
    third.keyboard.type(other, { delay: 20 }),
    sleep(250).then(() => first.close()),
  ]);
  for (const page of [second, third])
    await eventually(async () => assert.equal(await textOf(page), `left one${other}\nright${long}\n`));
  ann.network.online = true;
  await agree(go, second, third);
  assert.equal((await second.evaluate(() => doc.storage())).pins.filter((pin) => pin.name === "Ann").length, 1);
});

test("a new engine takes over other tabs' edits exactly, whether or not the old one had stored them", async () => {
  const [first] = await begin("handover", "the colour of it\n", ann);
  const [second, third] = [await ann.open("handover"), await ann.open("handover")];
  await third.evaluate(() => doc.insert(0, "O "));
  await agree(go, second, third);
  // The engine stores and sends these two, but its answers are lost.
  const [worker] = first.workers();
  await worker.evaluate(() => void (BroadcastChannel.prototype.postMessage = () => {}));
  await second.evaluate(() => void doc.edit([{ retain: 6 }, { insert: "C" }, { delete: 1 }]));
  await third.evaluate(() => void doc.insert(12, "ing"));
  await eventually(async () => assert.deepEqual((await go.read()).Delta, [{ insert: "O the Colouring of it\n" }]));
  // These it never gets.
  await Promise.all(
    [second, third].map((page) =>
      page.evaluate(() => {
        const { postMessage } = BroadcastChannel.prototype;
        BroadcastChannel.prototype.postMessage = () => {};
        void (doc.text().includes("C") ? doc.delete(10, 1) : doc.insert(6, "dis"));
        BroadcastChannel.prototype.postMessage = postMessage;
      }),
    ),
  );
  await first.close();
  const { Delta } = await agree(go, second, third);
  assert.match(Delta.map((op) => op.insert).join(""), /^O the (Cdis|disC)oloring of it\n$/);
});

test("an engine that has heard nothing of its successor stores nothing", async () => {
  const [first] = await begin("stale", "It rained.\n", ann);
  ann.network.online = false;
  await first.evaluate(() => doc.insert(3, "never "));
  const [worker] = first.workers();
  for (const each of [first, worker] as Pick<Page, "evaluate">[])
    await each.evaluate(`{
      const { get } = Object.getOwnPropertyDescriptor(MessageEvent.prototype, "data");
      Object.defineProperty(MessageEvent.prototype, "data", { get() { return globalThis.hears || !(this.target instanceof BroadcastChannel) ? get.call(this) : {}; } });
    }`);
  await first.evaluate(() => document.dispatchEvent(new Event("freeze"))); // it gives up its turn, but runs on
  const second = await ann.open("stale");
  await second.evaluate(() => doc.insert(9, "really "));
  await second.close();
  await worker.evaluate("globalThis.hears = true");
  await first.evaluate(`globalThis.hears = true; void doc.insert(3, "almost ")`);
  await first.evaluate(() => document.dispatchEvent(new Event("resume")));
  ann.network.online = true;
  assert.deepEqual((await agree(go, first)).Delta, [{ insert: "It almost never really rained.\n" }]);
  assert.deepEqual(await first.evaluate(() => doc.copies()), []);
});

test("an engine begins no transaction between a freeze and the waking", async () => {
  const [page] = await begin("warned", "text\n", ann);
  const [worker] = page.workers();
  await worker.evaluate(
    `addEventListener("message", ({ data }) => (globalThis.isFrozen = data.isFrozen ?? globalThis.isFrozen))`,
  );
  await page.evaluate(() => document.dispatchEvent(new Event("freeze")));
  await eventually(async () => assert.ok(await worker.evaluate("globalThis.isFrozen")));
  await worker.evaluate(`{
    const { transaction } = IDBDatabase.prototype;
    globalThis.begun = 0;
    IDBDatabase.prototype.transaction = function (...args) { return begun++, transaction.apply(this, args); };
  }`);
  await page.evaluate(() => void doc.insert(0, "more "));
  await eventually(async () => assert.ok(await page.evaluate(() => doc.status.unwritten)));
  assert.equal(await worker.evaluate("begun"), 0);
  await page.evaluate(() => document.dispatchEvent(new Event("resume")));
  assert.deepEqual((await agree(go, page)).Delta, [{ insert: "more text\n" }]);
});

test("saved() waits for the passage at the caret, if an update has left that out", async () => {
  const [first] = await begin("spared", "One. Two. Three.\n", ann);
  const second = await ann.open("spared");
  await agree(go, first, second);
  // Its Backspace crosses the update that deletes the word. It takes no other update until that key is saved.
  await second.evaluate(`{
    const stop = doc.deferWhile(() => (stop(), void doc.delete(8, 1), true));
    globalThis.ready = doc.ready.bind(doc);
    doc.ready = () => {};
  }`);
  await first.evaluate(() => doc.edit([{ insert: "Zero. " }, { retain: 4 }, { delete: 4 }]));
  await eventually(async () => assert.equal(await textOf(first), "Zero. One. Three.\n"));
  await first.evaluate(() => doc.saved());
  assert.equal(await second.evaluate("(ready(), doc.saved().then(() => doc.text()))"), "Zero. One. Three.\n");
});

/** Keeps the kinds of notice that a page gets, in `heard`. */
const listen = (page: Page) =>
  page.evaluate(`{ const all = (globalThis.heard = []); doc.on("notice", ({ kind }) => all.push(kind)); }`);

for (const [what, changes, pause] of [
  ["for 1,100 changes", 1100, 0],
  ["for 12 s", 1, 12_000],
] as const)
  test(`a tab that is frozen ${what} while the engine changes goes on exactly`, async () => {
    const name = `frozen ${what}`;
    const [first] = await begin(name, "the colour of it\n", ann);
    const [second, frozen] = [await ann.open(name), await ann.open(name)];
    await listen(frozen);
    // It makes one edit that is stored but not answered, and one that is never sent.
    await first.workers()[0].evaluate(() => void (BroadcastChannel.prototype.postMessage = () => {}));
    await frozen.evaluate(() => {
      void doc.insert(10, "ing book");
      const { postMessage } = BroadcastChannel.prototype;
      BroadcastChannel.prototype.postMessage = () => {};
      void doc.insert(4, "dis");
      BroadcastChannel.prototype.postMessage = postMessage;
    });
    await eventually(async () => assert.deepEqual((await go.read()).Delta, [{ insert: "the colouring book of it\n" }]));
    const [dialog] = await Promise.all([frozen.waitForEvent("dialog"), frozen.evaluate("void setTimeout(alert)")]);
    await go.edit([{ retain: 13 }, { delete: 5 }]);
    await first.evaluate((n) => {
      for (let i = 0; i < n; i++) void doc.insert(doc.length - 1, "!");
    }, changes);
    const end = `colouring of it${"!".repeat(changes)}\n`;
    await eventually(async () => assert.deepEqual((await go.read()).Delta, [{ insert: `the ${end}` }]));
    await first.close();
    await second.evaluate(() => doc.insert(0, "O "));
    await sleep(pause);
    await second.evaluate(() => doc.insert(1, "h"));
    await dialog.dismiss();
    assert.deepEqual((await agree(go, second, frozen)).Delta, [{ insert: `Oh the dis${end}` }]);
    assert.deepEqual(await frozen.evaluate("heard"), []);
  });

test("a tab that has missed patches, as it was stopped in the debugger, edits the right text", async () => {
  const [first] = await begin("debugged", "mine\n", ann);
  const stopped = await ann.open("debugged");
  const cdp = await ann.context.newCDPSession(stopped);
  await cdp.send("Debugger.enable");
  const paused = new Promise((resolve) => cdp.once("Debugger.paused", resolve));
  const editing = stopped.evaluate("debugger; void doc.delete(1, 1)");
  await paused;
  await first.evaluate(() => doc.insert(0, "theirs "));
  await sleep(500);
  await cdp.detach();
  await editing;
  await stopped.evaluate(() => doc.insert(doc.text().indexOf("ne"), "a"));
  assert.deepEqual((await agree(go, first, stopped)).Delta, [{ insert: "theirs mane\n" }]);
});

test("a new tab is shown nothing until the next engine could go on with it", async () => {
  const [first] = await begin("stalled", "text\n", ann);
  await first.workers()[0].evaluate(`{
    const { put } = IDBObjectStore.prototype;
    IDBTransaction.prototype.commit = () => {};
    IDBObjectStore.prototype.put = function (...args) {
      const stall = () => (this.count().onsuccess = stall);
      stall();
      return put.apply(this, args);
    };
  }`);
  const late = await ann.newPage();
  await late.goto(ann.link("stalled"));
  await assert.rejects(late.waitForSelector(".ProseMirror", { timeout: 3000 }));
  await first.close();
  await late.waitForSelector(".ProseMirror");
  await agree(go, late);
});

for (const changed of [false, true])
  test(`a tab opened on a failing disk keeps its edits, ${changed ? "and says if it took the fallback" : "exactly"}`, async () => {
    const name = `failing ${changed}`;
    const [first] = await begin(name, "the colour of the sea\n", ann);
    await first.workers()[0].evaluate(() => {
      IDBObjectStore.prototype.put = IDBObjectStore.prototype.add = () => {
        throw new DOMException("no room", "QuotaExceededError");
      };
    });
    if (changed) await first.evaluate(() => void doc.insert(10, "ing")); // which dies unacknowledged
    const late = await ann.open(name);
    await listen(late);
    await late.evaluate(() => void [doc.insert(4, "dis"), doc.delete(doc.length - 8, 4)]);
    await first.close();
    const both = [
      { insert: "the colour of the sea" },
      { insert: "\nthe discolouring of sea", attributes: { recovered: true } },
      { insert: "\n" },
    ];
    assert.deepEqual((await agree(go, late)).Delta, changed ? both : [{ insert: "the discolour of sea\n" }]);
    assert.equal(await late.evaluate(`heard.includes("fallback")`), changed);
    const copies = await late.evaluate(async () => (await doc.copies()).map(({ delta }) => delta));
    assert.deepEqual(copies, changed ? [[{ insert: "the discolouring of sea\n" }]] : []);
  });

test("a tab that is slow to get its lock is not taken for one that has gone", async () => {
  await begin("slow", "text\n");
  const page = await ann.newPage();
  await page.addInitScript(`{
    const request = navigator.locks.request.bind(navigator.locks);
    navigator.locks.request = (...args) => new Promise((r) => setTimeout(r, 1500)).then(() => request(...args));
  }`);
  await page.goto(ann.link("slow"));
  await page.waitForSelector(".ProseMirror");
  await sleep(700);
  await typeAfter(page, "text", " kept");
  assert.deepEqual((await agree(go, page)).Delta, [{ insert: "text kept\n" }]);
});

test("an image that one tab has removed is not listed again, without its bytes, by a tab that has not heard", async () => {
  const [page] = await begin("rows", "text\n", ann);
  /** Counts the rows of the two tables of images. It can first empty them, as another tab's discard does. */
  const rows = (clear: boolean) =>
    page.evaluate(`(async () => {
      const resultOf = (request) => new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
      const { name } = (await indexedDB.databases()).find(({ name }) => name.startsWith("images of"));
      const db = await resultOf(indexedDB.open(name));
      const tx = db.transaction(["held", "bytes"], "readwrite");
      const tables = [tx.objectStore("held"), tx.objectStore("bytes")];
      if (${clear}) for (const table of tables) table.clear();
      return Promise.all(tables.map((table) => resultOf(table.count()))).finally(() => db.close());
    })()`);
  ann.network.online = false;
  await page.evaluate(() => doc.addImage(new Blob(["GIF89a removed"])));
  await rows(true);
  ann.network.online = true;
  await page.evaluate(() => doc.saved());
  assert.deepEqual(await rows(false), [0, 0]);
});

test("keepOffline() holds though the client is closed as soon as it resolves", async () => {
  await begin("packed", "text\n");
  const page = await ann.newPage();
  await page.goto(await startSite());
  const options = JSON.stringify({ url: ann.network.url, token: ann.token, pinExpiryDays: 1 });
  const open = () =>
    page.evaluate(`(async () => {
      globalThis.stet = (await import("/browser.js")).connect(${options});
      globalThis.book = await stet.open("packed");
      await book.saved();
    })()`);
  await open();
  assert.equal(await page.evaluate("book.status.pinExpires"), true);
  ann.network.online = false;
  await eventually(async () => assert.equal(await page.evaluate("book.status.connected"), false));
  await page.evaluate("book.keepOffline().then(() => stet.close())");
  ann.network.online = true;
  await open();
  await eventually(async () => assert.equal(await page.evaluate("book.status.pinExpires"), false));
  await page.close();
});

/** Opens a manuscript in two tabs. The second's downloads of the engine meet a fault until `mend` is called. */
async function openBesideAFault(name: string, fault: Fault) {
  await begin(name, "text\n");
  let [isFlaky, broken] = [false, 0];
  const site = await startSite((url) => (isFlaky && url.endsWith(".wasm") && ++broken > 0 ? fault : undefined));
  const options = JSON.stringify({ url: ann.network.url, token: ann.token });
  const open = async () => {
    const page = await ann.newPage();
    await page.goto(site);
    await page.evaluate(`(async () => {
      globalThis.book = await (await import("/browser.js")).connect(${options}).open("${name}");
    })()`);
    return page;
  };
  const first = await open();
  isFlaky = true;
  const second = await open();
  await eventually(() => assert.ok(broken > 0, "no download has broken"));
  return { first, second, open, mend: () => (isFlaky = false) };
}

async function takesOverAfter(name: string, fault: Fault) {
  const { first, second, mend } = await openBesideAFault(name, fault);
  await first.close();
  await second.evaluate(`void book.insert(0, "more ")`);
  mend();
  await second.evaluate("book.saved()");
  await eventually(async () => assert.match(await server.api("GET", name, "/content"), /more text/));
}

test("a tab whose download of the engine broke takes over once it has that", () =>
  takesOverAfter("broken", (response) => response.destroy()));

test("a tab whose download of the engine was put off takes over once it has that", () =>
  takesOverAfter("put-off", (response) => response.writeHead(429).end()));

test("a tab that got a page in place of the engine takes over once it has that", () =>
  takesOverAfter("portal", (response) => response.writeHead(200, { "Content-Type": "text/html" }).end("<p>Log in")));

const stall: Fault = (response) =>
  response.writeHead(200, { "Content-Type": "application/wasm", "Cache-Control": "no-store" }).write("\0asm");

test("a tab whose download of the engine stalls lets another take over", async () => {
  const { first, second, open, mend } = await openBesideAFault("stalled", stall);
  mend();
  const third = await open();
  await first.close();
  await third.evaluate(`void book.insert(0, "more ")`);
  await eventually(async () => assert.match(await server.api("GET", "stalled", "/content"), /more text/));
  await second.close();
});

test("the first tab does not hold up the others while its download of the engine stalls", async (t) => {
  await begin("held-up", "text\n");
  let downloads = 0;
  const site = await startSite((url) => (url.endsWith(".wasm") && ++downloads === 1 ? stall : undefined));
  const options = JSON.stringify({ url: ann.network.url, token: ann.token });
  const startOpening = async () => {
    const page = await ann.newPage();
    t.after(() => page.close());
    await page.goto(site);
    await page.evaluate(`void import("/browser.js").then(async ({ connect }) => {
      globalThis.book = await connect(${options}).open("held-up");
    })`);
    return page;
  };
  const first = await startOpening();
  await eventually(() => assert.ok(downloads > 0));
  const second = await startOpening();
  for (const page of [second, first])
    await page.waitForFunction("globalThis.book", null, { timeout: 5000, polling: 100 });
});

test("two tabs that start together without the engine both say so", async (t) => {
  await begin("together", "text\n");
  let refuse = () => {};
  const refused = new Promise<void>((resolve) => (refuse = resolve));
  const headers = { "Cache-Control": "no-store" };
  const site = await startSite((url) =>
    url.endsWith(".wasm") ? (response) => void refused.then(() => response.writeHead(429, headers).end()) : undefined,
  );
  const options = JSON.stringify({ url: ann.network.url, token: ann.token });
  const pages = [await ann.newPage(), await ann.newPage()];
  t.after(() => Promise.all(pages.map((page) => page.close())));
  for (const page of pages) {
    await page.goto(site);
    await page.evaluate(`import("/browser.js").then(({ connect }) => {
      connect(${options}).open("together").catch((error) => (globalThis.failure = error.message));
    })`);
  }
  await eventually(() => assert.ok(pages.every((page) => page.workers().length === 1)));
  refuse();
  await Promise.all(
    pages.map((page) => page.waitForFunction("globalThis.failure", null, { timeout: 5000, polling: 100 })),
  );
});

test("a tab that is alone says so if its download of the engine stalls", async () => {
  await begin("alone", "text\n");
  const page = await ann.newPage();
  await page.goto(await startSite((url) => (url.endsWith(".wasm") ? stall : undefined)));
  const options = JSON.stringify({ url: ann.network.url, token: ann.token });
  const opening = `import("/browser.js").then(({ connect }) => connect(${options}).open("alone"))`;
  await assert.rejects(page.evaluate(opening), /the download of the engine from \S+ has stalled/);
});
