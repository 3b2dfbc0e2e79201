import assert from "node:assert/strict";
import { test } from "node:test";

import { Turns } from "../src/turns.js";

test("a burst of calls begins a few at a time, in order, and a slow one holds up no other for long", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const turns = new Turns(2, 1000);
  const begun: { resolve(n: number): void; reject(error: Error): void }[] = [];
  const calls = Array.from({ length: 6 }, () =>
    turns.take(() => new Promise<number>((resolve, reject) => begun.push({ resolve, reject }))),
  );
  assert.equal(begun.length, 2);
  begun[1]!.reject(new Error("refused"));
  await assert.rejects(calls[1]!, /refused/);
  assert.equal(begun.length, 3);
  t.mock.timers.tick(1000);
  assert.equal(begun.length, 5);
  begun[0]!.resolve(0);
  await calls[0];
  assert.equal(begun.length, 5, "a turn that had lapsed is not given back twice");
  for (let n = 2; n < 6; n++) {
    begun[n]!.resolve(n);
    assert.equal(await calls[n], n);
  }
});
