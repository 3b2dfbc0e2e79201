// Node's database: its lock, what it takes over from LevelDB, and system calls that fail.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import fs from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { tryLockByCommand } from "../src/lock.js";
import { eventually, newDir, seeded, Server } from "./harness.js";
import { openLevelDB, pairsIn } from "./leveldb.js";
import { connect, imageOp, imagePath, run } from "./package.js";
import { seeds } from "./random.js";
import { skip } from "./strace.js";

const offline = () => ({ url: "http://127.0.0.1:1", token: "", database: newDir() });
const fileIn = (directory: string, ending: string) =>
  join(
    directory,
    fs.readdirSync(directory).findLast((name) => name.endsWith(ending))!,
  );

test("a directory stays locked when its program has copied it", async (t) => {
  const options = offline();
  const stet = connect(options);
  t.after(() => stet.close());
  await (await stet.open("novel")).insert(0, "One.");
  fs.cpSync(options.database, newDir(), { recursive: true });
  const { until } = run(`
    const stet = connect(${JSON.stringify(options)});
    console.log(await stet.open("novel").then(() => "opened", (error) => error.message));
    await stet.close();`);
  assert.match(await until(/./), /in use by another client/);
});

test("a directory that LevelDB has open is left alone", async (t) => {
  const options = offline();
  const level = openLevelDB(options.database);
  await level.open();
  const stet = connect(options);
  t.after(() => Promise.all([stet.close(), level.close()]));
  await assert.rejects(stet.open("novel"), /in use by another client/);
});

test("without the addon, a lock lasts as long as its open file", { skip: process.platform !== "linux" }, () => {
  const path = join(newDir(), "LOCK");
  const [first, second] = [fs.openSync(path, "a+"), fs.openSync(path, "a+")];
  assert.ok(tryLockByCommand(first));
  fs.readFileSync(path);
  assert.ok(!tryLockByCommand(second));
  fs.closeSync(first);
  assert.ok(tryLockByCommand(second));
  fs.closeSync(second);
});

for (const seed of seeds(3))
  test(`all that LevelDB reads in its files is taken over, seed ${seed}`, async () => {
    const [below, directory] = [seeded(seed), newDir()];
    const level = openLevelDB(directory, { writeBufferSize: 256 << 10 });
    for (let round = 0; round < 4; round++) {
      await level.open();
      for (let i = 0; i < 300; i++) {
        const batch = level.batch();
        for (let n = 1 + below(4); n > 0; n--) {
          const [key, kinds] = [`wé\0${below(500)}`, below(2) ? 256 : 1];
          const value = Buffer.alloc(below(below(20) ? 300 : 80_000)).map(() => below(kinds));
          if (below(4)) batch.put(key, value as Buffer);
          else batch.del(key);
        }
        await batch.write();
      }
      await level.close();
    }
    const [log, copy] = [fileIn(directory, ".log"), newDir()];
    fs.truncateSync(log, Math.max(0, fs.statSync(log).size - below(2000))); // as a crash would
    fs.cpSync(directory, copy, { recursive: true });
    await level.open();
    const want = await level.iterator().all();
    await level.close();
    assert.deepEqual(await pairsIn(copy), want);
    assert.deepEqual(fs.readdirSync(copy), ["CURRENT", "LOCK", "laptop.db", "laptop.db.lock"]);
    assert.deepEqual(await pairsIn(copy), want);
  });

/** It has "a" in a table, and "b" and "c" in its log. */
async function smallLevelDB() {
  const level = openLevelDB(newDir());
  await level.put("a", Buffer.from("a"));
  await level.close().then(() => level.open());
  for (const key of ["b", "c"]) await level.put(key, Buffer.from(key));
  await level.close();
  return level.location;
}

for (const ending of [".log", ".ldb"])
  test(`a LevelDB with a damaged ${ending} is refused, and left whole`, async () => {
    const directory = await smallLevelDB();
    const [file, flip] = [fileIn(directory, ending), (byte: number, i: number) => (i === 10 ? ~byte : byte)];
    fs.writeFileSync(file, fs.readFileSync(file).map(flip));
    await assert.rejects(pairsIn(directory), /damaged/);
    fs.writeFileSync(file, fs.readFileSync(file).map(flip));
    assert.equal((await pairsIn(directory)).join(" "), "a,a b,b c,c");
  });

/** Opens a database under strace, and stores a key. It resolves with whether that was acknowledged, and the calls on its files. */
function storeKey(directory: string, key: string, flags: string[], ending = "database.close()") {
  const script = `
    const { Database } = await import(${JSON.stringify(new URL("../lib/database.js", import.meta.url).href)});
    const database = await Database.open(${JSON.stringify(directory)});
    const write = () => database.write([["${key}", Buffer.from("${key}")]]);
    try { write() } catch { write() }
    console.log("stored");
    ${ending};`;
  const made = ["", ".new"].flatMap((draft) =>
    ["", "-wal", "-journal", ".lock"].map((end) => `laptop.db${draft}${end}`),
  );
  const paths = ["", "CURRENT.new", ...made, ...fs.readdirSync(directory)].flatMap((name) => [
    "-P",
    join(directory, name),
  ]);
  return new Promise<{ stored: boolean; calls: string[] }>((resolve) =>
    execFile("strace", [...paths, ...flags, process.execPath, "--input-type=module", "-e", script], (_, out, trace) =>
      resolve({ stored: out.includes("stored"), calls: trace.match(/^\w+(?=\(.*\) += )/gm) ?? [] }),
    ),
  );
}

