// Under Go and under Node, SQLite syncs an edit in time, as seen from outside.

import assert from "node:assert/strict";
import { realpathSync } from "node:fs";
import { after, before, test } from "node:test";
import { fileURLToPath } from "node:url";
import { newDir, Server } from "./harness.js";
import { checkNames, follow, skip, syncsBeforeEachLine } from "./strace.js";

let server: Server;
before(async () => void (server = await new Server().start()));
after(() => server.kill());

const peer = fileURLToPath(new URL("../../bin/test-peer", import.meta.url));
const goLaptop = (dir: string) => [peer, server.url, server.admin, "go", dir];

function nodeLaptop(database: string) {
  const script = `
    const { connect } = await import(${JSON.stringify(new URL("../lib/node.js", import.meta.url).href)});
    const { createInterface } = await import("node:readline");
    const stet = connect(${JSON.stringify({ url: server.url, token: server.admin, database })});
    const doc = await stet.open("node");
    for await (const line of createInterface(process.stdin)) {
      const { Op, Patch } = JSON.parse(line);
      await (Op === "store" ? doc.insert(0, Patch[0].insert) : doc.saved());
      console.log('{"Error":""}');
    }
    await stet.close();`;
  return [process.execPath, "--input-type=module", "-e", script];
}

test("a Go laptop syncs each edit, and its directories, before it acknowledges or sends it", { skip }, async (t) => {
  for (const { earlier, file } of await follow(t, goLaptop)) checkNames(earlier, file);
});

test("a Node laptop syncs each edit before it acknowledges or sends it", { skip }, async (t) => {
  await follow(t, nodeLaptop);
});

test("a Node laptop syncs its directories before it acknowledges an edit", { skip }, async (t) => {
  for (const { earlier, file } of await follow(t, nodeLaptop)) checkNames(earlier, file);
});

// On macOS, only a sync by Node empties the drive's cache.
test("every sync of a Node laptop's database is Node's own, also when it rewrites its files", { skip }, async (t) => {
  const script = `
    const { default: fs } = await import("node:fs");
    const { fsyncSync } = fs;
    fs.fsyncSync = (descriptor) => (fsyncSync(descriptor), console.log("synced"));
    const { Database } = await import(${JSON.stringify(new URL("../lib/database.js", import.meta.url).href)});
    const database = await Database.open(${JSON.stringify(realpathSync(newDir()))});
    for (let i = 0; i < 9; i++) database.write([["key", new Uint8Array(1 << 20).fill(i)]]), console.log("written");
    database.close();
    console.log("closed");`;
  const syncs = await syncsBeforeEachLine(t, [process.execPath, "--input-type=module", "-e", script]);
  // Node's own syncs each have a line. So only "written" and "closed" follow none, and no line follows two.
  assert.ok(syncs.every((paths) => paths.length <= 1));
  const steps: string[][] = [[]];
  for (const [path] of syncs) {
    if (path) steps.at(-1)!.push(path);
    else steps.push([]);
  }
  assert.deepEqual(steps.slice(10), [[]]);
  for (const paths of steps.slice(0, 9)) assert.ok(paths.some((path) => path.endsWith("-wal")));
  assert.ok(steps.flat().filter((path) => path.endsWith(".db")).length >= 2);
});
