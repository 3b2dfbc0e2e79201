import assert from "node:assert/strict";
import { test } from "node:test";
import { mintToken } from "../src/backend.js";
import type * as Package from "../src/node.js";
import { newDir, Server, sleep } from "./harness.js";

const { connect }: typeof Package = await import(new URL("../lib/node.js", import.meta.url).href);

test("threads are not called saved before the laptop has asked for its first certificate", async (t) => {
  const server = await new Server().start();
  t.after(() => server.kill());
  const direct = globalThis.fetch;
  let asked = false;
  t.mock.method(globalThis, "fetch", async (...call: Parameters<typeof fetch>) => {
    if (call[0] instanceof URL && call[0].pathname.endsWith("/certificates"))
      asked = await sleep(2000).then(() => true);
    return direct(...call);
  });
  const token = mintToken(server.secret, { subject: "ann", grants: { "*": "write" } });
  const stet = connect({ url: server.url, token, database: newDir() });
  t.after(() => stet.close());
  await (await stet.threads(await stet.open("novel"))).saved();
  assert.ok(asked, "closing now would leave her offline remarks unverified");
});
