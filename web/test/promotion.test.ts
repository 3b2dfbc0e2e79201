// The publisher's backend changes its answer about a manuscript that is open.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type * as Package from "../src/node.js";
import { eventually, newDir, Server } from "./harness.js";
import { knownBug } from "./known-bug.js";
import { startBackend } from "./provider.js";

const { connect }: typeof Package = await import(new URL("../lib/node.js", import.meta.url).href);

async function openAs(level: string, t: TestContext) {
  const levels = { ann: { novel: level } };
  const server = await new Server().start(...(await startBackend(levels)));
  await server.api("PUT", "novel", "/content", "Words.", "text/markdown");
  const stet = connect({ url: server.url, token: server.mint("ann", "--ask-hook"), database: newDir() });
  t.after(() => stet.close().finally(() => server.kill()));
  return { levels, server, novel: await stet.open("novel") };
}

test("a reader whom the backend promotes can write, also after a demotion", async (t) => {
  const { levels, server, novel } = await openAs("read", t);
  for (const word of ["One", "Two"]) {
    levels.ann.novel = "read";
    await eventually(() => assert.ok(novel.readOnly && novel.length > 0 && novel.status.state === "saved"));
    levels.ann.novel = "write";
    await eventually(() => assert.ok(novel.editable));
    await novel.insert(novel.length, word);
    await novel.saved();
    assert.match(await server.api("GET", "novel", "/content?format=markdown"), new RegExp(word));
  }
});

// It passes only if the laptop's next attempt happens to be due.
knownBug.sometimes("TW6", "a laptop that the backend lets in can write within --access-ttl", async (t) => {
  const { levels, novel } = await openAs("none", t);
  await eventually(() => assert.ok(novel.status.error));
  levels.ann.novel = "write";
  await eventually(() => assert.ok(novel.length > 0 && novel.editable), 5000);
});
