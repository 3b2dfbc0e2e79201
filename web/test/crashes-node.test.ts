// Node's database on a disk that fills and empties at random, under a process that is killed at random.

import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { once } from "node:events";
import { readdirSync, rmSync, statfsSync, statSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test, type TestContext } from "node:test";
import { pause, Promises, roundsPerDisk } from "./crashes.js";
import { awaitOutput, kill, newDir, seeded, sleep, start } from "./harness.js";
import { turnIntoLevelDB } from "./leveldb.js";
import { seeds } from "./random.js";

const built = new URL("../lib/node.js", import.meta.url).href;
const mount = (dir: string) => ["-rm", "sh", "-c", `mount -t tmpfs -o size=16m none ${dir} && echo mounted && read _`];
const canMount = spawnSync("unshare", mount(newDir()), { input: "\n" }).status === 0;
const canLimit = spawnSync("prlimit", ["--version"]).status === 0;

/** A small file system of its own, if this user may have one, and otherwise a plain directory. */
async function smallDisk(t: TestContext) {
  const dir = newDir();
  if (!canMount) return { dir, fromOutside: dir, enter: [], fill() {}, empty() {} };
  const holder = start("unshare", mount(dir));
  t.after(() => kill(holder));
  await awaitOutput(holder, /mounted/);
  const fromOutside = `/proc/${holder.pid}/root${dir}`;
  const filler = join(fromOutside, "filler");
  return {
    dir,
    fromOutside,
    enter: ["nsenter", `--target=${holder.pid}`, "--user", "--mount", "--preserve-credentials"],
    fill(spare: number) {
      const { bavail, bsize } = statfsSync(fromOutside);
      try {
        writeFileSync(filler, Buffer.alloc(Math.max(0, bavail * bsize - spare)), { flag: "a" });
      } catch {} // the writer has taken some meanwhile
    },
    empty: () => rmSync(filler, { force: true }),
  };
}

/** Starts a writer, and resolves once she has checked her disk. */
async function startWriter(t: TestContext, disk: { dir: string; enter: string[] }, promises: Promises) {
  const options = { url: "http://127.0.0.1:1", token: "", database: join(disk.dir, "laptop") };
  const source = `const { connect } = await import(${JSON.stringify(built)});${promises.script(options)}`;
  const [command, ...args] = [...disk.enter, process.execPath, "--input-type=module", "-e", source];
  const child = start(command, args);
  t.after(() => kill(child));
  let errors = "";
  child.stderr.on("data", (data) => (errors += data));
  const lines = createInterface(child.stdout);
  const ended = once(lines, "close");
  await new Promise<void>((resolve, reject) => {
    void ended.then(() => sleep(100)).then(() => reject(new Error(`the writer has ended: ${errors.slice(-2000)}`)));
    lines.on("line", (line) => {
      try {
        if (promises.hear(line)) resolve();
      } catch (error) {
        reject(error);
      }
    });
  });
  return {
    limitFiles: (bytes: number | "unlimited") => execFileSync("prlimit", [`--pid=${child.pid}`, `--fsize=${bytes}:`]),
    async kill() {
      assert.equal(child.exitCode, null, errors);
      await Promise.all([kill(child), ended]);
    },
  };
}

for (const seed of seeds(2))
  test(`nothing that was promised is lost to failed writes and kills, seed ${seed}`, { skip: !canLimit }, async (t) => {
    const [below, disk, promises] = [seeded(seed), await smallDisk(t), new Promises()];
    for (let round = 0; round < roundsPerDisk; round++) {
      const writer = await startWriter(t, disk, promises);
      for (let faults = 1 + below(3); faults > 0; faults--) {
        disk.empty();
        writer.limitFiles("unlimited");
        await sleep(pause(below));
        if (faults === 1 && below(2)) break;
        // A limit on the size of files stops a write part of the way through SQLite's log.
        const logs = join(disk.fromOutside, "laptop", below(3) ? "" : "images");
        const log = readdirSync(logs).findLast((file) => file.endsWith("-wal"))!;
        if (canMount && below(2)) disk.fill(below(2) * below(100_000));
        else writer.limitFiles((statSync(join(logs, log), { throwIfNoEntry: false })?.size ?? 0) + below(3000));
        await sleep(below(400));
      }
      await writer.kill();
    }
    await (await startWriter(t, disk, promises)).kill();
    t.diagnostic(JSON.stringify({ realFileSystem: canMount, ...promises.counts }));
  });

test(
  "a laptop starts on a disk that is full, and is acknowledged once there is room",
  { skip: !canMount },
  async (t) => {
    const [disk, promises] = [await smallDisk(t), new Promises()];
    const until = async (what: keyof Promises["counts"], more: number) => {
      for (const goal = promises.counts[what] + more; promises.counts[what] < goal;) await sleep(20, null, t);
    };
    let writer = await startWriter(t, disk, promises);
    await until("acknowledged", 100);
    for (let starts = 0; starts < 3; starts++) {
      await writer.kill();
      disk.fill(0);
      writer = await startWriter(t, disk, promises);
    }
    disk.empty();
    await until("acknowledged", 100);
    await writer.kill();
    await (await startWriter(t, disk, promises)).kill();
  },
);

/** A full disk with a laptop on it as release 1.0 leaves one. */
async function fullDiskOfRelease1(t: TestContext) {
  const [disk, promises] = [await smallDisk(t), new Promises()];
  const writer = await startWriter(t, disk, promises);
  while (promises.counts.acknowledged < 100) await sleep(20, null, t);
  await writer.kill();
  for (const store of ["", "images"]) await turnIntoLevelDB(join(disk.fromOutside, "laptop", store));
  disk.fill(0);
  return { disk, start: async () => (await startWriter(t, disk, promises)).kill() };
}

test("a laptop of 1.0 that could not start on a full disk has lost nothing", { skip: !canMount }, async (t) => {
  const { disk, start } = await fullDiskOfRelease1(t);
  await start().catch(() => {});
  disk.empty();
  await start();
});

test("a laptop that release 1.0 last ran starts on a disk that is full", { skip: !canMount }, async (t) => {
  await (await fullDiskOfRelease1(t)).start();
});
