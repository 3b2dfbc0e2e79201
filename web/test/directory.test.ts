// Whose the default directory of 1.0 is, when two services share a host. The real clients of 1.0 and 1.1 fill it.

import assert from "node:assert/strict";
import { once } from "node:events";
import { cpSync, readFileSync } from "node:fs";
import http from "node:http";
import net from "node:net";
import { join } from "node:path";
import { after, before, test, type TestContext } from "node:test";
import type { Options } from "../src/node.js";
import { eventually, newDir, Server } from "./harness.js";
import { knownBug } from "./known-bug.js";
import { connect, imageOp, imagePath } from "./package.js";
import { unpackClient, type Expected } from "./samples.js";

const sample = (release: string, part: string) =>
  join(import.meta.dirname, "../../testdata/releases", release, "web", part);

let stranger: Server;
before(async () => void (stranger = await new Server().start()));
after(() => stranger.kill());

/**
 * A host with a release's sample service under /one/, and a stranger at the root. The working directory has that sample's
 * laptop, with its unsent edits and image, where 1.0 kept it.
 */
async function sharedHost(t: TestContext, release = "1.0.0") {
  const data = newDir();
  cpSync(sample(release, "server"), data, { recursive: true });
  const owner = await new Server(data).start();
  t.after(() => owner.kill());

  const [ownerPort, strangerPort] = [owner, stranger].map(({ url }) => Number(new URL(url).port));
  const link = { online: true, asked: [] as string[] };
  function route({ url }: http.IncomingMessage) {
    link.asked.push(url!);
    const port = url!.startsWith("/one/") ? ownerPort : strangerPort;
    return { host: "127.0.0.1", port, path: url!.replace(/^\/one/, "") };
  }
  const proxy = http.createServer((request, response) => {
    const target = { ...route(request), method: request.method, headers: request.headers };
    if (!link.online) return void response.destroy();
    const onward = http.request(target, (answer) =>
      answer.pipe(response.writeHead(answer.statusCode!, answer.headers)),
    );
    request.pipe(onward.on("error", () => response.destroy()));
  });
  proxy.on("upgrade", (request, near) => {
    const { host, port, path } = route(request);
    if (!link.online) return void near.destroy();
    const far = net.connect(port, host).on("error", () => {});
    const headers = Object.entries(request.headers).map(([name, value]) => `${name}: ${value}\r\n`);
    far.write(`GET ${path} HTTP/1.1\r\n${headers.join("")}\r\n`);
    near
      .on("error", () => {})
      .pipe(far)
      .pipe(near);
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  t.after(() => void proxy.close());

  const host = `127.0.0.1:${(proxy.address() as net.AddressInfo).port}`;
  process.chdir(newDir());
  const directory = join(process.cwd(), "stet-data", encodeURIComponent(host), "Nora");
  cpSync(sample(release, "node/laptop"), directory, { recursive: true });
  const expected: Expected = JSON.parse(readFileSync(sample(release, "expected.json"), "utf8"));
  const right = { url: `http://${host}/one/`, token: owner.token("Nora") };
  const wrong = { url: `http://${host}`, token: stranger.token("Nora") };
  function start(options: Options) {
    const stet = connect(options);
    t.after(() => stet.close());
    return stet;
  }
  async function syncs(options: Options) {
    const stet = start(options);
    const doc = await stet.open("node");
    await eventually(() => assert.deepEqual([doc.status.state, doc.delta()], ["saved", expected.merged]));
    await stet.close();
  }
  return { owner, link, directory, expected, right, wrong, start, syncs };
}

/** Writes in a manuscript with a release's own client, which no service of today lets sync. */
async function writeWith(release: string, options: Options, name: string) {
  const old = (await unpackClient(sample(release, "client"))).connect(options);
  await (await old.open(name)).insert(0, "Unsent.");
  await old.close();
}

for (const release of ["1.0.0", "1.1.0"])
  test(`what ${release} synced goes to the service that verifies it, and another is sent only proofs`, async (t) => {
    const { link, expected, right, wrong, start, syncs } = await sharedHost(t, release);
    await assert.rejects(start(wrong).open("node"), /does not know all of its manuscripts.*database: /);
    assert.deepEqual(link.asked, ["/v1/proofs"]);
    await syncs(right);

    link.online = false;
    assert.deepEqual((await start(right).open("node")).delta(), expected.merged);
    assert.deepEqual(await start(wrong).list(), []);
  });

test("a first start offline says what to pass, and that opens the directory", async (t) => {
  const { link, expected, right, start } = await sharedHost(t);
  link.online = false;
  const { message } = await start(right)
    .list()
    .catch((error) => error);
  const database = JSON.parse(/could not be asked.*the option database: (".*?")/.exec(message)![1]);
  assert.deepEqual((await start({ ...right, database }).open("node")).delta(), expected.laptop);
});

test("a first start with a token that is refused fetches another", async (t) => {
  const { right, wrong, syncs } = await sharedHost(t);
  await syncs({ ...right, token: wrong.token, getToken: () => right.token });
});

test("a directory that was filled for both services goes to neither", async (t) => {
  const { link, directory, right, wrong, start } = await sharedHost(t);
  await writeWith("1.0.0", wrong, "private");
  link.asked.length = 0;
  for (const options of [right, wrong]) await assert.rejects(start(options).open("node"), /has never synced/);
  assert.deepEqual(link.asked, []);

  // Now each has attested one manuscript, and may not see the other.
  const both = start({ ...wrong, token: stranger.token("Nora", "write", "private"), database: directory });
  const doc = await both.open("private");
  await doc.saved();
  await doc.insert(0, "Now "); // an edit takes what has been received to the disk
  await both.close();
  for (const options of [right, wrong]) await assert.rejects(start(options).open("node"), /does not know all/);
});

test("a directory that 1.1 gave to the right service opens offline, and sends once that has verified it", async (t) => {
  const { owner, link, right, start } = await sharedHost(t);
  link.online = false;
  await writeWith("1.1.0", right, "new");
  const doc = await start(right).open("new");
  const src = await doc.addImage(new Blob(["GIF89a new"]));
  await doc.edit([imageOp(src)]);
  link.online = true;
  await doc.saved();
  assert.match(await owner.api("GET", "new", "/content?format=delta"), /Unsent/);
  await owner.api("GET", "new", imagePath(src));
});

test("a directory that 1.1 gave to the wrong service sends it neither text nor images", async (t) => {
  const { link, directory, right, wrong, start, syncs } = await sharedHost(t);
  link.online = false;
  await writeWith("1.1.0", wrong, "new");
  link.asked.length = 0;
  const stet = start(wrong);
  const doc = await stet.open("node");
  await eventually(() => assert.ok(link.asked.filter((path) => path === "/v1/proofs").length > 1));
  link.online = true;
  await assert.rejects(doc.saved(), /does not know all of its manuscripts.*database: /);
  await stet.close();
  assert.deepEqual(new Set(link.asked.slice(link.asked.indexOf("/v1/proofs"))), new Set(["/v1/proofs"]));
  await syncs({ ...right, database: directory });
});

knownBug("KN140", "the option database", "a directory with a manuscript that never synced opens", async (t) => {
  const { directory, right, syncs } = await sharedHost(t);
  await writeWith("1.0.0", { ...right, database: directory }, "draft");
  await syncs(right);
});
