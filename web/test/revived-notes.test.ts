// What a note says when it comes back with a pasted reference.

import assert from "node:assert/strict";
import { test } from "node:test";
import { apart, desksWith, meet } from "./desk.js";

test("a note comes back with a co-editor's correction", async () => {
  const note = '<aside data-footnote-text="a"><p>Gibbon lies</p></aside>';
  const [a, b] = await desksWith(`<p>Goths<sup data-footnote-id="a"></sup> came.</p>${note}<p>End.</p>`);
  await a.after("End.");
  await a.type("\nMore.");
  await meet(a, b);
  await b.select("lies");
  await b.type("errs");
  await a.reads("Goths^1 came./(1:Gibbon errs)/End./More.");
  await a.select("Goths^");
  await a.keys("Control+c");
  await b.select("Goths^");
  await b.keys("Backspace");
  await a.reads(" came./End./More.");
  await a.after("More.");
  await a.keys("Control+v");
  await meet(a, b);
  const shown = await b.shown();
  assert.equal(shown, " came./End./More.Goths^1/(1:Gibbon errs)", shown);
});

test("a note comes back without the words that outlived it", async () => {
  const note = '<aside data-footnote-text="a"><p>Gibbon lies</p></aside>';
  const [a, b] = await desksWith(`<p>Goths<sup data-footnote-id="a"></sup> came.</p>${note}<p>End.</p>`);
  await b.select("Goths^");
  await b.keys("Control+c");
  await apart(
    [a, b],
    (a) => a.select("Goths", "End.").then(() => a.type("New.")),
    (b) => b.after("lies").then(() => b.type(" often")),
  );
  await b.after("New.");
  await b.keys("Control+v");
  await meet(a, b);
  assert.equal(await a.shown(), "New.Goths^1 often/(1:Gibbon lies)");
});
