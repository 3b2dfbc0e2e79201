// Somebody who may only comment must not keep the writers out of a book.

import assert from "node:assert/strict";
import { test } from "node:test";
import type * as Package from "../src/node.js";
import { newDir, openWhole, Server } from "./harness.js";

const { connect }: typeof Package = await import(new URL("../lib/node.js", import.meta.url).href);

test("a book opens though a few comments with long names cover it", async (t) => {
  const server = await new Server().start();
  const [ann, ben] = [0, 1].map(() =>
    connect({ url: server.url, token: server.admin, database: newDir(), markLimit: 64 }),
  );
  t.after(async () => {
    await Promise.all([ann.close(), ben.close()]);
    await server.kill();
  });

  // Spelled out on each of 9,000 pieces, 60 names of 255 letters take over 128 MiB.
  const book = await ann.open("book");
  await book.edit(
    Array.from({ length: 9000 }, (_, i) => ({ insert: "x", attributes: i % 2 ? { bold: true } : undefined })),
  );
  const names = Array.from({ length: 60 }, (_, i) => [String(i).padStart(255, "0"), true]);
  await book.format(0, book.length, { comment: Object.fromEntries(names) });
  await book.saved();

  const opened = await openWhole(ben, "book");
  assert.ok(opened.status.marksHidden);
  assert.deepEqual(opened.delta(1, 2)[0].attributes?.bold, true);
  await opened.insert(0, "Still writing.");
  await opened.saved();
});
