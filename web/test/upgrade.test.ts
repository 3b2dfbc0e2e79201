// This build with what every release has left in testdata/releases, and with a server that it cannot talk to.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { cpSync, readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import type { Delta } from "../src/delta.js";
import { imagesIn } from "../src/images/source.js";
import type * as Package from "../src/node.js";
import { bin, eventually, Laptop, Network, newDir, Server } from "./harness.js";
import { acknowledged, shows, textOf } from "./page.js";
import { restoreBrowser, unpackClient, type Expected } from "./samples.js";

const releases = join(import.meta.dirname, "../../testdata/releases");
/** The sync protocol of each release that this build refuses. */
const spoken: Record<string, number> = { "1.0.0": 3, "1.1.0": 3, "1.2.0": 4, "1.3.0": 5 };
const current: typeof Package = await import(join(import.meta.dirname, "../lib/node.js"));

function copyOf(dir: string) {
  const copy = newDir();
  cpSync(dir, copy, { recursive: true });
  return copy;
}

/** Checks what a new laptop of this build is given, images included, and returns its copy. */
async function checkService(t: TestContext, server: Server, name: string, want: Delta) {
  const stet = current.connect({ url: server.url, token: server.admin, database: newDir() });
  t.after(() => stet.close());
  const doc = await stet.open(name);
  await doc.saved();
  assert.deepEqual(doc.delta(), want);
  for (const src of imagesIn(want)) await doc.image(src, AbortSignal.timeout(60_000));
  return doc;
}

for (const release of readdirSync(releases).filter((name) => /^\d/.test(name))) {
  const dir = join(releases, release, "web");
  const expected: Expected = JSON.parse(readFileSync(join(dir, "expected.json"), "utf8"));

  async function startServer(t: TestContext, name: string) {
    const server = await new Server(copyOf(join(dir, "server"))).start();
    t.after(() => server.kill());
    await checkService(t, server, name, expected.service);
    return server;
  }

  async function returnUnderNode(t: TestContext, server: Server, database: string) {
    const network = await Network.to(server);
    network.online = false;
    const stet = current.connect({ url: network.url, token: server.token("Nora"), database });
    t.after(() => stet.close());
    const doc = await stet.open("node");
    const notices: Package.Notice[] = [];
    doc.on("notice", (notice) => notices.push(notice));
    assert.deepEqual(doc.delta(), expected.laptop);

    network.online = true;
    await doc.saved();
    await eventually(() => assert.deepEqual([doc.status.state, doc.delta()], ["saved", expected.merged]));
    const coEditor = await checkService(t, server, "node", expected.merged);

    // The two go on, through a cut, whose digest they must agree on.
    await coEditor.insert(0, "1");
    await coEditor.saved();
    const { cut } = doc.status;
    await server.cut("node");
    await eventually(() => assert.deepEqual([doc.status.cut > cut, doc.text()[0]], [true, "1"]));
    await doc.insert(1, "2");
    await eventually(() => assert.match(coEditor.text(), /^12/));

    // With no data, a laptop is sent a snapshot.
    const newcomer = current.connect({ url: server.url, token: server.token("Newcomer"), database: newDir() });
    t.after(() => newcomer.close());
    const fresh = await newcomer.open("node");
    await fresh.saved();
    assert.deepEqual([doc.delta(), fresh.delta()], [coEditor.delta(), coEditor.delta()]);
    assert.deepEqual([notices, await doc.copies()], [[], []]);
  }

  test(`the package opens a Node database of ${release}, and sends its edits`, async (t) =>
    returnUnderNode(t, await startServer(t, "node"), join(copyOf(join(dir, "node")), "laptop")));

  test(`the editor opens an IndexedDB of ${release}, and sends its edits`, async (t) => {
    const server = await startServer(t, "browser");
    const ann = await Laptop.start(server, server.token("Ann"));
    t.after(() => ann.kill());
    await restoreBrowser(ann, dir);

    const page = await ann.open("browser");
    await eventually(async () =>
      assert.deepEqual(await page.evaluate(() => [doc.status.state, doc.delta()]), ["saved", expected.merged]),
    );
    await checkService(t, server, "browser", expected.merged);
    assert.deepEqual([await page.evaluate(() => doc.copies()), ann.errors], [[], []]);
  });

  test(`the real client of ${release} refuses a database that this build has written, and leaves its edits`, async (t) => {
    const server = await startServer(t, "node");
    const options = { url: "http://127.0.0.1:1", token: server.token("Nora"), database: newDir() };
    const first = current.connect(options);
    await (await first.open("new")).insert(0, "Unsent.");
    await first.close();

    const old = (await unpackClient(join(dir, "client"))).connect(options);
    t.after(() => old.close());
    await assert.rejects(old.open("new"), /written by another version of Stet/);
    await old.close();

    const again = current.connect({ ...options, url: server.url });
    t.after(() => again.close());
    await (await again.open("new")).saved();
    await checkService(t, server, "new", [{ insert: "Unsent." }]);
  });

  if (!(release in spoken)) {
    test(`the real client of ${release} sends its edits`, async (t) => {
      const server = await startServer(t, "node");
      const database = join(copyOf(join(dir, "node")), "laptop");
      const { connect } = await unpackClient(join(dir, "client"));
      const stet = connect({ url: server.url, token: server.token("Nora"), database });
      t.after(() => stet.close());
      await (await stet.open("node")).saved();
      await checkService(t, server, "node", expected.merged);
    });
    continue;
  }

  test(`the real client of ${release} is told to update, and its edits are sent once it has been`, async (t) => {
    const server = await startServer(t, "node");
    const database = join(copyOf(join(dir, "node")), "laptop");
    const { connect } = await unpackClient(join(dir, "client"));
    const old = connect({ url: server.url, token: server.token("Nora"), database });
    t.after(() => old.close());
    const doc = await old.open("node");
    await assert.rejects(
      doc.saved(),
      new RegExp(`speaks version ${spoken[release]} of the sync protocol.*update the application`),
    );
    assert.deepEqual(doc.delta(), expected.laptop);
    await old.close();
    await checkService(t, server, "node", expected.service);
    await returnUnderNode(t, server, database);
  });
}

test("an editor that its service worker has kept, and the server does not serve, says so and keeps its edits", async (t) => {
  const distant = join(newDir(), "stet");
  const versions = "-s -w -X github.com/stetsync/stet/internal/release.syncVersions=90-91";
  execFileSync("go", ["build", "-ldflags", versions, "-o", distant, "./cmd/stet"], { cwd: bin("..") });
  const server = await new Server().start();
  const ann = await Laptop.start(server, server.token("Ann"));
  t.after(() => Promise.all([ann.kill(), server.kill()]));
  const page = await ann.open("kept");
  await page.evaluate(() => doc.insert(0, "saved").then(() => doc.saved()));

  await server.kill();
  server.binary = distant;
  await server.start();
  await page.evaluate(() => doc.insert(5, " and unsent"));
  await acknowledged(page);
  assert.ok((await page.reload())!.fromServiceWorker(), "the page is the kept one");
  await shows(page, ".notice", /your work stays on this laptop.*speaks 90 to 91: update the application/s);
  await shows(page, ".status", /Not syncing · \d+ edits? waiting/);
  assert.equal(await textOf(page), "saved and unsent");

  await server.kill();
  server.binary = bin("stet");
  await server.start();
  await page.reload();
  await shows(page, ".status", /Saved/);
  await checkService(t, server, "kept", [{ insert: "saved and unsent" }]);
  assert.deepEqual(await page.evaluate(() => doc.copies()), []);
});
