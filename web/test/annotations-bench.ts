// Times each call of a backend under Node: npx tsx test/annotations-bench.ts

import assert from "node:assert/strict";
import { newDir, Server } from "./harness.js";
import { connect } from "./package.js";

const runs = 5;
const times = <T>(length: number, f: (i: number) => T) => Promise.all(Array.from({ length }, (_, i) => f(i)));

async function timed<T>(what: string, call: (run: number) => Promise<T>): Promise<T[]> {
  const [results, took]: [T[], number[]] = [[], []];
  for (let run = 0; run < runs; run++) {
    const began = performance.now();
    results.push(await call(run));
    took.push(Math.round(performance.now() - began));
  }
  console.log(`${what}: median ${took.toSorted((a, b) => a - b)[runs >> 1]} ms, most ${Math.max(...took)} ms`);
  return results;
}

const server = await new Server().start();
for (const [size, count, batch] of [
  [2000, 5, 10],
  [2_000_000, 2000, 1000],
]) {
  const stet = connect({ url: server.url, token: server.admin, database: newDir() });
  const doc = await stet.open(`book ${size}`);
  const place = () => Math.floor(Math.random() * (size - 20));
  const paragraph = [{ insert: "\n".padEnd(196, "Let it stand. ") }, { insert: "Stet", attributes: { italic: true } }];
  await doc.edit((await times(size / 200, () => paragraph)).flat());
  const threads = await stet.threads(doc);
  const began = performance.now();
  await times(count, async () => threads.reply(await threads.start(place(), 20, "Is this the right word?"), "It is."));
  await threads.saved();
  console.log(`${size} characters; ${count} threads of two remarks took ${Math.round(performance.now() - began)} ms`);

  const ids = await timed("start", () => threads.start(place(), 8, "Why?"));
  await timed("list", async () => assert.equal((await threads.list()).length, count + runs));
  await timed("reply", (run) => threads.reply(ids[run], "Because."));
  await timed("resolve", (run) => threads.resolve(ids[run]));
  await timed("reword", (run) => threads.reword(ids[run], ids[run], "How?"));
  await timed("delete", (run) => threads.delete(ids[run]));
  const anchors = await timed(`anchor ${batch}`, () => times(batch, () => doc.addAnchor(place(), 8)));
  const found = await timed("find", (run) => doc.findAnchors(anchors[run]));
  assert.ok(found.flat().every(({ state }) => state === "intact"));
  await timed("drop", (run) => doc.dropAnchors(anchors[run]));
  await doc.saved();
  const [file] = await timed("fetch", () => stet.fetchFile(doc.name, "text"));
  assert.equal(new TextDecoder().decode(file!.data), doc.text());
  await timed("unchanged", async () => assert.ok(!(await stet.fetchFile(doc.name, "text", file!.version))));
  await timed("tree", async () => assert.equal((await doc.tree()).content!.length, size / 200));
  await timed("edit the tree", () => doc.editTree((tree) => void (tree.content![0].content![0].text += "!")));
  assert.equal(doc.length, size + runs);
  await timed("presence", async (run) => doc.setPresence({ run }));
  await timed("title", (run) => doc.setTitle(`Draft ${run}`));
  await doc.saved();
  await timed("copy", (run) => stet.copy(doc.name, `copy ${size} ${run}`));
  const copy = await stet.open(`copy ${size} 0`);
  assert.deepEqual([copy.title, copy.delta()], [`Draft ${runs - 1}`, doc.delta()]);
  await stet.close();
}
await server.kill();
