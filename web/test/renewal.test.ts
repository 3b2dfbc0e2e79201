// When a new token is asked for.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import { Renewal } from "../src/renewal.js";

test("a refused token is renewed within a minute, though the clock has been set back", async (t) => {
  let [elapsed, ahead, calls] = [0, 2 * 3600_000, 0];
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(Date, "now", () => 1e12 + elapsed + ahead);
  t.mock.method(performance, "now", () => elapsed);
  const renewal = new Renewal(
    () => String(++calls),
    () => {},
  );
  t.after(() => renewal.stop());
  const callsWhileRefused = async (seconds: number) => {
    const before = calls;
    for (let i = 0; i < seconds; i++) {
      renewal.setRefused(true); // as after each edit
      elapsed += 1000;
      t.mock.timers.tick(1000);
      await settle();
    }
    return calls - before;
  };
  assert.equal(await callsWhileRefused(4), 3); // at once, and after pauses of 1 and 2 s
  ahead = 0;
  assert.equal(await callsWhileRefused(12), 2); // after 4 and 8 s
});
