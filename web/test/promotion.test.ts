// The publisher's backend changes its answer about a manuscript that is open.

import assert from "node:assert/strict";
import { createConnection, createServer, type AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import type * as Package from "../src/node.js";
import { eventually, Network, newDir, Server, sleep } from "./harness.js";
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
    await eventually(() =>
      assert.ok(novel.readOnly && novel.length > 0 && novel.status.state === "saved", "it is no reader"),
    );
    levels.ann.novel = "write";
    await eventually(() => assert.ok(novel.editable, "it cannot write"));
    await novel.insert(novel.length, word);
    await novel.saved();
    assert.match(await server.api("GET", "novel", "/content?format=markdown"), new RegExp(word));
  }
});

// The server's --access-ttl is 2 s. A laptop that is refused for another reason tries again after 30.
const withinTheTTL = 5000;

test("a laptop that the backend lets in does not wait for the usual retry", async (t) => {
  const { levels, novel } = await openAs("none", t);
  await eventually(() => assert.ok(novel.status.error, "it is not refused"));
  levels.ann.novel = "write";
  await eventually(() => assert.ok(novel.length > 0 && novel.editable, "it cannot write"), withinTheTTL);
});

for (const level of ["none", "read", "comment"])
  test(`nor does one whose edits were refused at the level ${level}`, async (t) => {
    let network!: Network;
    const via = async (url: string) => (network = await Network.to({ url })).url;
    const { levels, server, novel } = await openAs("write", t, { via });
    await novel.saved();
    network.online = false;
    await novel.insert(0, "More. ");
    levels.ann.novel = level;
    await sleep(2500); // the service forgets the hook's answer
    network.online = true;
    await eventually(() => assert.ok(novel.status.error, "it is not refused"));
    levels.ann.novel = "write";
    await eventually(() => assert.equal(novel.status.state, "saved"), withinTheTTL);
    assert.match(await server.api("GET", "novel", "/content?format=markdown"), /More/);
  });

test("a reader whom the backend promotes can write the first words", async (t) => {
  const { levels, server, novel } = await openAs("read", t, { isBlank: true });
  await eventually(() => assert.ok(novel.readOnly && novel.status.state === "saved", "it is no reader"));
  levels.ann.novel = "write";
  await eventually(() => assert.ok(!novel.readOnly, "it cannot write"), withinTheTTL);
  await novel.insert(0, "First");
  await novel.saved();
  assert.match(await server.api("GET", "novel", "/content?format=markdown"), /First/);
});

test("a reader of a blank manuscript can type nothing while it asks again", async (t) => {
  let network!: Network;
  const via = async (url: string) => (network = await Network.to({ url })).url;
  const { novel } = await openAs("read", t, { isBlank: true, via });
  const isReading = () => assert.ok(novel.readOnly && novel.status.state === "saved", "it is no reader");
  await eventually(isReading);
  let wasWritable = false;
  novel.on("status", ({ readOnly }) => (wasWritable ||= !readOnly));
  for (let i = 0; i < 2; i++) {
    network.online = false;
    await eventually(() => assert.equal(novel.status.state, "offline"));
    network.online = true;
    await eventually(isReading);
  }
  await eventually(async () => {
    const before = network.sent;
    await sleep(6000); // longer than any pause between asks
    assert.ok(network.sent - before < 50, "it keeps asking");
  });
  assert.ok(!wasWritable, "it could write");
});

test("a reader whose line drops just after its refusal can be promoted", async (t) => {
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
  await eventually(() => assert.ok(hasDropped && novel.readOnly, "the line has not dropped"));
  levels.ann.novel = "write";
  await sleep(3000); // the service forgets the hook's answer
  isDown = false;
  await eventually(() => assert.ok(novel.length > 0 && novel.editable, "it cannot write"), 8000);
});

test("a downloaded book that is closed can be edited offline after a moment as a reader", async (t) => {
  const levels = { ann: { novel: "write" } };
  const server = await new Server().start(...(await startBackend(levels)));
  await server.api("PUT", "novel", "/content", "Words.", "text/markdown");
  const network = await Network.to(server);
  const stet = connect({ url: network.url, token: server.mint("ann", "--ask-hook"), database: newDir() });
  t.after(() => stet.close().finally(() => server.kill()));
  await stet.download(["novel"]);
  const novel = await stet.open("novel");
  levels.ann.novel = "read";
  await eventually(() => assert.ok(novel.readOnly && novel.status.state === "saved", "it is no reader"));
  await novel.close();
  const pins = async (): Promise<{ laptop: string; expires?: string }[]> =>
    JSON.parse(await server.api("GET", "novel", "")).pins;
  const old = (await pins()).map((pin) => pin.laptop);
  levels.ann.novel = "write";
  await eventually(async () => {
    const pin = (await pins()).find((pin) => !old.includes(pin.laptop));
    assert.ok(pin && !pin.expires, "it has no new pin that lasts");
  });
  network.online = false;
  const again = await stet.open("novel");
  await eventually(async () => {
    network.online = !again.editable; // the grant may have been on its way
    assert.ok(again.editable);
  });
  await again.insert(1, "On the train. ");
});
