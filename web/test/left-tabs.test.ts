// A page that is left can stay frozen in the browser's back/forward cache. It must hold up none of the laptop's other tabs.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { acknowledged, agree, textOf } from "./page.js";
import { ann, begin, go, server, typeAfter } from "./stage.js";

const leave = (page: Page) => page.goto(`${server.url}/healthz`);

async function comeBack(page: Page) {
  await page.goBack({ waitUntil: "commit" });
  await page.waitForSelector(".ProseMirror");
}

for (const isOnline of [true, false]) {
  const where = isOnline ? "online" : "offline";
  test(`tabs go on ${where} when the leading one and the next in line are left, and those work again on return`, async () => {
    const name = `left-${where}`;
    const [first] = await begin(name, "words\n", ann);
    const [second, third] = [await ann.open(name), await ann.open(name)];
    ann.network.online = isOnline;
    await leave(second);
    await leave(first);
    await typeAfter(third, "words", " three");
    await acknowledged(third);
    for (const [page, words] of [
      [second, " two"],
      [first, " one"],
    ] as const) {
      await comeBack(page);
      await typeAfter(page, "words", words);
      await acknowledged(page);
    }
    ann.network.online = true;
    await agree(go, first, second, third);
    assert.equal(await textOf(third), "words one two three\n");
  });

  test(`a new tab starts ${where} when the only other has been left`, async () => {
    const name = `alone-${where}`;
    const [first] = await begin(name, "words\n", ann);
    ann.network.online = isOnline;
    await leave(first);
    const second = await ann.open(name);
    await typeAfter(second, "words", " two");
    await acknowledged(second);
    ann.network.online = true;
    await agree(go, second);
    assert.equal(await textOf(second), "words two\n");
  });
}
