// What saved() waits for, when the laptop has the manuscript open twice, as in two tabs.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { eventually, Network, newDir, Server, sleep } from "./harness.js";
import { connect } from "./package.js";

async function setUp(t: TestContext) {
  const server = await new Server().start();
  const network = await Network.to(server);
  const options = { url: network.url, token: server.token("ann"), database: newDir() };
  const first = connect(options);
  const novel = await first.open("novel");
  await novel.saved();
  network.online = false;
  await novel.insert(0, "earlier ");
  await first.close();

  const stet = connect(options);
  const [waiter, typist] = [await stet.open("novel"), await stet.open("novel")];
  let isTyping = true;
  t.after(async () => {
    isTyping = false;
    await stet.close().finally(() => server.kill());
  });
  /** Each key is on its way to the engine before the one before it can be saved. */
  const typeWithoutPause = async () => {
    while (isTyping) await typist.insert(0, "x");
  };
  return { server, network, waiter, typist, typeWithoutPause };
}

test("saved() does not wait for what another tab types afterwards", { timeout: 120_000 }, async (t) => {
  const { server, network, waiter, typist, typeWithoutPause } = await setUp(t);
  network.rate = 5000; // a slow line, on which some key is always unsaved
  network.online = true;
  void typeWithoutPause();
  for (const word of ["one", "two", "three"]) {
    await typist.insert(typist.length, `theirs-${word} `);
    void waiter.insert(waiter.length, `mine-${word} `);
    await waiter.saved();
    const text = await server.api("GET", "novel", "/content");
    for (const part of ["earlier", `theirs-${word}`, `mine-${word}`]) assert.match(text, new RegExp(part));
  }
});

test("saved() waits for another tab's earlier edit, and for this tab's later one", async (t) => {
  const { network, waiter, typist } = await setUp(t);
  network.online = true;
  await waiter.saved();
  for (const isOwn of [false, true]) {
    const release = network.hold();
    await typist.insert(0, "a");
    await eventually(() => assert.ok(waiter.status.waiting > 0, "nothing waits"));
    let hasResolved = false;
    const saving = waiter.saved().then(() => (hasResolved = true));
    await (isOwn ? waiter : typist).insert(0, "b");
    await sleep(300);
    assert.ok(!hasResolved, "it has resolved early");
    release();
    await saving;
    if (isOwn) assert.equal(waiter.status.waiting, 0);
  }
});

test("a page that has put off a change is not told that all is saved", async (t) => {
  const { network, waiter, typist } = await setUp(t);
  network.online = true;
  await waiter.saved();
  let isOffered = false;
  const release = waiter.deferWhile(() => (isOffered = true));
  await typist.insert(0, "later ");
  await typist.saved();
  await eventually(() => assert.ok(isOffered));
  const text = waiter.saved().then(() => waiter.text());
  await sleep(200);
  release();
  assert.equal(await text, "later earlier ");
});

test("each listener hears of changes in order, though an earlier one edits", async (t) => {
  const { waiter } = await setUp(t);
  const heard: unknown[] = [];
  waiter.on("change", ({ patch }) => void (patch[0].insert === "a" && waiter.insert(0, "b")));
  waiter.on("change", ({ patch }) => heard.push(patch[0].insert));
  await waiter.insert(0, "a");
  assert.deepEqual(heard, ["a", "b"]);
});
