// The publisher's backend changes its answer about a manuscript that is open.

import assert from "node:assert/strict";
import { createConnection, createServer, type AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import type * as Package from "../src/node.js";
import { eventually, newDir, Server } from "./harness.js";
import { knownBug } from "./known-bug.js";
import { startBackend } from "./provider.js";

const { connect }: typeof Package = await import(new URL("../lib/node.js", import.meta.url).href);

async function openAs(level: string, t: TestContext, { isBlank = false, via = async (url: string) => url } = {}) {
  const levels = { ann: { novel: level } };
  const server = await new Server().start(...(await startBackend(levels)));
  if (!isBlank) await server.api("PUT", "novel", "/content", "Words.", "text/markdown");
  const stet = connect({ url: await via(server.url), token: server.mint("ann", "--ask-hook"), database: newDir() });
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

knownBug("UD1", "a reader whom the backend promotes can write the first words", async (t) => {
  const { levels, novel } = await openAs("read", t, { isBlank: true });
  await eventually(() => assert.ok(novel.readOnly && novel.status.state === "saved"));
  levels.ann.novel = "write";
  await eventually(() => assert.ok(!novel.readOnly), 5000);
});

// It passes if the laptop sees the refusal only after the line has dropped.
knownBug.sometimes("UD3", "a reader whose line drops just after its refusal can be promoted", async (t) => {
  let isDown = false;
  let hasDropped = false;
  const via = async (url: string) => {
    const line = createServer((near) => {
      if (isDown) return near.destroy();
      const far = createConnection(Number(new URL(url).port), "127.0.0.1");
      near.on("error", () => {}).on("close", () => far.destroy());
      far.on("error", () => {}).on("close", () => near.destroy());
      near.on("data", (data) => isDown || far.write(data));
      far.on("data", (data) => {
        near.write(data);
        if (hasDropped || !/^(?!HTTP).*(may |allow|grant|denied|access)/is.test(data.toString("latin1"))) return;
        isDown = hasDropped = true;
        setTimeout(() => near.destroy(), 200);
      });
    });
    await new Promise<void>((resolve) => line.listen(0, "127.0.0.1", resolve));
    t.after(() => void line.close());
    return `http://127.0.0.1:${(line.address() as AddressInfo).port}`;
  };
  const { levels, novel } = await openAs("read", t, { via });
  await eventually(() => assert.ok(hasDropped && novel.readOnly));
  levels.ann.novel = "write";
  await new Promise((resolve) => setTimeout(resolve, 3000)); // the service forgets the hook's answer
  isDown = false;
  await eventually(() => assert.ok(novel.length > 0 && novel.editable), 8000);
});
