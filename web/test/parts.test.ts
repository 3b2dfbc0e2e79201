import assert from "node:assert/strict";
import { test } from "node:test";
import type { Delta } from "../src/delta.js";
import { newDir, Server } from "./harness.js";
import { connect } from "./package.js";

test("a text that reaches the page in several parts opens whole, also twice at once", async (t) => {
  const server = await new Server().start();
  const stet = connect({ url: server.url, token: server.token("Ann"), database: newDir() });
  t.after(() => stet.close().finally(() => server.kill()));
  for (const runs of [4096, 4097, 3 * 4096]) {
    const text: Delta = Array.from({ length: runs }, (_, i) =>
      i % 2 ? { insert: `😀${i}`, attributes: { bold: true } } : { insert: i % 100 ? " " : "\n" },
    );
    const name = `book-${runs}`;
    await (await stet.open(name)).edit(text);
    for (const doc of await Promise.all([stet.open(name), stet.open(name)])) assert.deepEqual(doc.delta(), text);
  }
});
