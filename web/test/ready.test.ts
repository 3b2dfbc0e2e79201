// "Ready" and "missing" are said only on the service's word, under Node.

import assert from "node:assert/strict";
import { after, before, test, type TestContext } from "node:test";
import type { Notice } from "../src/node.js";
import { eventually, Network, newDir, Server, sleep } from "./harness.js";
import { connect } from "./package.js";

let server: Server;
before(async () => void (server = await new Server().start()));
after(() => server.kill());

/** Makes a book, which Ben has open. Ann's laptop can be started again and again. */
async function begin(t: TestContext, name: string) {
  await server.api("PUT", name, "/content?format=markdown", "It rained.");
  const [network, database] = [await Network.to(server), newDir()];
  const start = (url: string, subject: string, database: string) => {
    const stet = connect({ url, token: server.token(subject), database });
    t.after(() => stet.close());
    return stet;
  };
  const ben = start(server.url, "Ben", newDir());
  const his = await ben.open(name);
  return { network, ben, his, startAnn: () => start(network.url, "Ann", database) };
}

test("a download over a connection that has died in silence has all that was saved before it", async (t) => {
  const { network, his, startAnn } = await begin(t, "silent");
  const ann = startAnn();
  await ann.download(["silent"]);
  network.goSilent("sync");
  await his.insert(1, "A new chapter. ").then(() => his.saved());
  assert.deepEqual(await ann.download(["silent"]), { failed: [] });
  network.online = false;
  await ann.close();
  assert.match((await startAnn().open("silent")).text(), /A new chapter/);
});

test("remarks are signed and checked offline after a download", async (t) => {
  const { network, ben, his, startAnn } = await begin(t, "signed");
  const theirs = await ben.threads(his);
  await theirs.start(1, 2, "Who?").then(() => theirs.saved());
  let ann = startAnn();
  assert.deepEqual(await ann.download(["signed"]), { failed: [] });
  network.online = false;
  await ann.close();
  ann = startAnn();
  const threads = await ann.threads(await ann.open("signed"));
  await threads.start(4, 6, "Snow?");
  const verified = (await threads.list()).map(({ remarks }) => remarks[0].verified);
  assert.deepEqual(verified, [true, true]);
});

test("a notice waits for a listener, though a download has opened the book", async (t) => {
  const { network, his, startAnn } = await begin(t, "titled");
  const ann = startAnn();
  const hers = await ann.open("titled");
  await hers.saved();
  network.online = false;
  await hers.setTitle("Ann's title");
  await hers.close();
  await his.setTitle("Ben's title").then(() => his.saved());
  network.online = true;
  await eventually(() => assert.equal(his.title, "Ann's title"));
  await ann.download(["titled"]);
  for (const count of [1, 0]) {
    const [doc, notices] = [await ann.open("titled"), [] as Notice[]];
    doc.on("notice", (notice) => notices.push(notice));
    await doc.saved();
    assert.equal(notices.filter(({ message }) => message.includes("Ben's title")).length, count);
    await doc.close();
  }
});

test("a book is not missing while the server is only slow", async (t) => {
  const { network, startAnn } = await begin(t, "slow");
  const release = network.hold();
  const opening = startAnn().open("slow");
  await eventually(() => assert.ok(network.connections > 1, "no dial has been given up"));
  await sleep(100);
  release();
  const doc = await opening;
  assert.deepEqual([doc.status.missing, doc.text().trim()], [false, "It rained."]);
});

test("a book is missing once a network that drops everything has been given its time", async (t) => {
  const { network, startAnn } = await begin(t, "dropped");
  network.hold();
  assert.ok((await startAnn().open("dropped")).status.missing);
});
