// IndexedDB whose writes fail at random, in a Chromium that is killed at random.

import { test } from "node:test";
import type { Page } from "playwright-core";
import { pause, Promises, roundsPerDisk } from "./crashes.js";
import { Laptop, Network, seeded, Server, sleep } from "./harness.js";
import { seeds } from "./random.js";
import { startSite } from "./site.js";

const site = await startSite();

/** Starts a writer, and resolves once she has checked her disk. */
async function startWriter(laptop: Laptop, promises: Promises): Promise<Page> {
  const page = await laptop.newPage();
  await page.goto(site);
  const script = promises.script({
    url: laptop.network.url,
    token: "",
    database: "laptop",
  });
  await new Promise<void>((resolve, reject) => {
    page.on("console", (message) => {
      try {
        if (message.text().startsWith('["') && promises.hear(message.text())) resolve();
      } catch (error) {
        reject(error);
      }
    });
    page.evaluate(`(async () => { const { connect } = await import("/browser.js"); ${script} })()`).catch(reject);
  });
  return page;
}

/** Aborts about one in so many transactions, part of the way through, or none for 0. */
const abortOneIn = (n: number) => `{
  IDBTransaction.prototype.commit = () => {}; // after that it would be too late
  globalThis.put ??= IDBObjectStore.prototype.put;
  IDBObjectStore.prototype.put = function (...args) {
    const request = put.apply(this, args);
    if (${n} && Math.random() * ${n} < 1) request.addEventListener("success", () => this.transaction.abort());
    return request;
  };
}`;

for (const seed of seeds(1))
  test(`nothing that was promised is lost to failed writes and kills, seed ${seed}`, async (t) => {
    const [below, promises] = [seeded(seed), new Promises()];
    const laptop = new Laptop(await Network.to(new Server()), "");
    t.after(() => laptop.kill());
    for (let round = 0; round < roundsPerDisk; round++) {
      const page = await startWriter(await laptop.boot(), promises);
      const tools = await laptop.context.newCDPSession(page);
      const setQuota = (quotaSize?: number) =>
        tools.send("Storage.overrideQuotaForOrigin", { origin: new URL(site).origin, quotaSize });
      const abort = (n: number) =>
        Promise.all([page.evaluate(abortOneIn(n)), ...page.workers().map((worker) => worker.evaluate(abortOneIn(n)))]);
      for (let faults = 1 + below(3); faults > 0; faults--) {
        await Promise.all([setQuota(), abort(0)]);
        await sleep(pause(below));
        if (faults === 1 && below(2)) break;
        await (below(2) ? setQuota(1) : abort(1 + below(5)));
        await sleep(below(400));
      }
      await laptop.kill();
    }
    await startWriter(await laptop.boot(), promises);
    t.diagnostic(JSON.stringify(promises.counts));
  });

for (const seed of seeds(1))
  test(`nothing is lost or doubled by kills while a long text opens, seed ${seed}`, async (t) => {
    const [below, promises] = [seeded(seed), new Promises(50_000)];
    const laptop = new Laptop(await Network.to(new Server()), "");
    t.after(() => laptop.kill());
    await startWriter(await laptop.boot(), promises);
    // She types from the moment that the text shows.
    for (let round = 0; round < roundsPerDisk; round++) {
      await laptop.kill();
      const page = await startWriter(await laptop.boot(), promises);
      if (below(3) === 0) for (const worker of page.workers()) await worker.evaluate(abortOneIn(4));
      await sleep(below(300 * (round + 1)));
    }
    await laptop.kill();
    await startWriter(await laptop.boot(), promises);
    t.diagnostic(JSON.stringify(promises.counts));
  });
