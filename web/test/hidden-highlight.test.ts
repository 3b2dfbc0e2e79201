import assert from "node:assert/strict";
import { test } from "node:test";
import { fetched, newDir, Server } from "./harness.js";
import { connect } from "./package.js";

test("a deleted thread's mark does not come back with its words", async (t) => {
  const server = await new Server().start();
  const stet = connect({ url: server.url, token: server.token("Ann"), database: newDir() });
  t.after(() => stet.close().finally(() => server.kill()));
  await server.api("PUT", "novel", "/content?format=markdown", "The red fox.");
  const doc = await fetched(stet.open("novel"));
  const threads = await stet.threads(doc);
  const thread = await threads.start(5, 7, "Why?");
  await doc.delete(4, 8);
  await threads.delete(thread);
  await doc.undo();
  assert.deepEqual(doc.delta(), [{ insert: "\nThe red fox." }]);
});
