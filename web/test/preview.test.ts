// A long manuscript's first screen is shown before the engine has loaded, if it is current and its writer's.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { eventually } from "./harness.js";
import { storedSessions } from "./page.js";
import { ann, begin, server } from "./stage.js";

const book = `\nThe ferry left at noon.${`\n${"Let it stand. ".repeat(20)}`.repeat(250)}`;

const databaseOf = (subject: string) => `stet:${new URL(ann.network.url).host}:${subject}`;

/** A page of the editor's origin that runs none of its code. */
async function bystander(): Promise<Page> {
  const page = await ann.newPage();
  await page.goto(`${ann.network.url}/healthz`);
  return page;
}

const stored = (page: Page) => storedSessions(page, databaseOf("Ann"));

/** Goes to the editor, with the preview's tree in reach. */
async function visit(address: string): Promise<Page> {
  const page = await ann.newPage();
  await page.addInitScript(`{
    const { attachShadow } = Element.prototype;
    Element.prototype.attachShadow = function (options) { return (globalThis.cover = attachShadow.call(this, options)); };
  }`);
  await page.goto(address);
  return page;
}

const previewIn = (page: Page) => page.evaluate<string>("globalThis.cover?.host.isConnected ? cover.textContent : ''");

test("a preview shows until the editor does, and never lacks an acknowledged edit", async () => {
  const name = "ferry";
  const first = await begin(name, "\n", ann).then(([page]) => page);
  await first.evaluate((book) => doc.edit([{ insert: book }, { delete: 1 }]), book);
  const other = await bystander();
  await eventually(async () => assert.match(await stored(other), /"drawing":"[^"]*left at noon/));
  await first.close();

  // No engine can start while this lock is held.
  await other.evaluate(
    (lock) =>
      new Promise<void>((held) => {
        void navigator.locks.request(
          lock,
          () => new Promise((release) => (Object.assign(globalThis, { release }), held())),
        );
      }),
    `stet ${databaseOf("Ann")} turn 5`,
  );
  const page = await visit(ann.link(name));
  await eventually(async () => assert.match(await previewIn(page), /The ferry left at noon/));
  assert.equal(await page.locator(".ProseMirror").count(), 0);
  const bens = await visit(ann.link(name, server.token("Ben")));
  await bens.waitForSelector(".ProseMirror");
  assert.equal(await bens.evaluate("globalThis.cover"), undefined);
  await bens.close();
  await other.evaluate("release()");
  await page.waitForSelector(".ProseMirror");
  assert.equal(await previewIn(page), "");

  // Opening has made the nodes only of the paragraphs that are drawn, at the two ends.
  const unmade = await page.evaluate(
    () => editor.state.doc.children.filter(({ content }) => !Object.hasOwn(content, "content")).length,
  );
  assert.ok(unmade > 200, `only ${unmade} of 251 paragraphs are left packed`);

  await page.evaluate(() => doc.edit([{ retain: 19 }, { insert: "dawn" }, { delete: 4 }]));
  assert.doesNotMatch(await stored(other), /"drawing":"[^"]*left at noon/);
  await eventually(async () => assert.match(await stored(other), /"drawing":"[^"]*left at dawn/));
  await eventually(async () => assert.match(await stored(other), /\["The ferry left/)); // the kept reading

  await page.getByRole("button", { name: "Delete this manuscript" }).press("Enter");
  await page.getByRole("button", { name: "Delete for good" }).press("Enter");
  await eventually(async () => assert.doesNotMatch(await stored(other), /The ferry/));
});
