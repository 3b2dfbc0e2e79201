// What the package stores and sends, under Node.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { cpSync, readdirSync, statSync } from "node:fs";
import http from "node:http";
import net from "node:net";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { Database } from "../src/database.js";
import { eventually, fetched, Network, newDir, Server, sleep } from "./harness.js";
import { knownBug } from "./known-bug.js";
import { connect, imageOp, imagePath, run } from "./package.js";
import { withoutSeals } from "./without-seals.js";

let server: Server;
before(async () => void (server = await new Server().start()));
after(() => server.kill());

// prlimit, from util-linux, makes a write stop part of the way, as a full disk does.
test("edits that are acknowledged after the disk was full survive a restart", { timeout: 60_000 }, async (t) => {
  const network = await Network.to(server);
  const options = { url: network.url, token: server.admin, database: newDir() };
  const { child, until, exited } = run(`
    const stet = connect(${JSON.stringify(options)});
    const doc = await stet.open("full");
    doc.on("notice", () => console.log("refused"));
    await doc.saved();
    console.log("ready");
    for await (const word of (await import("node:readline")).createInterface(process.stdin))
      doc.insert(doc.length, word + " ").then(() => console.log("acknowledged"));
    await stet.close();`);
  t.after(() => child.kill());
  const type = (word: string) => child.stdin.write(`${word}\n`);
  const limitFiles = (bytes: number | string) => execFileSync("prlimit", [`--pid=${child.pid}`, `--fsize=${bytes}:`]);
  await until(/ready/);
  network.online = false;
  type("before");
  await until(/acknowledged/);
  await sleep(1000);

  const log = readdirSync(options.database).find((file) => file.endsWith("-wal"));
  limitFiles(log ? statSync(join(options.database, log)).size + 20 : 20);
  type("during");
  await until(/refused/);
  limitFiles("unlimited");
  await until(/acknowledged/);
  type("after");
  await until(/acknowledged/);
  child.stdin.end();
  await exited;

  const again = connect(options);
  t.after(() => again.close());
  assert.equal((await again.open("full")).text(), "before during after ");
});

knownBug("CL4", "the disk has refused a key", "a megabyte is room enough for 400 keys", async (t) => {
  const options = { url: server.url, token: server.admin, database: newDir() };
  const { child, until } = run(`
    const doc = await connect(${JSON.stringify(options)}).open("tight");
    doc.on("notice", (notice) => console.log("refused: " + JSON.stringify(notice)));
    await doc.saved();
    console.log("ready");
    await new Promise((resolve) => process.stdin.once("data", resolve));
    for (let i = 0; i < 400; i++) await doc.insert(doc.length, "a");
    console.log("acknowledged");`);
  t.after(() => child.kill());
  await until(/ready/);
  execFileSync("prlimit", [`--pid=${child.pid}`, `--fsize=${1 << 20}:`]);
  child.stdin.write("\n");
  const outcome = await until(/refused|acknowledged/);
  assert.ok(outcome === "acknowledged", `the disk has refused a key; ${outcome}`);
});

/** A laptop with an image in a manuscript, all saved. */
async function withImage(name: string) {
  const network = await Network.to(server);
  const stet = connect({ url: network.url, token: server.admin, database: newDir() });
  const doc = await stet.open(name);
  await doc.insert(0, "See ");
  await doc.saved();
  const src = await doc.addImage(new Blob([`GIF89a${name}`]));
  await doc.edit([imageOp(src)]);
  await doc.saved();
  return { network, stet, doc, src };
}

test("an image that is pasted from another manuscript offline is sent, though that is closed", async (t) => {
  const { network, stet, src } = await withImage("source");
  t.after(() => stet.close());
  const target = await stet.open("target");
  await target.insert(0, "See ");
  await target.saved();
  network.online = false;
  await target.edit([imageOp(src)]);
  await sleep(1000);
  await target.close();
  network.online = true;
  await eventually(async () => assert.match(await server.api("GET", "target", "/content?format=delta"), /sha256/));
  await eventually(() => assert.deepEqual(stet.unsent, [])); // the editor now says "Saved"
  await eventually(() => server.api("GET", "target", imagePath(src)), 15_000);
});

