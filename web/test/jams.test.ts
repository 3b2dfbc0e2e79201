// What must neither stop a laptop nor mislead it, under Node.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, before, test, type TestContext } from "node:test";
import { eventually, Network, newDir, openWhole, Server } from "./harness.js";
import { connect } from "./package.js";
import { startBackend } from "./provider.js";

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

test("a mark with a NUL in its type reads alike as a patch and in the text", async (t) => {
  const [what, attributes] = ["nul", { "strike\0": true }];
  const [writer, follower] = [await laptop(t).open(what), await laptop(t).open(what)];
  await writer.insert(0, "Do not sign");
  await eventually(() => assert.equal(follower.length, 11));
  await writer.format(3, 3, attributes);
  await writer.insert(11, ".").then(() => writer.saved());
  await eventually(() => assert.equal(follower.length, 12));
  for (const doc of [follower, await laptop(t).open(what)]) {
    await doc.saved();
    assert.deepEqual(doc.delta(3, 6)[0].attributes, attributes);
  }
});

test("a manuscript opens as missing while the access hook stays down", async (t) => {
  const flags = (await startBackend({})).map((flag) => flag.replace(/127\.0\.0\.1:\d+/, "127.0.0.1:1"));
  const hooked = await new Server().start(...flags);
  t.after(() => hooked.kill());
  const doc = await laptop(t, { url: hooked.url, token: hooked.mint("ann", "--ask-hook") }).open("sequel");
  assert.ok(doc.status.missing);
  await doc.insert(0, "A new book.");
});

test("an edit that the engine has no memory for is refused", async (t) => {
  const doc = await laptop(t).open("huge");
  const patch = Array.from({ length: 1_500_000 }, (_, i) => ({
    insert: "w",
    attributes: i % 2 ? { bold: true } : undefined,
  }));
  assert.throws(() => doc.edit(patch), /make it in parts/);
  await doc.insert(0, "A word.");
});

test("a token that a call of the API is refused for is renewed", async (t) => {
  await server.api("PUT", "indexed", "/content?format=markdown", "Words.");
  const stet = laptop(t, { token: server.token("index"), getToken: () => server.token("index") });
  execFileSync(server.binary, [
    "revoke",
    "--exact",
    "--subject",
    "index",
    "--server",
    server.url,
    "--token",
    server.admin,
  ]);
  await eventually(() => assert.rejects(stet.fetchFile("indexed", "text")));
  await eventually(() => stet.fetchFile("indexed", "text"), 90_000);
});

test("a remark is signed as soon as a refused token has been replaced", async (t) => {
  const stet = laptop(t, { token: server.token("late").replace(/[^.]+$/, "AAAA") });
  const doc = await stet.open("signed");
  await doc.insert(0, "Words.");
  const threads = await stet.threads(doc);
  await threads.start(0, 5, "Before.");
  stet.setToken(server.token("late"));
  await threads.start(0, 5, "After.");
  await threads.saved();
  assert.deepEqual(
    (await threads.list()).map(({ remarks }) => remarks[0].verified),
    [false, true],
  );
});

test("a mark that nests too deep is refused, and holds up nothing", async (t) => {
  const doc = await laptop(t).open("deep");
  await doc.insert(0, "Do not sign");
  const data = { "": JSON.parse("[".repeat(900) + "]".repeat(900)) };
  await assert.rejects(doc.format(3, 3, { data }), /may nest 500 deep/);
  await doc.insert(11, ".").then(() => doc.saved());
  assert.deepEqual(doc.delta(), [{ insert: "Do not sign." }]);
});

test("a book that is buried in comments opens though no markLimit is set", async (t) => {
  const book = await laptop(t, { markLimit: 1 }).open("buried");
  await book.edit(
    Array.from({ length: 9000 }, (_, i) => ({ insert: "x", attributes: i % 2 ? { bold: true } : undefined })),
  );
  const names = Array.from({ length: 60 }, (_, i) => [String(i).padStart(255, "0"), true]);
  await book.format(0, book.length, { comment: Object.fromEntries(names) }).then(() => book.saved());
  const opened = await openWhole(laptop(t), "buried");
  assert.ok(opened.status.marksHidden);
  await opened.insert(0, "Still writing.").then(() => opened.saved());
});

test("an edit with few ops but millions of marks is refused, and the engine lives", async (t) => {
  const doc = await laptop(t).open("marked");
  const marks = (value: number) => Object.fromEntries(Array.from({ length: 50 }, (_, i) => [`m${i}`, value]));
  const patch = Array.from({ length: 30_000 }, (_, i) => ({ insert: "w", attributes: marks(1 + (i % 2)) }));
  await assert.rejects(doc.edit(patch), /no memory/);
  await doc.insert(0, "A word.");
  assert.equal(doc.text(), "A word.");
});

test("a reader can type offline as soon as it has a token that writes, and no sooner", async (t) => {
  await server.api("PUT", "promoted", "/content?format=markdown", "One.");
  const network = await Network.to(server);
  const stet = laptop(t, { url: network.url, token: server.token("rea", "read") });
  const doc = await stet.open("promoted");
  await doc.saved();
  network.online = false;
  for (const grant of [
    ["--comment", "promoted"],
    ["--write", "another"],
  ]) {
    stet.setToken(server.mint("rea", ...grant));
    await stet.list().then(() => stet.list());
    assert.ok(doc.readOnly);
  }
  stet.setToken(server.token("rea"));
  await eventually(() => doc.insert(doc.length, " Two."));
  network.online = true;
  await doc.saved();
  assert.match(await server.api("GET", "promoted", "/content?format=text"), /One. Two./);
});
