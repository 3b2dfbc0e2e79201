import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, test, type TestContext } from "node:test";
import { keyFile } from "../src/key-file.js";
import type { Thread } from "../src/node.js";
import { Signatures } from "../src/signatures.js";
import { eventually, fetched, Network, newDir, Server } from "./harness.js";
import { connect } from "./package.js";

let server: Server;
before(async () => void (server = await new Server().start()));
after(() => server.kill());

async function open(t: TestContext, name: string, token: string, database = newDir(), url = server.url) {
  const stet = connect({ url, token, database });
  t.after(() => stet.close());
  const doc = await fetched(stet.open(name));
  const threads = await stet.threads(doc);
  await fetched(threads.manuscript);
  return { stet, doc, threads };
}

const said = (threads: Thread[]) => threads.flatMap(({ remarks }) => remarks.map((r) => `${r.author}: ${r.text}`));

test("threads are started, answered, resolved, reworded and deleted, and read alike over HTTP", async (t) => {
  await server.api("PUT", "novel", "/content?format=markdown", "😀 one.\n\nTwo.");
  const ann = await open(t, "novel", server.token("Ann"));
  const bo = await open(t, "novel", server.mint("Bo", "--comment", "novel*"));
  const sync = async () => {
    for (const { threads } of [ann, bo]) await threads.saved();
    const { threads } = JSON.parse(await server.api("GET", "novel", "/threads"));
    const fresh = await open(t, "novel", server.admin);
    assert.deepEqual(await fresh.threads.list(), threads);
    for (const one of [ann, bo])
      await eventually(async () => assert.deepEqual(said(await one.threads.list()), said(threads)));
    return threads as Thread[];
  };
  await assert.rejects(ann.threads.start(3, 99, "Why?"), RangeError);
  await assert.rejects(ann.threads.start(3, 3, " "), /must say something/);
  const hers = await ann.threads.start(3, 8, "<b>Why?</b>\u2028");
  await sync();
  const [reply, his] = await Promise.all([
    bo.threads.reply(hers, "Because."),
    bo.threads.start(1, 1, "A face?"),
    bo.threads.resolve(hers),
  ]);
  const [first] = await sync();
  assert.deepEqual([first.quote, first.resolved], ["one.\nTwo", true]);
  assert.deepEqual(
    first.ranges.map(({ at, length }) => ann.doc.text(at, at + length)),
    ["one.", "Two"],
  );

  await assert.rejects(ann.threads.reword(hers, reply, "Forged"), /only its author/);
  await assert.rejects(bo.threads.delete(hers), /only its author/);
  await assert.rejects(bo.threads.reply("none", "Hello?"), /does not exist/);
  await bo.threads.reword(hers, reply, "Well.");
  await bo.threads.delete(his);
  assert.deepEqual(said(await bo.threads.list()), ["Ann: <b>Why?</b>\u2028", "Bo: Well."]);
  await ann.threads.reword(hers, hers, "How?");
  await bo.threads.deleteRemark(hers, reply);
  assert.deepEqual(said(await sync()), ["Ann: How?"]);
  await ann.threads.delete(hers);
  assert.deepEqual(await sync(), []);
  assert.doesNotMatch(await server.api("GET", "novel", "/content?format=delta"), /comment/);
});

test("a laptop that starts offline still signs, and closing it waits for the remark", async (t) => {
  await server.api("PUT", "train", "/content?format=markdown", "One.");
  const network = await Network.to(server);
  const args = ["train", server.token("Ann"), newDir(), network.url] as const;
  const first = await open(t, ...args);
  const id = await first.threads.start(1, 3, "Online");
  await first.stet.close();
  network.online = false;
  const second = await open(t, ...args);
  void second.threads.reply(id, "Offline");
  assert.ok(second.stet.writing);
  await second.stet.close();
  network.online = true;
  await (await open(t, ...args)).threads.saved();
  const { threads } = JSON.parse(await server.api("GET", "train", "/threads"));
  assert.deepEqual(said(threads), ["Ann: Online", "Ann: Offline"]);
});

