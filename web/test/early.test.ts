// A long manuscript opens from its kept reading, and takes keys before the engine has loaded.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { textOf } from "../src/delta.js";
import { eventually } from "./harness.js";
import { storedSessions } from "./page.js";
import { ann, begin, go } from "./stage.js";

const name = "ferry";
const rest = `\n${"Let it stand. ".repeat(20)}`.repeat(200);

/** Kills the browser, and opens a book with a worker that waits for `startEngine`. With `isDeaf`, the page also waits for `hear`. */
async function reopen(book = name, isDeaf = false): Promise<Page> {
  await ann.kill();
  const page = await (await ann.boot()).newPage();
  await page.addInitScript(`{
    const { postMessage } = Worker.prototype;
    Worker.prototype.postMessage = function (setup) { Worker.prototype.postMessage = postMessage; globalThis.startEngine = () => postMessage.call(this, setup); };
    let isDeaf = ${isDeaf};
    globalThis.hear = () => (isDeaf = false);
    globalThis.BroadcastChannel = class extends BroadcastChannel {
      constructor(name) {
        super(name);
        this.addEventListener("message", (event) => isDeaf && event.stopImmediatePropagation());
      }
    };
  }`);
  await page.goto(ann.link(book));
  await page.waitForSelector(".ProseMirror");
  assert.equal(await page.evaluate(() => doc.status.opening), true);
  await page.evaluate(() => void editor.chain().setTextSelection(1).run());
  await page.evaluate(() => editor.view.focus());
  return page;
}

const firstLine = (page: Page) => page.evaluate(() => editor.state.doc.firstChild!.textContent);

const database = () => `stet:${new URL(ann.network.url).host}:Ann`;
const readingsIn = async (page: Page) => (await storedSessions(page, database())).match(/"Reading":/g)?.length ?? 0;

/** Makes a long book, and waits until that and its comments could both be opened early. */
async function beginLong(book: string): Promise<Page> {
  const [page] = await begin(book, "\n", ann);
  const others = await readingsIn(page);
  await page.evaluate((rest) => doc.insert(1, `The ferry left.${rest}`).then(() => doc.saved()), rest);
  await page.reload();
  await page.waitForSelector(".ProseMirror");
  await eventually(async () => assert.equal(await readingsIn(page), others + 2));
  return page;
}

test("keys and an undo before the engine are merged exactly, and acknowledged only from the disk", async () => {
  const first = await beginLong(name);
  ann.network.online = false;
  await first.evaluate(() => doc.edit([{ retain: 15 }, { insert: " at noon", attributes: { bold: true } }]));
  const acknowledged = await first.evaluate(() => doc.delta());
  await go.read();
  await go.edit([{ retain: 5 }, { insert: "last " }]);
  await go.saved();

  // Keys that no engine has had are lost with the browser, and nothing else is.
  let page = await reopen();
  assert.deepEqual(await page.evaluate(() => doc.delta()), acknowledged);
  await page.keyboard.type("Lost. ");
  await eventually(async () => assert.equal(await firstLine(page), "Lost. The ferry left at noon."));

  page = await reopen();
  assert.deepEqual(await page.evaluate(() => doc.delta()), acknowledged);
  await page.keyboard.type("So: ");
  await eventually(async () => assert.equal(await firstLine(page), "So: The ferry left at noon."));
  await page.evaluate(() => void doc.insert(1, "Undone. "));
  await page.keyboard.press("Control+z");
  assert.equal(await page.evaluate(() => doc.status.state), "writing");
  ann.network.online = true;
  await page.evaluate("startEngine()");
  await page.evaluate(() => doc.saved());
  const merged = "So: The last ferry left at noon.";
  await eventually(async () => assert.equal(await firstLine(page), merged));
  const { Delta, Replay } = await go.read();
  assert.equal(textOf(Replay), `\n${merged}${rest}`);
  assert.deepEqual(await page.evaluate(() => doc.delta()), Delta);
  assert.deepEqual(await page.evaluate(async () => [doc.status.opening, await doc.copies()]), [undefined, []]);

  const last = await page.evaluate(() => doc.delete(1, 4).then(() => doc.delta()));
  page = await reopen();
  assert.deepEqual(await page.evaluate(() => doc.delta()), last);
});

test("early keys are merged exactly, though two other tabs' engines have changed the book first", async () => {
  await beginLong("barge");
  const page = await reopen("barge", true);
  await page.keyboard.type("So: ");
  await eventually(async () => assert.equal(await firstLine(page), "So: The ferry left."));
  await page.evaluate(() => void doc.edit([{ retain: 15 }, { insert: "went" }, { delete: 4 }]));
  const first = await ann.open("barge");
  await first.evaluate(() => doc.edit([{ retain: 11 }, { insert: "sailed" }, { delete: 4 }]));
  await first.close();
  const second = await ann.open("barge");
  await second.evaluate(() => doc.edit([{ retain: 5 }, { insert: "last " }]));
  await page.evaluate("hear()");
  await page.evaluate(() => doc.saved());
  await eventually(async () => {
    const { Replay } = await go.read();
    assert.match(textOf(Replay).replace(rest, ""), /^\nSo: The last ferry (wentsailed|sailedwent)\.$/);
    for (const each of [page, second]) assert.deepEqual(await each.evaluate(() => doc.delta()), Replay);
  });
  assert.deepEqual(await page.evaluate(() => doc.copies()), []);
  const locks = () => page.evaluate(async () => (await navigator.locks.query()).held!.map(({ name }) => name).join());
  await eventually(async () => assert.doesNotMatch(await locks(), /early/));
});

test("a kept reading with a damaged letter is not shown", async () => {
  const first = await beginLong("raft");
  await first.goto(`${ann.network.url}/healthz`);
  await first.evaluate(async (database) => {
    const result = <T>(request: IDBRequest<T>) =>
      new Promise<T>((resolve) => (request.onsuccess = () => resolve(request.result)));
    const [db, key] = [await result(indexedDB.open(database)), ["raft", "reading", 0]];
    const store = db.transaction("sessions", "readwrite").objectStore("sessions");
    const packed: Uint8Array = await result(store.get(key));
    packed[new TextDecoder().decode(packed).indexOf("ferry")] = "m".charCodeAt(0);
    await result(store.put(packed, key));
    await new Promise((resolve) => (store.transaction.oncomplete = resolve));
    db.close();
  }, database());
  const page = await ann.open("raft");
  await page.evaluate(() => doc.saved());
  assert.equal(await firstLine(page), "The ferry left.");
});
