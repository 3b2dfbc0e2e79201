// A browser that returns with edits in many large books. It has a file of its own, since it takes minutes.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { after, before, test } from "node:test";
import type * as Package from "../../src/node.js";
import { eventually, Laptop, newDir, Server } from "../harness.js";

const { connect }: typeof Package = await import(new URL("../../lib/node.js", import.meta.url).href);

let server: Server;
before(async () => void (server = await new Server().start()));
after(() => server.kill());

test("a browser that comes back with unsent words in 60 full-size books saves them all", async (t) => {
  const names = Array.from({ length: 60 }, (_, i) => `book${i}`);
  const bookBytes = 700_000;
  const ann = await Laptop.start(server, server.token("Ann"));
  t.after(() => ann.kill());
  const page = await ann.open("desk");
  const visit = (name: string) => page.goto(page.url().replace(/desk|book\d+/, name)).then(() => page.reload());
  const shown = (name: string) =>
    page.waitForFunction((name) => doc.name === name && doc.status.state !== "writing", name);
  for (const name of names) {
    await visit(name);
    await eventually(() => shown(name));
    await page.evaluate(() => doc.insert(0, "Title").then(() => doc.saved()));
  }
  ann.network.online = false;
  for (const name of names) {
    await visit(name);
    await eventually(() => shown(name));
    await page.evaluate(() => doc.insert(0, "unsent!"));
    const ben = connect({ url: server.url, token: server.admin, database: newDir() });
    const theirs = await ben.open(name);
    await theirs.saved();
    await theirs.insert(theirs.length, randomBytes(bookBytes).toString("base64"));
    await theirs.saved();
    await ben.close();
    await server.cut(name);
  }
  await visit("desk");

  Object.assign(ann.network, { rate: 10_000_000, received: 0, online: true });
  const began = Date.now();
  for (const name of names)
    await eventually(
      async () => assert.ok((await server.api("GET", name, "/content")).includes("unsent!"), name),
      180_000,
    );
  t.diagnostic(`${(Date.now() - began) / 1000} s, ${ann.network.received} bytes`);
  assert.ok(ann.network.received < 2 * names.length * bookBytes);
});
