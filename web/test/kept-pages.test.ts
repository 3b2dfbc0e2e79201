// Pages that a browser keeps for its Back button, or freezes. Chromium is sent the events that browsers send to those.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { eventually } from "./harness.js";
import { agree, textOf } from "./page.js";
import { ann, begin, go } from "./stage.js";

test("a page holds no lock while it is kept, and goes on when it is shown again", async () => {
  const [page] = await begin("kept", "One.\n", ann);
  const send = (type: string) =>
    page.evaluate((type) => dispatchEvent(new PageTransitionEvent(type, { persisted: true })), type);
  await page.evaluate(() => doc.insert(4, " Two."));
  await send("pagehide");
  const locks = () => page.evaluate(async () => (await navigator.locks.query()).held!.map(({ name }) => name).join());
  await eventually(async () => assert.doesNotMatch(await locks(), /engine|[\da-f-]{36}/));
  await send("pageshow");
  await page.evaluate(() => doc.insert(9, " Three."));
  await agree(go, page);
  assert.equal(await textOf(page), "One. Two. Three.\n");
  assert.deepEqual(await page.evaluate(() => doc.copies()), []);
});

test("a frozen tab gives the engine to another, and goes on when it is woken", async () => {
  const [first] = await begin("frozen", "One.\n", ann);
  const second = await ann.open("frozen");
  const send = (page: Page, type: string) => page.evaluate((type) => document.dispatchEvent(new Event(type)), type);
  await send(first, "freeze");
  await eventually(() => assert.equal(first.workers().length, 0));
  await second.evaluate(() => doc.insert(4, " Two."));
  await agree(go, first, second);
  await send(first, "resume");
  await send(second, "freeze");
  await eventually(() => assert.deepEqual([first.workers().length, second.workers().length], [1, 0]));
  await first.evaluate(() => doc.insert(9, " Three."));
  await send(second, "resume");
  await agree(go, first, second);
  assert.equal(await textOf(second), "One. Two. Three.\n");
  assert.deepEqual(await first.evaluate(() => doc.copies()), []);
});