test("a thread of another book of the name is listed only while this one highlights it", async (t) => {
  await server.api("PUT", "reused", "/content?format=markdown", "One two.");
  const { doc, threads } = await open(t, "reused", server.token("Ann"));
  await threads.start(1, 3, "Ours.");
  const { book } = JSON.parse(threads.manuscript.text());
  const line = { thread: "other", id: "other", at: 1, by: "Bo", text: "Theirs.", book: `${book}0` };
  await threads.manuscript.edit([{ retain: threads.manuscript.length }, { insert: `${JSON.stringify(line)}\n` }]);
  await doc.edit([{ retain: 1 }, { retain: 3, attributes: { comment: { other: true } } }]);
  assert.deepEqual(said(await threads.list()), ["Ann: Ours.", "(unverified) Bo: Theirs."]);
  await doc.edit([{ retain: 1 }, { delete: 3 }]);
  assert.deepEqual(said(await threads.list()), ["Ann: Ours."]);
});

test("a thread as the editors of 1.0 and 1.1 signed it is verified, and still its author's", async (t) => {
  await server.api("PUT", "older", "/content?format=markdown", "One.");
  const token = server.token("Ann");
  const { threads } = await open(t, "older", token);
  const signatures = new Signatures({ url: server.url, token: () => token, storage: keyFile(join(newDir(), "key")) });
  t.after(() => signatures.close());
  const [thread, id, at, by, text, quote] = ["t", "1", 1_700_000_000_000, "Ann", "<é>\u2028\n\u0001😀", "One"];
  const signed = await signatures.sign(() =>
    JSON.stringify(["stet note", "older/comments", thread, id, at, by, text, quote, undefined]),
  );
  const line = JSON.stringify({ thread, id, at, by, text, quote, signature: signed!.signature });
  await threads.manuscript.insert(0, `${line}\n`);
  await threads.saved();
  assert.deepEqual(said(await threads.list()), [`Ann: ${text}`]);
  assert.deepEqual(said(JSON.parse(await server.api("GET", "older", "/threads")).threads), [`Ann: ${text}`]);
  await threads.reword(thread, id, "Plainer.");
  assert.deepEqual(said(await threads.list()), ["Ann: Plainer."]);
});

test("a start that is refused leaves the thread with that id on its own words", async (t) => {
  await server.api("PUT", "rules", "/content?format=markdown", "Hello there. Second.");
  const { threads } = await open(t, "rules", server.token("Ann"));
  await threads.start(1, 5, "Cut this.", { id: "rule" });
  await assert.rejects(threads.start(14, 6, "Keep this.", { id: "rule" }), /in use/);
  assert.deepEqual((await threads.list())[0].ranges, [{ at: 1, length: 5 }]);
});

test("a thread with its own id is on its words at once, and after their deletion is undone", async (t) => {
  await server.api("PUT", "hurried", "/content?format=markdown", "One two three.");
  const { doc, threads } = await open(t, "hurried", server.token("Ann"));
  await Promise.all([threads.start(5, 3, "Why?", { id: "why" }), doc.delete(4, 5)]);
  await doc.undo();
  assert.deepEqual((await threads.list())[0].ranges, [{ at: 5, length: 3 }]);
});

test("a remark that follows a revocation and a new token is signed with a new key", async (t) => {
  await server.api("PUT", "renewed", "/content?format=markdown", "It rained.");
  const first = server.token("Rae");
  const { stet, threads } = await open(t, "renewed", first);
  await threads.start(1, 2, "Before.");
  await threads.saved();
  await server.revoke(first);
  stet.setToken(server.token("Rae"));
  await threads.start(4, 6, "After.");
  await eventually(async () =>
    assert.ok(said(JSON.parse(await server.api("GET", "renewed", "/threads")).threads).includes("Rae: After.")),
  );
});
