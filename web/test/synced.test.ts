// SQLite under Go and LevelDB under Node sync an edit in time, as seen from outside.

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

// Only the platform's name is pretended. On macOS, Node's sync of the directory is the one that reaches the medium.
test("under Node on macOS, a sync by Node follows each of LevelDB's", { skip }, async (t) => {
  const pretend = `Object.defineProperty(process, "platform", { value: "darwin" });`;
  const writer = (directory: string) => [
    ...[process.execPath, "--input-type=module", "-e"],
    `const { Database } = await import(${JSON.stringify(new URL("../lib/leveldb.js", import.meta.url).href)});
    const database = await Database.open(${JSON.stringify(directory)});
    ${pretend}
    for (let i = 0; i < 5; i++) await database.write([["key", new Uint8Array(1)]]), console.log("written");`,
  ];
  const directory = realpathSync(newDir());
  const syncs = await syncsBeforeEachLine(t, writer(directory));
  assert.equal(syncs.length, 5);
  for (const paths of syncs) {
    assert.ok(paths.some((path) => path.endsWith(".log")));
    assert.equal(paths.at(-1), directory);
  }
});
