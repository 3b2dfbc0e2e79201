// Laptops on links that are slow, or that go silent, under Node and in Chromium.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { cpSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, test, type TestContext } from "node:test";
import type * as Package from "../../src/node.js";
import { eventually, Laptop, Network, newDir, Server, sleep } from "../harness.js";

const { connect }: typeof Package = await import(new URL("../../lib/node.js", import.meta.url).href);

let server: Server;
before(async () => void (server = await new Server().start()));
after(() => server.kill());

const imageBytes = 10 << 20;

/** Each opens a new manuscript, and returns a function that adds an image of the largest size to it. */
const laptops = {
  async node(t: TestContext, network: Network, name: string) {
    const stet = connect({ url: network.url, token: server.token(name), database: newDir() });
    t.after(() => stet.close());
    const manuscript = await stet.open(name);
    await manuscript.insert(0, "Plates");
    await manuscript.saved();
    return () => manuscript.addImage(new Blob(["GIF89a", name, new Uint8Array(imageBytes - 100)]));
  },
  async chromium(t: TestContext, network: Network, name: string) {
    const laptop = await new Laptop(network, server.token(name)).boot();
    t.after(() => laptop.kill());
    const page = await laptop.open(name);
    await page.evaluate(() => doc.insert(0, "Plates").then(() => doc.saved()));
    return () =>
      page.evaluate(([name, n]) => doc.addImage(new Blob(["GIF89a", name, new Uint8Array(n - 100)])), [
        name,
        imageBytes,
      ] as const);
  },
};

const arrives = (name: string, src: string, limit: number) =>
  eventually(() => server.api("GET", name, `/images/${src.slice(-64)}`), limit);

describe("images", { concurrency: true }, () => {
  for (const [kind, open] of Object.entries(laptops)) {
    test(`an upload that takes longer than a silence may is made once (${kind})`, async (t) => {
      const [network, name] = [await Network.to(server), `slow-${kind}`];
      network.rate = imageBytes / 40;
      const addImage = await open(t, network, name);
      await arrives(name, await addImage(), 180_000);
      assert.ok(network.sent < 1.1 * imageBytes, `${network.sent} bytes were sent`);
    });

    test(`an image is sent again soon after its connection has gone silent (${kind})`, async (t) => {
      const [network, name] = [await Network.to(server), `silent-${kind}`];
      network.rate = imageBytes / 5;
      const src = await (await open(t, network, name))();
      await eventually(() => assert.ok(network.sent > imageBytes / 10));
      network.goSilent();
      await arrives(name, src, 180_000); // a browser may try each of its idle connections first
    });
  }
});

test("a Node laptop that comes back with unsent words in 60 full-size books saves them all", async (t) => {
  const [network, bookBytes] = [await Network.to(server), 700_000];
  const ann = connect({ url: network.url, token: server.token("Old Ann"), database: newDir() });
  const ben = connect({ url: server.url, token: server.admin, database: newDir() });
  t.after(() => Promise.all([ann.close(), ben.close()]));
  const books = await Promise.all(Array.from({ length: 60 }, (_, i) => ann.open(`old${i}`)));
  for (const book of books) await book.insert(0, "Title").then(() => book.saved());
  network.online = false;
  for (const book of books) {
    const theirs = await ben.open(book.name);
    await theirs.saved();
    await theirs.insert(theirs.length, randomBytes(bookBytes).toString("base64"));
    await theirs.saved();
    void theirs.close();
    await ben.leave(book.name);
    await server.cut(book.name);
    await book.insert(0, "unsent!");
  }

  Object.assign(network, { rate: 2_000_000, received: 0, online: true });
  await eventually(() => assert.equal(books.filter((book) => book.status.state !== "saved").length, 0), 180_000);
  assert.ok(network.received < 2 * books.length * bookBytes, `${network.received} bytes were received`);
});

// The states would pass the link in 75 s, but one window of each takes longer than an owner waits.
test("a Node laptop gives ten books back to a restored service on a slow link", async (t) => {
  const [data, restored, backup] = [newDir(), join(newDir(), "data"), join(newDir(), "backup.stet")];
  const lost = await new Server(data).start();
  const network = await Network.to(lost);
  const ann = connect({ url: network.url, token: lost.admin, database: newDir() });
  t.after(() => Promise.all([ann.close(), lost.kill()]));
  const books = await Promise.all(Array.from({ length: 10 }, (_, i) => ann.open(`old${i}`)));
  for (const book of books) await book.insert(0, randomBytes(300_000).toString("base64")).then(() => book.saved());
  execFileSync(lost.binary, ["backup", backup, "--server", lost.url, "--token", lost.admin], { stdio: "pipe" });
  for (const book of books) await book.insert(0, "saved!").then(() => book.saved());
  await lost.kill();
  execFileSync(lost.binary, ["restore", backup, "--no-revocations", "--data", restored], { stdio: "pipe" });
  cpSync(join(data, "secret"), join(restored, "secret"));
  const found = await new Server(restored).start();
  t.after(() => found.kill());

  Object.assign(network, { rate: 40_000, sent: 0 });
  lost.url = found.url; // which the network follows
  for (const { name } of books)
    await eventually(async () => {
      await sleep(1000);
      assert.ok((await found.api("GET", name, "/content")).includes("saved!"), `${network.sent} bytes were sent`);
    }, 180_000);
  assert.ok(network.sent < 1.5 * books.length * 300_000, `${network.sent} bytes were sent`);
});