for (const start of ["a migration", "a start after a crash"])
  for (const fault of ["error=EIO", "signal=KILL"])
    test(`nothing is lost if any one system call of ${start}, a write or closing gets ${fault}`, { skip }, async () => {
      const original = await smallLevelDB();
      const hasCrashed = start !== "a migration";
      if (hasCrashed) assert.ok((await storeKey(original, "d", [], "process.exit()")).stored);
      async function attempt(...flags: string[]) {
        const directory = fs.realpathSync(newDir());
        fs.cpSync(original, directory, { recursive: true });
        const { stored, calls } = await storeKey(directory, "e", flags);
        const want = `^a,a b,b c,c${hasCrashed ? " d,d" : ""}( e,e)${stored ? "" : "?"}$`;
        assert.match((await pairsIn(directory)).join(" "), new RegExp(want), flags.join(" "));
        return calls;
      }
      const calls = await attempt();
      assert.ok(calls.length > 30);
      const faults = calls.map(
        (call, i) => `${call}:${fault}:when=${calls.slice(0, i + 1).filter((c) => c === call).length}`,
      );
      const work = async () => {
        while (faults.length > 0) await attempt("-e", `inject=${faults.pop()}`);
      };
      await Promise.all([work(), work(), work(), work()]);
    });

test("while its images cannot be read, a laptop does not say that all is saved", async (t) => {
  const server = await new Server().start();
  t.after(() => server.kill());
  const options = { ...offline(), token: server.admin };
  const first = connect(options);
  const written = await first.open("novel");
  const src = await written.addImage(new Blob(["GIF89a unsent"]));
  await written.edit([imageOp(src)]);
  await first.close();

  const [images, aside] = [join(options.database, "images"), join(options.database, "aside")];
  fs.renameSync(images, aside);
  fs.writeFileSync(images, "");
  const stet = connect({ ...options, url: server.url });
  t.after(() => stet.close());
  const doc = await stet.open("novel");
  await assert.rejects(doc.saved(), /images cannot be read/);
  await eventually(() => assert.deepEqual([stet.unsent?.[0].waiting, doc.status.state], [1, "syncing"]));

  fs.symlinkSync(aside, `${aside}.link`);
  fs.renameSync(`${aside}.link`, images);
  await eventually(() => doc.saved(), 90_000);
  await server.api("GET", "novel", imagePath(src));
});

test("an image is not saved while its directory is away", async (t) => {
  const server = await new Server().start();
  t.after(() => server.kill());
  const options = { ...offline(), token: server.admin };
  const first = connect(options);
  const written = await first.open("novel");
  const src = await written.addImage(new Blob(["GIF89a unsent"]));
  await written.edit([imageOp(src)]);
  await first.close();

  const [images, aside] = [join(options.database, "images"), join(options.database, "aside")];
  fs.renameSync(images, aside);
  const stet = connect({ ...options, url: server.url });
  t.after(() => stet.close());
  const doc = await stet.open("novel");
  await assert.rejects(doc.saved(), /images is missing. Put it back/);

  fs.renameSync(aside, images);
  await eventually(() => doc.saved(), 90_000);
  await server.api("GET", "novel", imagePath(src));
  await stet.close();

  fs.rmSync(images, { recursive: true }); // it has nothing unsent now
  const last = connect({ ...options, url: server.url });
  t.after(() => last.close());
  await (await last.open("novel")).saved();
});

test("a slow disk is not taken for a network that is down", { skip }, async (t) => {
  const server = await new Server().start();
  t.after(() => server.kill());
  await server.api("PUT", "novel", "/content?format=markdown", "A book.");
  const script = `
    const { connect } = await import(${JSON.stringify(new URL("../lib/node.js", import.meta.url).href)});
    const stet = connect(${JSON.stringify({ url: server.url, token: server.admin, database: newDir() })});
    const doc = await stet.open("novel");
    const first = doc.text();
    while (doc.status.missing) await new Promise((resolve) => setTimeout(resolve, 40));
    console.log(JSON.stringify([first, doc.text()]));
    process.kill(process.pid);`;
  const log = join(newDir(), "calls");
  const slowly = ["-f", "--seccomp-bpf", "-o", log, "-e", "trace=fsync,connect", "-e", "inject=fsync:delay_enter=2s"];
  const shown = await new Promise<string>((resolve) =>
    execFile("strace", [...slowly, process.execPath, "--input-type=module", "-e", script], (_, out) => resolve(out)),
  );
  const [first, last] = JSON.parse(shown);
  assert.equal(last, "\nA book.");
  const calls = fs.readFileSync(log, "utf8");
  const threadsOf = (call: string) => [...calls.matchAll(new RegExp(`^(\\d+) +${call}\\(`, "gm"))].map(([, id]) => id);
  const [dials, syncs] = [threadsOf("connect"), threadsOf("fsync")];
  assert.ok(dials.length > 0 && syncs.length > 0);
  assert.ok(!dials.some((thread) => syncs.includes(thread)), "a thread that dials waits for the disk");
  // On a busy machine the server itself may be so slow that the engine hangs up and dials again.
  if (dials.filter((thread) => thread === dials[0]).length === 1) assert.equal(first, last);
});
