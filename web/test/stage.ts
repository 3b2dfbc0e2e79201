// A server, two browsers and a Go laptop, for the test file that imports this.

import assert from "node:assert/strict";
import { after, afterEach, before } from "node:test";
import type { Page } from "playwright-core";
import { GoLaptop, Laptop, Network, Server } from "./harness.js";
import { agree, select } from "./page.js";

export let server: Server, ann: Laptop, ben: Laptop, go: GoLaptop;

before(async () => {
  server = await new Server().start();
  [ann, ben] = await Promise.all(["Ann", "Ben"].map((name) => Laptop.start(server, server.token(name, "admin"))));
});
afterEach(async () => {
  await go.kill();
  for (const laptop of [ann, ben]) {
    laptop.network.online = true;
    for (const page of laptop.context.pages().slice(1)) await page.close();
    assert.deepEqual(laptop.errors.splice(0), []);
  }
});
after(() => Promise.all([ann.kill(), ben.kill(), server.kill()]));

/** Starts a manuscript, which the Go laptop follows from its first entry. */
export async function begin(name: string, text: string, ...laptops: Laptop[]): Promise<Page[]> {
  go = new GoLaptop(server, name, (await Network.to(server)).url);
  await go.read();
  await go.edit([{ insert: text }]);
  await go.read();
  const pages = await Promise.all(laptops.map((laptop) => laptop.open(name)));
  await agree(go, ...pages);
  return pages;
}

export async function typeAfter(page: Page, words: string, text: string) {
  await select(page, words, true);
  await page.keyboard.type(text);
}
