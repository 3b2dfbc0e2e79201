// A tab that is stopped while the engine moves to another, in a real browser.

import assert from "node:assert/strict";
import { test } from "node:test";
import { eventually, sleep } from "./harness.js";
import { ann, begin, go } from "./stage.js";

test("a tab that has missed a change of engine still gets its edits to the disk", async () => {
  const [first] = await begin("missed", "mine\n", ann);
  const [second, stopped] = [await ann.open("missed"), await ann.open("missed")];

  // Chromium drops the broadcasts to a page that is stopped.
  const tools = await ann.context.newCDPSession(stopped);
  await tools.send("Debugger.enable");
  const paused = new Promise((resolve) => tools.once("Debugger.paused", resolve));
  const pause = stopped.evaluate("debugger");
  await paused;
  await first.close();
  await second.evaluate(() => doc.insert(0, "theirs "));
  await sleep(500);
  await tools.detach();
  await pause;

  await stopped.evaluate(() => void doc.insert(doc.length - 1, " too"));
  await eventually(async () => {
    const state = await stopped.evaluate(() => doc.status.state);
    assert.deepEqual([state, (await go.read()).Delta], ["saved", [{ insert: "theirs mine too\n" }]]);
  }, 30_000);
});
