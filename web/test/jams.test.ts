// What must neither stop a laptop nor mislead it, under Node.

import assert from "node:assert/strict";
import { after, before, test, type TestContext } from "node:test";
import { eventually, Network, newDir, Server } from "./harness.js";
import { connect } from "./package.js";

let server: Server;
before(async () => void (server = await new Server().start()));
after(() => server.kill());

function laptop(t: TestContext, options = {}) {
  const stet = connect({ url: server.url, token: server.admin, database: newDir(), ...options });
  t.after(() => stet.close());
  return stet;
}

test("opening a manuscript takes back a leaving that still waits", async (t) => {
  const network = await Network.to(server);
  const stet = laptop(t, { url: network.url });
  const first = await stet.open("stayed");
  await first.insert(0, "One.").then(() => first.saved());
  network.online = false;
  await eventually(() => assert.ok(!first.status.connected));
  await first.close();
  const leaving = assert.rejects(stet.leave("stayed"), /opened again/);
  const doc = await stet.open("stayed");
  await doc.insert(4, " Two.");
  network.online = true;
  await Promise.all([doc.saved(), leaving]);
  assert.match(await server.api("GET", "stayed", "/content?format=text"), /One. Two./);
});

test("a laptop gives another service nothing, and keeps its edits for its own", async (t) => {
  const staging = await new Server().start();
  t.after(() => staging.kill());
  await server.api("PUT", "contract", "/content?format=markdown", "Real.");
  await staging.api("PUT", "contract", "/content?format=markdown", "Lorem.");
  const database = newDir();
  async function visit(options: object, words = "") {
    const stet = laptop(t, { database, ...options });
    const doc = await stet.open("contract");
    await (words ? doc.insert(1, words) : doc.saved()).finally(() => stet.close());
  }
  await visit({});
  await visit({ url: "http://127.0.0.1:1" }, "Unsent. ");
  await assert.rejects(visit({ url: staging.url, token: staging.admin }), /from another service/);
  await visit({ url: (await Network.to(server)).url }); // its own, at a new address
  const texts = await Promise.all([server, staging].map((at) => at.api("GET", "contract", "/content?format=text")));
  assert.deepEqual(
    texts.map((text) => text.trim()),
    ["Unsent. Real.", "Lorem."],
  );
});

for (const [what, attributes] of Object.entries({
  "a NUL in its type": { "strike\0": true },
  "a deeply nested value": { data: { "": JSON.parse("[".repeat(900) + "]".repeat(900)) } },
}))
  test(`a mark with ${what} reads alike as a patch and in the text`, async (t) => {
    const [writer, follower] = [await laptop(t).open(what), await laptop(t).open(what)];
    await writer.insert(0, "Do not sign");
    await eventually(() => assert.equal(follower.length, 11));
    await writer.format(3, 3, attributes);
    await writer.insert(11, ".").then(() => writer.saved());
    await eventually(() => assert.equal(follower.length, 12));
    const want = "data" in attributes ? { data: JSON.stringify(attributes.data[""]) } : attributes;
    for (const doc of [follower, await laptop(t).open(what)]) {
      await doc.saved();
      assert.deepEqual(doc.delta(3, 6)[0].attributes, want);
    }
  });
