// All of a paragraph's words are cut, as after a triple click.

import assert from "node:assert/strict";
import { test } from "node:test";
import { desksWith, meet } from "./desk.js";
import { ben, server } from "./stage.js";

const book = "<p>Alpha.</p><p>Bravo.</p><p>End.</p>";

test("a word at its start goes with a paragraph that is pasted on an empty line", async () => {
  const [a, b] = await desksWith(book);
  ben.network.online = false;
  await b.before("Bravo");
  await b.type("Oh ");
  await a.select("Bravo.");
  await a.keys("Control+x");
  await a.after("End.");
  await a.keys("Enter", "Control+v");
  ben.network.online = true;
  await meet(a, b);
  assert.equal(await a.shown(), "Alpha.//End./Oh Bravo.");
});

test("two writers who cut one paragraph leave one empty line", async () => {
  const [a, b] = await desksWith(book);
  ben.network.online = false;
  for (const desk of [a, b]) await desk.select("Bravo.").then(() => desk.keys("Control+x"));
  ben.network.online = true;
  await meet(a, b);
  assert.equal(await a.shown(), "Alpha.//End.");
});

test("a paragraph that is pasted outlives a co-editor's deletion of its words", async () => {
  const [a, b] = await desksWith(book);
  ben.network.online = false;
  await b.select("Bravo.").then(() => b.keys("Backspace"));
  await a.select("Bravo.").then(() => a.keys("Control+x"));
  await a.after("End.");
  await a.keys("Enter", "Control+v");
  ben.network.online = true;
  await meet(a, b);
  assert.equal(await a.shown(), "Alpha.//End./Bravo.");
});

test("two pasted paragraphs outlive a co-editor's deletion of their words", async () => {
  const [a, b] = await desksWith(`<p>Top.</p>${book}`);
  ben.network.online = false;
  await b.select("Alpha", "Bravo.").then(() => b.keys("Backspace"));
  await a.select("Alpha", "Bravo.").then(() => a.keys("Control+x"));
  await a.after("End.");
  await a.keys("Enter", "Control+v");
  ben.network.online = true;
  await meet(a, b);
  assert.match(await a.shown(), /Alpha.*Bravo/, "they have vanished");
});

test("undoing a cut leaves a co-editor's words on the emptied line", async () => {
  const [a, b] = await desksWith(`<p>Top.</p>${book}`);
  await a.select("Alpha", "Bravo.").then(() => a.keys("Control+x"));
  await meet(a, b);
  await b.after("Top.");
  await b.keys("ArrowRight", "X");
  await a.reads("Top./X/End.");
  await a.page.evaluate(() => doc.undo());
  await meet(a, b);
  assert.equal(await a.shown(), "Top./X/Alpha./Bravo./End.");
  await a.page.evaluate(() => doc.redo());
  await b.reads("Top./X/End.");
});

for (const cuts of [0, 1])
  test(`a cut that is pasted after its only tab was reloaded is a move (${cuts} cuts)`, async () => {
    const [a, b] = await desksWith("<p>One. It rained</p><h2>all day. Two.</h2><p>End.</p>");
    ben.network.online = false;
    await b.select("rained").then(() => b.type("blew"));
    await b.after("all ").then(() => b.type("that "));
    await a.select(" It", "day.").then(() => a.keys("Control+x"));
    const name = await a.page.evaluate(() => doc.saved().then(() => doc.name));
    if (cuts > 0) await server.cut(name);
    await a.page.reload();
    await a.after("End.");
    await a.keys("Control+v", "Control+v");
    ben.network.online = true;
    await b.reads("One. Two./End. It blew/#all that day. It rained/#all day.");
  });
