// A browser that clears a site's storage, or will not promise not to.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { eventually } from "./harness.js";
import { acknowledged, agree, shows, textOf } from "./page.js";
import { ann, begin, go, typeAfter } from "./stage.js";

async function typeOffline(page: Page) {
  ann.network.online = false;
  await shows(page, ".status", /Offline/);
  await typeAfter(page, "One.", " Unsent.");
  await acknowledged(page);
  await shows(page, ".status", /waiting/);
}

/**
 * How many writes of a manuscript Ann's database has. It fails if that is not there, and does not make it. It cannot ask
 * `indexedDB.databases()` first, which Chromium 156 may never answer while a cleared database is being made again.
 */
const storedWrites = (page: Page, name: string) =>
  page.evaluate(
    async ([database, name]) => {
      const resultOf = <T>(request: IDBRequest<T>) =>
        new Promise<T>((resolve, reject) => {
          request.onsuccess = () => resolve(request.result);
          request.onerror = () => reject(request.error);
        });
      const opening = indexedDB.open(database);
      opening.onupgradeneeded = () => opening.transaction!.abort();
      const db = await resultOf(opening);
      const writes = db.transaction("writes").objectStore("writes");
      return resultOf(writes.count(IDBKeyRange.bound([name, 0], [name, Infinity]))).finally(() => db.close());
    },
    [`stet:${new URL(ann.network.url).host}:Ann`, name],
  );

async function clearData(page: Page) {
  const tools = await ann.context.newCDPSession(page);
  await tools.send("Storage.clearDataForOrigin", { origin: ann.network.url, storageTypes: "indexeddb" });
}

/** Closes a page, and checks that the next one sends what `typeOffline` typed. */
async function isKept(page: Page, name: string) {
  await page.close();
  ann.network.online = true;
  const again = await ann.open(name);
  await agree(go, again);
  assert.equal(await textOf(again), "One. Unsent.\n");
}

test("unsent edits are stored again when the site's data is cleared under an idle page", async () => {
  const [page] = await begin("cleared", "One.\n", ann);
  await typeOffline(page);
  await clearData(page);
  await eventually(async () => assert.ok((await storedWrites(page, "cleared")) > 0));
  await isKept(page, "cleared");
});

// Clearing a site's data aborts whatever transaction is running. Here that is always one that follows a reopening.
for (const [when, type, method] of [
  ["is made again", "IDBDatabase", "createObjectStore"],
  ["is read again", "IDBObjectStore", "openKeyCursor"],
] as const)
  test(`unsent edits are stored again after an abort while a cleared database ${when}`, async () => {
    const [page] = await begin(method, "One.\n", ann);
    await typeOffline(page);
    const [worker] = page.workers();
    await worker.evaluate(
      ([type, method]) => {
        const { prototype } = globalThis[type];
        const real = Reflect.get(prototype, method);
        Reflect.set(prototype, method, function (this: unknown, ...args: unknown[]) {
          Reflect.set(prototype, method, real);
          const made: IDBObjectStore | IDBRequest = Reflect.apply(real, this, args);
          queueMicrotask(() => made.transaction!.abort());
          Reflect.set(globalThis, "hasAborted", true);
          return made;
        });
      },
      [type, method] as const,
    );
    await clearData(page);
    await eventually(async () => {
      assert.equal(await page.evaluate(() => doc.status.error), undefined);
      assert.ok(await worker.evaluate(() => "hasAborted" in globalThis));
      assert.ok((await storedWrites(page, method)) > 0);
    });
    await isKept(page, method);
  });

test("a writer with edits that cannot be sent is told that the browser may clear them", async () => {
  const [page] = await begin("evictable", "One.\n", ann);
  assert.equal(await page.evaluate(() => navigator.storage.persisted()), false);
  assert.equal(await page.locator(".eviction").count(), 0);
  await typeOffline(page);
  await shows(page, ".eviction", /has not promised to keep your unsent edits/);
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.getByText("Download a copy").last().click(),
  ]);
  assert.match(download.suggestedFilename(), /evictable/);
  ann.network.online = true;
  await agree(go, page);
  await shows(page, ".eviction", /^$/);
});

test("nobody is warned by a browser that has promised", async () => {
  const [page] = await begin("persistent", "One.\n", ann);
  const tools = await ann.context.newCDPSession(page);
  await tools.send("Browser.grantPermissions", { origin: ann.network.url, permissions: ["durableStorage"] });
  assert.equal(await page.evaluate(() => navigator.storage.persist()), true);
  await typeOffline(page);
  await shows(page, ".status", /edits waiting/);
  await page.evaluate(() => navigator.storage.persisted().then(() => new Promise(requestAnimationFrame)));
  assert.equal(await page.locator(".eviction").count(), 0);
});

test("closing waits until the edits that a cleared database had are stored again", async () => {
  const [page] = await begin("closing", "One.\n", ann);
  await typeOffline(page);
  const closing = await page.evaluateHandle(() => ({
    done: new Promise((done, fail) =>
      doc.on("status", ({ state, error }) => (error ? fail(new Error(error)) : state === "writing" && done(0))),
    ).then(() => doc.close()),
  }));
  await clearData(page);
  await closing.evaluate(({ done }) => done);
  await isKept(page, "closing");
});
