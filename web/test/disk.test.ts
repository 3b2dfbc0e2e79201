// The worker's disk queue, on a real database whose commits can be made to fail.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { DiskQueue, type Write } from "../src/worker/disk.js";
import { openSQLite } from "../src/worker/sqlite.js";
import { newDir } from "./harness.js";

const name = "novel";

async function openDisk(t: TestContext) {
  const level = await openSQLite(newDir());
  t.after(() => level.close());
  const disk = { isFull: false };
  const commit = (writes: Write[]) => (disk.isFull ? Promise.reject(new Error("full")) : level.commit(writes));
  const queue = new DiskQueue({ ...level, commit }, { committed() {}, failed() {} });
  await queue.read(name);
  return Object.assign(disk, {
    async write(...writes: Partial<Write>[]) {
      for (const write of writes) queue.write({ name, number: 0, replace: false, ...write });
      await queue.idle;
    },
    log: async () => (await queue.read(name))[0].map((data) => data[0]),
    copies: async () => (await queue.copies(name)).map(({ delta }) => delta[0].insert),
  });
}

const piece = (n: number) => ({ number: n, data: Uint8Array.of(n) });
const copy = (text: string) => ({ copy: JSON.stringify([{ insert: text }]) });

test("nothing is stored after a hole in a log", async (t) => {
  const disk = await openDisk(t);
  await disk.write(piece(1));
  disk.isFull = true;
  await disk.write(piece(2));
  disk.isFull = false;
  await disk.write(piece(3));
  assert.deepEqual(await disk.log(), [1]);
});

test("copies that are made in the same millisecond are all stored", async (t) => {
  const disk = await openDisk(t);
  const texts = [..."abcdefghij"];
  await disk.write(...texts.map(copy));
  assert.deepEqual(await disk.copies(), texts);
});

test("every copy that a full disk refused is stored once there is room", async (t) => {
  const disk = await openDisk(t);
  disk.isFull = true;
  await disk.write(copy("first"));
  await disk.write(copy("second"));
  await disk.write({ ...piece(1), replace: true });
  disk.isFull = false;
  await disk.write({ ...piece(2), ...copy("third"), replace: true });
  assert.deepEqual(await disk.copies(), ["first", "second", "third"]);
});

test("a manuscript whose removal has failed can be opened and written again", async (t) => {
  const disk = await openDisk(t);
  await disk.write(piece(1));
  disk.isFull = true;
  await disk.write({ replace: true });
  disk.isFull = false;
  assert.deepEqual(await disk.log(), [1]);
  await disk.write(piece(2));
  assert.deepEqual(await disk.log(), [1, 2]);
});
