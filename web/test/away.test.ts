// "While you were away", in real browsers.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { eventually } from "./harness.js";
import { knownBug } from "./known-bug.js";
import { acknowledged, agree, select, shows, textOf } from "./page.js";
import { ann, begin, ben, go, server, typeAfter } from "./stage.js";

const sentence = "The old cat sat on the mat.";
const changed = "The old dog sat on the rug.";
const story = `It was late.\n${sentence}\nIt rained all night.\nNobody came.`;

const reads = (page: Page, text: string) => eventually(async () => assert.equal((await textOf(page)).trim(), text));
const isQuiet = (page: Page) => eventually(async () => assert.equal(await page.locator(".away-banner").count(), 0));

async function replace(page: Page, words: string, text: string) {
  await select(page, words);
  await page.keyboard.type(text);
}

async function moveSentence(page: Page) {
  await select(page, sentence);
  await page.keyboard.press("Control+x");
  await typeAfter(page, "Nobody came.", " ");
  await page.keyboard.press("Control+v");
  await shows(page, ".ProseMirror", /Nobody came. The old cat/);
}

async function cutTwice(page: Page, name: string) {
  for (let i = 0; i < 2; i++) {
    await page.evaluate(() => doc.saved());
    await server.cut(name);
  }
}

test("Ann moves a sentence while Ben changes two words of it offline, across cuts and reloads", async () => {
  let [a, b] = await begin("moved", story, ann, ben);
  ben.network.online = false;
  await replace(b, "cat", "dog");
  await replace(b, "mat", "rug");
  await acknowledged(b);
  await moveSentence(a);
  await replace(a, "late", "midnight");
  await cutTwice(a, "moved");

  // Ben's browser dies offline, and starts again online: it may catch up before the page has opened the manuscript.
  await ben.kill();
  await ben.boot();
  ben.network.online = true;
  b = await ben.open("moved");
  await shows(b, ".away-banner", /others changed \d passages\./);
  await agree(go, a, b);
  await reads(a, `It was midnight.\n\nIt rained all night.\nNobody came. ${changed}`);

  // The notice outlives a reload, and follows the text through later edits and a cut.
  await typeAfter(a, "It was", " well past");
  await cutTwice(a, "moved");
  await typeAfter(b, "It rained", " hard");
  await agree(go, a, b);
  await b.reload();
  await b.getByRole("button", { name: "See what changed" }).click();
  await shows(b, ".change ins", /^midnight\n ?$/);
  await shows(b, ".change em", /^The old dog sat on the rug.$/);
  assert.equal(await b.locator(".stray").count(), 0);
  await b.locator(".change", { hasText: "Moved here" }).click();
  await eventually(async () => assert.equal(await b.evaluate(() => getSelection()!.toString()), changed));

  await b.getByRole("button", { name: "Dismiss all" }).click();
  await isQuiet(b);
  await typeAfter(b, "Nobody came", " by");
  await agree(go, a, b);
  await b.reload();
  await b.waitForSelector(".ProseMirror");
  const { changes, strays } = await b.evaluate(() => doc.away());
  assert.deepEqual([changes, strays], [[], []]);
  assert.equal(await a.locator(".away-banner").count(), 0, "Ann saw it all happen");
});

test("the writer who moved the sentence offline is shown the edit where it is now", async () => {
  const [a, b] = await begin("mover", story, ann, ben);
  ann.network.online = false;
  await moveSentence(a);
  await replace(b, "cat", "dog");
  await cutTwice(b, "mover");
  ann.network.online = true;
  await a.getByRole("button", { name: "See what changed" }).click();
  await shows(a, ".change", /^Nobody came. The old catdog sat on the mat.$/);
  await reads(b, "It was late.\n\nIt rained all night.\nNobody came. The old dog sat on the mat.");
  await agree(go, a, b);
});

test("a writer whose deleted words a move has brought back is told", async () => {
  const [a, b] = await begin("returned", story, ann, ben);
  ben.network.online = false;
  await b.evaluate((length) => doc.delete(doc.text().indexOf("The old"), length), `${sentence}\nIt rained`.length);
  await moveSentence(a);
  await cutTwice(a, "returned");
  ben.network.online = true;
  await b.getByRole("button", { name: "See what changed" }).click();
  await shows(b, ".stray", /^Words that you deleted are back.*\nThe old cat sat on the mat. ¶ It rained all night.$/);
  await b.locator(".stray .quote").click();
  await eventually(async () => assert.equal(await b.evaluate(() => getSelection()!.toString()), sentence));
  await agree(go, a, b);
});

test("words typed into a deleted sentence can be moved to the cursor, and other tabs follow", async () => {
  const [a, b, otherTab] = await begin("deleted", story, ann, ben, ben);
  ben.network.online = false;
  await typeAfter(b, "The old cat sat", " quietly");
  await select(a, sentence);
  await a.keyboard.press("Backspace");
  await cutTwice(a, "deleted");
  ben.network.online = true;
  await shows(otherTab, ".away-banner", /1 edit crossed/);
  await b.getByRole("button", { name: "See what changed" }).click();
  await shows(b, ".stray", /deleted or rewritten\nThe old cat sat quietly on the mat./);
  await select(b, "It rained", true);
  await b.getByRole("button", { name: "Move to cursor" }).click();
  await reads(a, "It was late.\n\nIt rained quietly all night.\nNobody came.");
  await shows(otherTab, ".away-banner", /others changed 1 passage\./);
  await agree(go, a, b, otherTab);
  await b.keyboard.press("Control+z");
  await reads(a, "It was late.\n quietly\nIt rained all night.\nNobody came.");
});

test("changes that arrive while a manuscript is closed are shown when it is opened", async () => {
  const [a, b] = await begin("closed", story, ann, ben);
  await b.evaluate(() => doc.away());
  await b.goto(ben.link("another"));
  await shows(b, ".bar h1", /another/);
  await replace(a, "rained", "snowed");
  await cutTwice(a, "closed");
  await b.goto(ben.link("closed"));
  await b.getByRole("button", { name: "See what changed" }).click();
  await shows(b, ".change", /^It rainedsnowed all night.$/);
  await agree(go, a, b);
});

test("the same correction by two writers is pointed out to the later", async () => {
  const [a, b] = await begin("doubled", story, ann, ben);
  ben.network.online = false;
  for (const page of [a, b]) await replace(page, "cat", "dog");
  await a.evaluate(() => doc.saved());
  await a.close(); // or her cursor would be in his selection
  ben.network.online = true;
  await b.getByRole("button", { name: "See what changed" }).click();
  await shows(b, ".stray", /changed the same words/);
  await b.locator(".stray .quote").click();
  await eventually(async () => assert.equal(await b.evaluate(() => getSelection()!.toString()), "dogdog"));
});

knownBug("KN107", "she is not told", "the same correction by two writers is pointed out to the earlier", async () => {
  const [a, b] = await begin("doubled-earlier", story, ann, ben);
  ben.network.online = false;
  for (const page of [a, b]) await replace(page, "cat", "dog");
  await a.evaluate(() => doc.saved());
  ben.network.online = true;
  await agree(go, a, b);
  assert.equal((await a.evaluate(() => doc.away())).strays.length, 1, "she is not told");
});
