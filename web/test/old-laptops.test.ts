// What the real client of 1.2 has left on a disk must neither jam this build nor go to the wrong service.

import assert from "node:assert/strict";
import { cpSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test, type TestContext } from "node:test";
import { eventually, fetched, Network, newDir, Server } from "./harness.js";
import { knownBug } from "./known-bug.js";
import { connect } from "./package.js";
import { unpackClient, type Expected } from "./samples.js";

const samples = join(import.meta.dirname, "../../testdata/releases/1.2.0/web");
let server: Server;
before(async () => void (server = await new Server().start()));
after(() => server.kill());

function laptop(t: TestContext, database: string, options = {}) {
  const stet = connect({ url: server.url, token: server.admin, database, ...options });
  t.after(() => stet.close());
  return stet;
}

knownBug(
  "LS14",
  "Missing expected rejection",
  "a laptop that has never synced under this release gives another service nothing",
  async (t) => {
    const database = newDir();
    cpSync(join(samples, "node/laptop"), database, { recursive: true });
    await server.api("PUT", "node", "/content?format=markdown", "Lorem.");
    await assert.rejects((await laptop(t, database).open("node")).saved(), /from another service/);
    assert.equal((await server.api("GET", "node", "/content?format=text")).trim(), "Lorem.");
  },
);

knownBug("LS14", "the books are mixed", "a laptop gives nothing to another service at the same address", async (t) => {
  const [database, staging, behind] = [newDir(), await new Server().start(), { url: server.url }];
  t.after(() => staging.kill());
  const { url } = await Network.to(behind);
  for (const [at, words] of [
    [server, "Real."],
    [staging, "Lorem."],
  ] as const) {
    await at.api("PUT", "contract", "/content?format=markdown", words);
    behind.url = at.url;
    const stet = laptop(t, database, { url, token: at.admin });
    await (await stet.open("contract")).saved().catch(() => {});
    await stet.close();
  }
  assert.doesNotMatch(await staging.api("GET", "contract", "/content?format=text"), /Real/, "the books are mixed");
});

test("an unsent mark that nests too deep holds up no words", async (t) => {
  const database = newDir();
  const old = (await unpackClient(join(samples, "client"))).connect({
    url: "http://127.0.0.1:1",
    token: server.admin,
    database,
  });
  const draft = await old.open("deep");
  await draft.insert(0, "Do not");
  await draft.format(3, 3, { data: { "": JSON.parse("[".repeat(900) + "]".repeat(900)) } });
  await draft.insert(6, " sign.").finally(() => old.close());
  await (await laptop(t, database).open("deep")).saved();
  assert.deepEqual((await fetched(laptop(t, newDir()).open("deep"))).delta(), [{ insert: "Do not sign." }]);
});

test("a stored mark that nests too deep reads alike as a patch and in the text", async (t) => {
  const network = await Network.to(server);
  network.online = false;
  const [database, url, nested] = [newDir(), network.url, "[".repeat(900) + "]".repeat(900)];
  const old = (await unpackClient(join(samples, "client"))).connect({ url, token: server.admin, database });
  const draft = await old.open("stored");
  await draft.insert(0, "Do not sign");
  await draft.format(3, 3, { data: { "": JSON.parse(nested) } }).finally(() => old.close());
  const doc = await laptop(t, database, { url }).open("stored");
  const want = [{ insert: "Do " }, { insert: "not", attributes: { data: nested } }, { insert: " sign" }];
  assert.deepEqual(doc.delta(), want);
  await doc.delete(3, 3);
  await doc.undo(); // so the engine sends the mark in a patch
  await eventually(() => assert.equal(doc.length, 11));
  assert.deepEqual(doc.delta(), want);
});

test("a laptop that has never synced under this release refills its reinstalled service", async (t) => {
  const [database, data] = [newDir(), newDir()];
  cpSync(join(samples, "node/laptop"), database, { recursive: true });
  cpSync(join(samples, "server/secret"), join(data, "secret"));
  const reinstalled = await new Server(data).start();
  t.after(() => reinstalled.kill());
  const expected: Expected = JSON.parse(readFileSync(join(samples, "expected.json"), "utf8"));
  for (const disk of [database, newDir()]) {
    const doc = await laptop(t, disk, { url: reinstalled.url, token: reinstalled.token("Nora") }).open("node");
    await doc.saved();
    assert.equal(doc.text().trim(), expected.laptop.map((op) => op.insert).join(""));
  }
});
