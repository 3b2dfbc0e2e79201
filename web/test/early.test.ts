// A long manuscript opens from its kept reading, and takes keys before the engine has loaded.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { textOf } from "../src/delta.js";
import { eventually } from "./harness.js";
import { storedSessions } from "./page.js";
import { ann, begin, go } from "./stage.js";

const name = "ferry";
const rest = `\n${"Let it stand. ".repeat(20)}`.repeat(200);

/** Kills the browser, and opens the book with a worker that waits for `startEngine`. */
async function reopen(): Promise<Page> {
  await ann.kill();
  const page = await (await ann.boot()).newPage();
  await page.addInitScript(`{
    const { postMessage } = Worker.prototype;
    Worker.prototype.postMessage = function (setup) { globalThis.startEngine = () => postMessage.call(this, setup); };
  }`);
  await page.goto(ann.link(name));
  await page.waitForSelector(".ProseMirror");
  assert.equal(await page.evaluate(() => doc.status.opening), true);
  await page.evaluate(() => void editor.chain().setTextSelection(1).run());
  await page.evaluate(() => editor.view.focus());
  return page;
}

const firstLine = (page: Page) => page.evaluate(() => editor.state.doc.firstChild!.textContent);

/** Waits until the book and its comments could both be opened early. Nothing outdates them then but a cut. */
const kept = (page: Page) =>
  eventually(async () => {
    const stored = await storedSessions(page, `stet:${new URL(ann.network.url).host}:Ann`);
    assert.equal(stored.match(/"Reading":/g)?.length, 2);
  });

test("keys and an undo before the engine are merged exactly, and acknowledged only from the disk", async () => {
  const [first] = await begin(name, "\n", ann);
  await first.evaluate((rest) => doc.insert(1, `The ferry left.${rest}`).then(() => doc.saved()), rest);
  await first.reload();
  await first.waitForSelector(".ProseMirror");
  await kept(first);
  ann.network.online = false;
  await first.evaluate(() => doc.edit([{ retain: 15 }, { insert: " at noon", attributes: { bold: true } }]));
  const acknowledged = await first.evaluate(() => doc.delta());
  await go.read();
  await go.edit([{ retain: 5 }, { insert: "last " }]);
  await go.saved();

  // Keys that no engine has had are lost with the browser, and nothing else is.
  let page = await reopen();
  assert.deepEqual(await page.evaluate(() => doc.delta()), acknowledged);
  await page.keyboard.type("Lost. ");
  await eventually(async () => assert.equal(await firstLine(page), "Lost. The ferry left at noon."));

  page = await reopen();
  assert.deepEqual(await page.evaluate(() => doc.delta()), acknowledged);
  await page.keyboard.type("So: ");
  await eventually(async () => assert.equal(await firstLine(page), "So: The ferry left at noon."));
  await page.evaluate(() => void doc.insert(1, "Undone. "));
  await page.keyboard.press("Control+z");
  assert.equal(await page.evaluate(() => doc.status.state), "writing");
  ann.network.online = true;
  await page.evaluate("startEngine()");
  await page.evaluate(() => doc.saved());
  const merged = "So: The last ferry left at noon.";
  await eventually(async () => assert.equal(await firstLine(page), merged));
  const { Delta, Replay } = await go.read();
  assert.equal(textOf(Replay), `\n${merged}${rest}`);
  assert.deepEqual(await page.evaluate(() => doc.delta()), Delta);
  assert.deepEqual(await page.evaluate(async () => [doc.status.opening, await doc.copies()]), [undefined, []]);

  const last = await page.evaluate(() => doc.delete(1, 4).then(() => doc.delta()));
  page = await reopen();
  assert.deepEqual(await page.evaluate(() => doc.delta()), last);
});
