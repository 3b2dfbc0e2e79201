// Pages that a browser keeps for its Back button. Chromium is sent the events that WebKit sends to those.

import assert from "node:assert/strict";
import { test } from "node:test";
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