test("leaving a manuscript does not destroy the only copy of an image that the service has lost", async (t) => {
  const { network, stet, doc, src } = await withImage("restored");
  t.after(() => stet.close());
  await sleep(1000);
  await doc.close();
  network.online = false;
  await server.api("DELETE", "restored", imagePath(src)); // as a restore from an older backup does
  network.online = true;
  await stet.leave("restored");
  await eventually(() => server.api("GET", "restored", imagePath(src)), 15_000);
});

test("a laptop that has left a manuscript says so again after a restore, even if it has restarted", async (t) => {
  const [data, restored, backup] = [newDir(), join(newDir(), "data"), join(newDir(), "backup.stet")];
  const lost = await new Server(data).start();
  t.after(() => lost.kill());
  const options = { token: lost.admin, database: newDir(), name: "leaver" };
  const stet = connect({ ...options, url: lost.url });
  const doc = await stet.open("left");
  await doc.insert(0, "Saved.").then(() => doc.saved());
  await doc.close();
  execFileSync(lost.binary, ["backup", backup, "--server", lost.url, "--token", lost.admin], { stdio: "pipe" });
  await stet.leave("left");
  await stet.close();

  await lost.kill();
  execFileSync(lost.binary, ["restore", backup, "--no-revocations", "--data", restored], { stdio: "pipe" });
  cpSync(join(data, "secret"), join(restored, "secret"));
  const found = await new Server(restored).start();
  t.after(() => found.kill());
  assert.match(await found.api("GET", "left", ""), /leaver"/);
  const again = connect({ ...options, url: found.url });
  t.after(() => again.close());
  assert.deepEqual(await again.list(), []);
  await eventually(async () => assert.doesNotMatch(await found.api("GET", "left", ""), /leaver"/), 60_000);
});

test("a laptop that has left waits for its own edits after a restore, and takes new ones meanwhile", async (t) => {
  const [data, restored, backup] = [newDir(), join(newDir(), "data"), join(newDir(), "backup.stet")];
  const lost = await new Server(data).start();
  t.after(() => lost.kill());
  const laptop = (name: string) => {
    const options = { token: lost.token(name), database: newDir() };
    return ({ url }: Server) => connect({ ...options, url });
  };
  const [startAnn, startBen] = [laptop("ann"), laptop("ben")];
  let [ann, ben] = [startAnn(lost), startBen(lost)];
  t.after(() => Promise.all([ann.close(), ben.close()]));
  const hers = await ann.open("left");
  await hers.insert(0, "One.").then(() => hers.saved());
  execFileSync(lost.binary, ["backup", backup, "--server", lost.url, "--token", lost.admin], { stdio: "pipe" });
  let his = await ben.open("left");
  await eventually(() => assert.equal(his.text(), "One."));
  await his.insert(4, " Two.").then(() => his.saved());
  await his.close();
  await ben.leave("left");
  await eventually(() => assert.equal(hers.text(), "One. Two."), 60_000);
  await hers.insert(9, " Three.").then(() => hers.saved()); // so his word is on her disk
  await Promise.all([ann.close(), ben.close()]);

  await lost.kill();
  execFileSync(lost.binary, ["restore", backup, "--no-revocations", "--data", restored], { stdio: "pipe" });
  cpSync(join(data, "secret"), join(restored, "secret"));
  const found = await new Server(restored).start();
  t.after(() => found.kill());
  ben = startBen(found);
  his = await ben.open("left");
  assert.deepEqual([his.text(), his.status.missing], ["", true]);
  await eventually(() => assert.ok(his.status.awaitsOwnEdits)); // `open` does not wait for a server that is slow
  assert.deepEqual([his.text(), his.status.missing], ["", true]);
  await his.insert(0, " Four.");
  ann = startAnn(found);
  await ann.open("left");
  await his.saved();
  assert.match(his.text(), /Two/);
  assert.match(his.text(), /Four/);
  await eventually(() => assert.ok(!his.status.awaitsOwnEdits), 60_000);
  await eventually(() => assert.equal(his.text().replace(" Four.", ""), "One. Two. Three."), 60_000);
});

test("a comment that is added after a fallback does not make itself and the one before vanish", async (t) => {
  const network = await Network.to(server);
  const start = (url: string) => connect({ url, token: server.admin, database: newDir() });
  const [ann, ben] = [start(network.url), start(server.url)];
  t.after(() => Promise.all([ann.close(), ben.close()]));
  await server.api("PUT", "again", "/content?format=markdown", "The first draft.");
  const hers = await ann.threads(await ann.open("again"));
  await hers.start(0, 0, "old", { id: "a" });
  await hers.saved();
  network.online = false;
  await hers.start(0, 0, "offline", { id: "b" });

  await server.api("DELETE", "again", "");
  for (const name of ["again", "again/comments"]) await server.api("PUT", name, "");
  const his = await ben.threads(await ben.open("again"));
  const remarks = async () => (await his.list()).flatMap(({ remarks }) => remarks.map(({ text }) => text));
  network.online = true;
  // No remark passes into another book. So hers is put there as a fallback adds a paragraph: after a line break, and with none at its end.
  const notes = await ann.open("again/comments");
  await eventually(async () => assert.equal((await notes.copies()).length, 1), 45_000);
  await notes.saved();
  assert.equal(notes.text(), "");
  const [{ delta }] = await notes.copies();
  const lines = delta.map(({ insert }) => insert).join("");
  const insert = `\n${lines.split("\n").find((line) => line.includes("offline"))}`;
  await notes.edit([{ insert, attributes: { recovered: true } }]);
  await eventually(async () => assert.deepEqual(await remarks(), ["offline"]), 45_000);
  await his.start(0, 0, "later", { id: "c" });
  await his.saved();
  assert.deepEqual(await remarks(), ["offline", "later"]);
});

test("a manuscript whose local copy is damaged can be discarded, and fetched again", async (t) => {
  const options = { url: server.url, token: server.admin, database: newDir() };
  const first = connect(options);
  const doc = await first.open("damaged");
  await doc.insert(0, "All of this is saved.");
  await doc.saved();
  await first.close();

  const db = await Database.open(options.database);
  const [[key], [value]] = [db.keys("w"), db.values("w")];
  value[5] ^= 1;
  db.write([[key, value]]);
  db.close();

  const stet = connect(options);
  t.after(() => stet.close());
  await stet.discard("damaged");
  assert.equal((await fetched(stet.open("damaged"))).text(), "All of this is saved.");
});

test("discarding a manuscript also removes the copies that its fallbacks kept", async (t) => {
  const network = await Network.to(server);
  const stet = connect({ url: network.url, token: server.admin, database: newDir() });
  t.after(() => stet.close());
  const doc = await stet.open("copies");
  await doc.insert(0, "A secret");
  await doc.saved();
  network.online = false;
  await doc.insert(8, " book");
  await server.api("DELETE", "copies", `/laptops/${(await doc.storage()).pins.find((pin) => pin.mine)!.id}`);
  network.online = true;
  await eventually(async () => assert.equal((await doc.copies()).length, 1));
  await doc.saved();
  await doc.close();
  await stet.discard("copies");
  assert.deepEqual(await (await stet.open("copies")).copies(), []);
});

test("two services at one host have a default database each", { timeout: 60_000 }, async (t) => {
  const other = await new Server().start();
  t.after(() => other.kill());
  // A reverse proxy, with one service under /one/ and the other under /two/.
  const proxy = net.createServer((near) =>
    near
      .on("error", () => {})
      .once("data", (data) => {
        const request = data.toString("latin1");
        const far = net.connect(Number(new URL((/^\S+ \/one\//.test(request) ? server : other).url).port), "127.0.0.1");
        far.on("error", () => {}).write(request.replace(/ \/(one|two)\//, " /"), "latin1");
        near.pipe(far).pipe(near);
      }),
  );
  await once(proxy.listen(0, "127.0.0.1").unref(), "listening");
  const host = `http://127.0.0.1:${(proxy.address() as net.AddressInfo).port}`;
  const { child, until } = run(
    `const one = connect(${JSON.stringify({ url: `${host}/one/`, token: server.token("ann") })});
    const mine = await one.open("novel");
    await mine.insert(0, "For the first service only.");
    await mine.saved();
    await one.close();
    const two = connect(${JSON.stringify({ url: `${host}/two/`, token: other.token("ann") })});
    const doc = await two.open("novel");
    await doc.insert(0, "Two.");
    await doc.saved();
    await two.close();
    console.log("done");`,
    [],
    newDir(),
  );
  t.after(() => child.kill());
  await until(/done/);
  assert.doesNotMatch(await other.api("GET", "novel", "/content?format=delta"), /first service/);
});

for (const how of ["under another spelling", "by another process, after a second client was turned away"])
  test(`acknowledged edits survive an attempt to open the directory ${how}`, async (t) => {
    const network = await Network.to(server);
    network.online = false;
    const options = { url: network.url, token: server.admin, database: newDir() };
    const first = connect(options);
    const doc = await first.open("locked");
    await doc.insert(0, "one ");

    const isSpelling = how.includes("spelling");
    const second = connect({ ...options, database: options.database + (isSpelling ? "/" : "") });
    await second.open("locked").catch(() => {});
    await second.close();
    if (!isSpelling) {
      const script = `const stet = connect(${JSON.stringify(options)});
        await stet.open("locked").catch(() => {});
        await stet.close();`;
      await run(script).exited;
    }

    await doc.insert(4, "two");
    await first.close();
    const again = connect(options);
    t.after(() => again.close());
    assert.equal((await again.open("locked")).text(), "one two");
  });

test("two notes on one line are both read", async (t) => {
  const stet = connect({ url: server.url, token: server.admin, database: newDir() });
  t.after(() => stet.close());
  const threads = await stet.threads(await stet.open("joined"));
  const notes = threads.manuscript;
  const note = (thread: string, text: string) => JSON.stringify({ thread, id: thread, at: 1, by: "Ann", text });
  await notes.insert(0, `${note("a", '}{"thread":')}${note("b", "second")}\n`);
  assert.deepEqual(
    (await threads.list()).map(({ id }) => id),
    ["a", "b"],
  );
});

test("a remark that two imports have written is read once, and does not reopen its thread", async (t) => {
  const stet = connect({ url: server.url, token: server.admin, database: newDir() });
  t.after(() => stet.close());
  const threads = await stet.threads(await stet.open("repeated"));
  const notes = threads.manuscript;
  const note = (rest: object) => `${JSON.stringify({ thread: "a", id: "1", at: 1, by: "Ann", ...rest })}\n`;
  await notes.insert(0, note({ text: "Why?" }) + note({ id: "2", resolved: true }) + note({ text: "Why?", at: 2 }));
  const [{ remarks, resolved }] = await threads.list();
  assert.deepEqual([remarks.length, resolved], [1, true]);
});

/** What each of some services at one host finds in turn, after release 1.0 has left unsent text in its default directory. */
async function textsAfterRelease1(paths: string[]): Promise<string[]> {
  const [cwd, token] = [newDir(), server.token("ann")];
  const older = connect({ url: "http://127.0.0.1:1", token, database: join(cwd, "stet-data/127.0.0.1%3A1/ann") });
  await (await older.open("novel")).insert(0, "Unsent.");
  await older.close();
  const { until } = run(
    `const texts = [];
    for (const path of ${JSON.stringify(paths)}) {
      try {
        const stet = connect({ url: "http://127.0.0.1:1" + path, token: ${JSON.stringify(token)} });
        texts.push((await stet.open("novel")).text());
        await stet.close();
      } catch (error) {
        texts.push(/Stet 1.0 did not record.*database: /.test(error.message) ? "asked" : error.message);
      }
    }
    console.log(JSON.stringify(texts));`,
    [],
    cwd,
  );
  return JSON.parse(await until(/./));
}

test("a default directory that 1.0 filled for a service under a path is not given to one at the root", async () => {
  assert.deepEqual(await textsAfterRelease1(["/", "/one/"]), ["asked", "asked"]);
});

test("promises settle when the client is closed, or the service refuses", async () => {
  const stet = connect({ url: server.url, token: server.admin, database: newDir() });
  const doc = await stet.open("settled");
  await doc.insert(0, "Saved.");
  await doc.saved();
  await server.api("DELETE", "settled", "");
  await eventually(() => assert.ok(doc.status.error, "it is refused"));
  await doc.insert(0, "Unsent.");
  await doc.close();
  await assert.rejects(doc.saved());
  await assert.rejects(stet.leave("settled"), /deleted/);
  assert.equal((await stet.list())[0].waiting, 1);
  await Promise.all([assert.rejects(stet.open("late"), /closed/), stet.close()]);
});

test("leaving a deleted manuscript removes its images too", async (t) => {
  const { stet, doc } = await withImage("erased");
  t.after(() => stet.close());
  await doc.close();
  await server.api("DELETE", "erased", "");
  await stet.leave("erased");
  await eventually(async () => assert.deepEqual([await stet.list(), stet.unsent], [[], []]));
});

/** A way to the server on which the API for images gives some answer in its place, while one is set. */
async function gateway() {
  const gate = { url: "", answer: undefined as [status: number, body: string] | undefined };
  const port = Number(new URL(server.url).port);
  const proxy = http.createServer((request, response) => {
    const { method, url: path, headers } = request;
    const mark = gate.answer?.[1].startsWith("{") ? { "Stet-Api": "2" } : {}; // JSON stands for the service's own
    if (gate.answer) return void response.writeHead(gate.answer[0], mark).end(gate.answer[1]);
    const far = http.request({ host: "127.0.0.1", port, method, path, headers }, (answer) =>
      answer.pipe(response.writeHead(answer.statusCode!, answer.headers)),
    );
    request.pipe(far.on("error", () => response.destroy()));
  });
  proxy.on("upgrade", ({ method, url, headers }, near: net.Socket) => {
    const far = net.connect(port, "127.0.0.1");
    const lines = Object.entries(headers).map(([name, value]) => `${name}: ${value}\r\n`);
    far.write(`${method} ${url} HTTP/1.1\r\n${lines.join("")}\r\n`);
    for (const socket of [near, far]) socket.unref().on("error", () => {});
    near.pipe(far).pipe(near);
  });
  await once(proxy.listen(0, "127.0.0.1").unref(), "listening");
  gate.url = `http://127.0.0.1:${(proxy.address() as net.AddressInfo).port}`;
  return gate;
}

for (const [who, body] of [
  ["a proxy", "default backend - 404"],
  ["a service that is not recovered yet", JSON.stringify({ error: "there is no manuscript" })],
])
  test(`a 404 from ${who} does not destroy the unsent image of a manuscript that was left`, async (t) => {
    const gate = await gateway();
    const stet = connect({ url: gate.url, token: server.admin, database: newDir() });
    t.after(() => stet.close());
    const doc = await stet.open(who);
    await doc.insert(0, "See ");
    await doc.saved();
    gate.answer = [404, body];
    const src = await doc.addImage(new Blob([`GIF89a${who}`]));
    await doc.edit([imageOp(src)]);
    await doc.close();
    await stet.leave(who).catch((error) => assert.match(error.message, /images stay/));
    assert.deepEqual(await stet.list(), [{ name: who, waiting: 1 }]);
    gate.answer = undefined;
    await eventually(() => server.api("GET", who, imagePath(src)));
    await eventually(async () => assert.deepEqual([await stet.list(), stet.unsent], [[], []]));
  });

test("the unsent image of a deleted manuscript stays until that is discarded", async (t) => {
  const { stet, doc } = await withImage("withdrawn");
  t.after(() => stet.close());
  await server.api("DELETE", "withdrawn", "");
  await doc.addImage(new Blob(["GIF89a late"]));
  await doc.close();
  await assert.rejects(stet.leave("withdrawn"), /images/);
  assert.deepEqual(await stet.list(), [{ name: "withdrawn", waiting: 1 }]);
  await stet.discard("withdrawn");
  await eventually(async () => assert.deepEqual([await stet.list(), stet.unsent], [[], []]));
});

test("a leaving that ends after the manuscript was opened again removes none of its images", async (t) => {
  const network = await Network.to(await withoutSeals(server));
  const stet = connect({ url: network.url, token: server.admin, database: newDir() });
  t.after(() => stet.close());
  let doc = await stet.open("reopened");
  const early = await doc.addImage(new Blob(["GIF89a early"]));
  await doc.insert(0, "See ");
  await doc.saved();
  await doc.close();
  const leaving = stet.leave("reopened");
  await eventually(async () => assert.deepEqual(await stet.list(), []));

  doc = await stet.open("reopened");
  const late = await doc.addImage(new Blob(["GIF89a late"]));
  await doc.edit([imageOp(early), imageOp(late)]);
  await doc.saved();
  await doc.image(early);
  network.online = false;
  await leaving;
  for (const src of [late, early]) await doc.image(src, AbortSignal.timeout(10_000));
});

test("a closed manuscript gives back the images that it shows, and no others", async (t) => {
  const { network, stet, doc, src } = await withImage("closed");
  t.after(() => stet.close());
  const removed = await doc.addImage(new Blob(["GIF89a removed"]));
  await doc.edit([imageOp(removed)]);
  await doc.delete(0, 1);
  await doc.saved();
  await doc.close();
  network.online = false;
  for (const lost of [src, removed]) await server.api("DELETE", "closed", imagePath(lost));
  network.online = true;
  await eventually(() => server.api("GET", "closed", imagePath(src)));
  await stet.leave("closed");
  await assert.rejects(server.api("GET", "closed", imagePath(removed)), /404/);
});

// A browser may freeze a tab in the background, and then discard it, while another tab's engine goes on.
test("a fallback is announced again if its page ended without hearing of it", async (t) => {
  const network = await Network.to(server);
  const options = { url: network.url, token: server.admin, database: newDir() };
  const { child, until, exited } = run(`
    const doc = await connect(${JSON.stringify(options)}).open("frozen");
    await doc.insert(0, "A saved");
    await doc.saved();
    console.log("pin", (await doc.storage()).pins.find((pin) => pin.mine).id);
    await new Promise((resolve) => process.stdin.once("data", resolve));
    await doc.insert(7, " book");
    console.log("frozen");
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0);`);
  t.after(() => child.kill("SIGKILL"));
  const [, pin] = (await until(/^pin/)).split(" ");
  network.online = false;
  child.stdin.write("\n");
  await until(/frozen/);
  await server.api("DELETE", "frozen", `/laptops/${pin}`);
  network.online = true;
  await eventually(async () => assert.match(await server.api("GET", "frozen", "/content"), /book/));
  child.kill("SIGKILL");
  await exited;

  const stet = connect(options);
  t.after(() => stet.close());
  for (const expected of [["fallback"], []]) {
    const [doc, notices] = [await stet.open("frozen"), [] as string[]];
    doc.on("notice", ({ kind }) => notices.push(kind));
    await doc.saved();
    assert.deepEqual(notices, expected);
    await doc.close();
  }
});

test("leaving keeps the copy from a fallback until the writer has been told of it", async (t) => {
  const network = await Network.to(server);
  const stet = connect({ url: network.url, token: server.admin, database: newDir() });
  t.after(() => stet.close());
  const doc = await stet.open("untold");
  await doc.insert(0, "A saved");
  await doc.saved();
  network.online = false;
  await doc.insert(7, " book");
  await server.api("DELETE", "untold", `/laptops/${(await doc.storage()).pins.find((pin) => pin.mine)!.id}`);
  await doc.close();
  network.online = true;
  await eventually(async () => assert.match(await server.api("GET", "untold", "/content"), /book/));
  assert.deepEqual(await stet.leave("untold"), { keptCopies: true });

  const unlistened = await stet.open("untold"); // as when a page is left before its editor has been drawn
  await unlistened.saved();
  await unlistened.close();
  assert.deepEqual(await stet.leave("untold"), { keptCopies: true });

  const [again, notices] = [await stet.open("untold"), [] as string[]];
  again.on("notice", ({ kind }) => notices.push(kind));
  await again.saved();
  assert.deepEqual([notices, (await again.copies()).length], [["fallback"], 1]);
  await again.close();
  assert.deepEqual(await stet.leave("untold"), { keptCopies: false });
  assert.deepEqual(await (await stet.open("untold")).copies(), []);
});

test("`unsent` is never empty while an edit is not saved", async (t) => {
  const network = await Network.to(server);
  network.online = false;
  const stet = connect({ url: network.url, token: server.admin, database: newDir() });
  t.after(() => stet.close());
  // The engine spaces its reports, and each opening has just had one.
  for (const name of ["at once 1", "at once 2", "at once 3"]) {
    const doc = await stet.open(name);
    const isListed = () => stet.unsent?.some((summary) => summary.name === name);
    const written = doc.insert(0, "A word");
    assert.ok(isListed(), "on its way to the disk");
    await written;
    await doc.close();
    assert.ok(isListed(), "on the disk");
  }
  network.online = true;
  await eventually(() => assert.deepEqual(stet.unsent, []));
});

test("a leave fails if its edits are discarded while it waits", async (t) => {
  const { network, stet, doc } = await withImage("overtaken");
  t.after(() => stet.close());
  network.online = false;
  await doc.insert(0, "Unsent. ");
  await doc.close();
  await Promise.all([assert.rejects(stet.leave("overtaken"), /discarded/), stet.discard("overtaken")]);
});

test("leaving or discarding what the laptop does not hold neither makes it nor pins it", async (t) => {
  const { stet, doc } = await withImage("held");
  t.after(() => stet.close());
  await server.api("PUT", "never held", "/content", "A book.", "text/markdown");
  for (const name of ["never held", "never made"]) {
    assert.deepEqual(await stet.leave(name), { keptCopies: false });
    await stet.discard(name);
  }
  await doc.insert(0, "After that. ");
  await doc.saved();
  assert.deepEqual(JSON.parse(await server.api("GET", "never held", "")).pins, []);
  await assert.rejects(server.api("GET", "never made", ""), /404/);
  assert.deepEqual(await stet.list(), [{ name: "held", waiting: 0 }]);
});

test("`unsent` says why the service refuses a closed manuscript's image", async (t) => {
  const stet = connect({ url: server.url, token: server.token("Di"), database: newDir() });
  t.after(() => stet.close());
  const doc = await stet.open("demoted");
  const src = await doc.addImage(new Blob(["GIF89a demoted"]));
  await doc.edit([imageOp(src)]);
  await doc.saved();
  stet.setToken(server.token("Di", "read"));
  await doc.addImage(new Blob(["GIF89a demoted"]));
  await doc.close();
  await eventually(() => assert.match(String(stet.unsent?.[0]?.error), /image cannot be saved/));
});

test("an image that is put in the text while the service refuses it is not called saved", async (t) => {
  const stet = connect({ url: server.url, token: server.admin, database: newDir() });
  t.after(() => stet.close());
  const doc = await stet.open("refused meanwhile");
  await doc.insert(0, "See ");
  await doc.saved();

  // The first upload is refused once the image is in the text. Later rounds fail, so that none mends the first.
  let [src, rounds] = ["", 0];
  const realFetch = globalThis.fetch;
  t.mock.method(globalThis, "fetch", async (...[url, init]: Parameters<typeof fetch>) => {
    if (!String(url).includes("/images")) return realFetch(url, init);
    if (init?.method === "POST") return ++rounds > 1 ? new Response("", { status: 502 }) : realFetch(url, init);
    await doc.edit([imageOp(src)]);
    return Response.json({ error: "no room" }, { status: 429, headers: { "Stet-Api": "2" } });
  });
  src = await doc.addImage(new Blob(["GIF89a refused meanwhile"]));
  await eventually(() => assert.ok(rounds > 1));
  assert.match(String(doc.status.error), /no room/);
  assert.notEqual(doc.status.state, "saved");
});
