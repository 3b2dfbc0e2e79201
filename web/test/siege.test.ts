// A hostile writer attacks a book that Ann has open in one tab, while she types in another. Both tabs share one engine.
// With STET_SIEGE set to a number of seconds, the attacks go on for so long, and the waits are printed.

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { bin, sleep, start } from "./harness.js";
import { ann, begin, server } from "./stage.js";

const measured = Number(process.env.STET_SIEGE ?? 0);
const seconds = measured || 1;

/** Types 50 letters a second until something has ended, and returns the p99 of the waits for acknowledgement. */
async function typeUntil(page: Page, ended: Promise<unknown>): Promise<string> {
  await page.evaluate(`{
    globalThis.waits = [];
    globalThis.typing = setInterval(() => {
      const typed = performance.now();
      waits.push(doc.insert(doc.length - 1, "a").then(() => performance.now() - typed));
    }, 20);
  }`);
  await ended;
  const waits: number[] = await page.evaluate("clearInterval(typing), doc.saved().then(() => Promise.all(waits))");
  assert.ok(waits.length > 0);
  return waits.sort((a, b) => a - b)[Math.floor(0.99 * (waits.length - 1))].toFixed(1);
}

for (const attack of ["dead-text", "nested-comments", "long-marks", "one-letter-runs"]) {
  test(`typing in another tab is acknowledged and saved during the attack ${attack}`, async () => {
    const [own] = await begin(`own-${attack}`, "Mine: \n", ann);
    const attacked = await ann.open(attack);
    await attacked.evaluate(() => doc.insert(0, "The opening.").then(() => doc.saved()));
    await own.bringToFront();
    const inPeace = measured ? await typeUntil(own, sleep(1000 * seconds)) : "";

    const target = ["--server", new URL(server.url).host, "--token", server.token(`eve-${attack}`), "--book", attack];
    const exited = once(start(bin("stetlab"), ["attack", attack, ...target, "--for", `${seconds}s`]), "exit");
    const underAttack = await typeUntil(own, exited);
    assert.deepEqual(await exited, [0, null]);

    const ended = performance.now();
    await attacked.bringToFront();
    // Its receipt comes after all of the attack that was saved.
    await attacked.evaluate(() => doc.insert(doc.text().indexOf("The opening"), "!").then(() => doc.saved()));
    const usable = ((performance.now() - ended) / 1000).toFixed(1);
    if (measured)
      console.log(`${attack}: ack ${inPeace} ${underAttack} | an edit to the attacked book is saved ${usable} s later`);
    await attacked.close();
    await server.api("DELETE", attack, "");
  });
}
