// The built package under Node.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { after, before, test } from "node:test";
import type * as Package from "../src/node.js";
import { openSQLite } from "../src/worker/sqlite.js";
import { eventually, fetched, Network, newDir, seeded, Server } from "./harness.js";

const built = new URL("../lib/node.js", import.meta.url).href;
const { connect }: typeof Package = await import(built);

let server: Server;
before(async () => void (server = await new Server().start()));
after(() => server.kill());

const laptop = (options: Partial<Package.Options> = {}) =>
  connect({ url: server.url, token: server.admin, database: newDir(), ...options });

test("every acknowledged edit survives kill -9, and is sent later", async (t) => {
  const [database, network] = [newDir(), await Network.to(server)];
  network.online = false;
  const script = `
    const { connect } = await import(${JSON.stringify(built)});
    const doc = await connect(${JSON.stringify({ url: network.url, token: server.admin, database })}).open("crash");
    for (let i = 0; ; i++) await doc.insert(doc.length, i + " ").then(() => console.log(i));`;
  const child = spawn(process.execPath, ["--input-type=module", "-e", script], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  const exited = once(child, "exit");
  let last = -1;
  for await (const line of createInterface(child.stdout)) if ((last = Number(line)) === 50) child.kill("SIGKILL");
  await exited;

  const [again, other] = [laptop({ database }), laptop()];
  t.after(() => Promise.all([again.close(), other.close()]));
  const doc = await again.open("crash");
  assert.ok(last >= 50 && doc.text().startsWith(Array.from({ length: last + 1 }, (_, i) => `${i} `).join("")));
  await doc.saved();
  assert.equal((await fetched(other.open("crash"))).text(), doc.text());
  await assert.rejects(laptop({ database }).open("crash"), /in use by another client/);
});

test("edits that cross on the way to the worker converge", async (t) => {
  const [one, two] = [laptop(), laptop()];
  t.after(() => Promise.all([one.close(), two.close()]));
  const docs = [await one.open("cross"), await one.open("cross"), await two.open("cross")];
  const notices: Package.Notice[] = [];
  for (const doc of docs) doc.on("notice", (notice) => notices.push(notice));
  const random = seeded(2);
  for (let i = 0; i < 1500; i++) {
    const doc = docs[random(3)];
    const at = random(doc.length + 1);
    const n = Math.min(random(5), doc.length - at);
    const marks: Package.Attributes[] = [
      { bold: true },
      { bold: null },
      { link: `u${i}` },
      { comment: { c: true } },
      { comment: { c: null } },
      { block: "heading" },
      { mine: i },
    ];
    const actions = [
      () => doc.insert(at, "a😀\n".repeat(2), random(2) ? marks[0] : undefined),
      () => doc.delete(at, n),
      () => doc.format(at, n, marks[random(marks.length)]),
      () => doc.undo(),
      () => doc.redo(),
    ];
    const done = actions[random(actions.length)]();
    if (random(20) === 0) await done;
  }
  await eventually(async () => {
    await Promise.all(docs.map((doc) => doc.saved()));
    const fresh = await two.open("cross");
    for (const doc of docs) assert.deepEqual(doc.delta(), fresh.delta());
  });
  assert.deepEqual(notices, []);
});

test("bad input is an error, and a laptop can leave", async (t) => {
  const [stet, stranger] = [laptop(), laptop({ token: "nonsense" })];
  t.after(() => Promise.all([stet.close(), stranger.close()]));
  await assert.rejects(stet.open(""), /name must be/);
  const refused = await stranger.open("other");
  await refused.insert(0, "written anyway");
  await assert.rejects(refused.saved(), /token/);
  stranger.setToken(server.admin);
  await refused.saved();
  const doc = await stet.open("errors");
  assert.throws(() => doc.delete(0, 1), RangeError);
  assert.throws(() => doc.edit([{ retain: -1 }]), TypeError);
  await doc.insert(0, "kept");
  await assert.rejects(doc.insert(0, "x", { link: "x".repeat(20_000) }), /value must be/);
  await eventually(() => assert.equal(doc.text(), "kept"));
  await doc.close();
  await stet.leave("errors");
  assert.deepEqual(await stet.list(), []);
  assert.equal((await fetched(stet.open("errors"))).text(), "kept");
});

test("a closed manuscript's waiting edits are not denied, and its fallback is announced later", async (t) => {
  const [database, network, other] = [newDir(), await Network.to(server), laptop()];
  let stet = laptop({ database, url: network.url, name: "lost", token: server.token("lee") });
  t.after(() => Promise.all([stet.close(), other.close()]));
  const [mine, theirs] = [await stet.open("closed"), await other.open("closed")];
  await mine.insert(0, "saved and ");
  await mine.saved();
  network.online = false;
  await mine.insert(10, "unsent");
  await stet.close();
  stet = laptop({ database, url: network.url, token: server.token("lee") });
  assert.notEqual((await stet.list())[0].waiting, 0);
  await eventually(async () => assert.deepEqual(await stet.list(), [{ name: "closed", waiting: 1 }]));

  const { pins } = await theirs.storage();
  await server.api("DELETE", "closed", `/laptops/${pins.find((pin) => !pin.mine)!.id}`);
  network.online = true;
  await eventually(() => assert.equal(theirs.text(), "saved and unsent"));
  const [again, notices] = [await stet.open("closed"), [] as string[]];
  again.on("notice", ({ kind }) => notices.push(kind));
  await again.saved();
  assert.deepEqual(notices, ["fallback"]);
});

test("a token is renewed by the callback, before it expires and after the service has refused it", async () => {
  const mint = () => server.mint("kim", "--write", "*", "--ttl", "3s");
  let [calls, reachable] = [0, true];
  const first = server.mint("kim", "--write", "*");
  const getToken = async () => (calls++, reachable ? mint() : assert.fail("the application's backend is down"));
  const stet = laptop({ token: first, getToken });
  const doc = await stet.open("renewed");
  const untilSaved = () => eventually(() => assert.deepEqual([doc.status.state, stet.unsent], ["saved", []]));
  await untilSaved();
  assert.equal(calls, 0);

  reachable = false;
  await server.revoke(first);
  await eventually(() => assert.ok(calls > 0));
  await doc.insert(0, "waited");
  await eventually(() =>
    assert.deepEqual(
      stet.unsent!.map(({ name, waiting }) => [name, waiting]),
      [["renewed", 1]],
    ),
  );
  reachable = true;
  await untilSaved();

  const before = calls;
  await eventually(() => assert.ok(calls >= before + 2));
  await doc.insert(6, " and went on");
  await untilSaved();
  assert.throws(() => stet.setToken(server.token("somebody else")), /this laptop is kim's/);
  await stet.close();
});

test("a leaving ends only once its note is sealed, and so no longer has the name", async () => {
  const [database, network] = [newDir(), await Network.to(server)];
  network.rate = 2000;
  const stet = laptop({ database, url: network.url });
  const doc = await stet.open("sealed-name");
  await doc.insert(0, "saved");
  await doc.saved();
  await doc.close();
  await stet.leave("sealed-name");
  await stet.close();
  const disk = await openSQLite(database);
  const notes = Buffer.from((await disk.sessions(""))!, "base64");
  await disk.close();
  assert.ok(!notes.includes("sealed-name"));
});

test("leaving keeps the copy until its edits are saved, also across a restart", async (t) => {
  const [database, network, other] = [newDir(), await Network.to(server), laptop()];
  let stet = laptop({ database, url: network.url });
  t.after(() => Promise.all([stet.close(), other.close()]));
  const doc = await stet.open("leaving");
  await doc.insert(0, "saved");
  await doc.saved();
  network.online = false;
  await doc.insert(5, " and unsent");
  await doc.close();
  const leaving = stet.leave("leaving").then(
    () => assert.fail("it has left while offline"),
    () => {},
  );
  assert.equal((await stet.list()).length, 1);
  await stet.close();
  await leaving;

  stet = laptop({ database, url: network.url });
  assert.equal((await stet.list()).length, 1);
  network.online = true;
  await stet.leave("leaving");
  assert.deepEqual(await stet.list(), []);
  assert.equal((await fetched(other.open("leaving"))).text(), "saved and unsent");
});
