// What a writer picks is what moves, so two writers' moves of different things both hold.

import assert from "node:assert/strict";
import { test } from "node:test";
import { apart, Desk, desksWith, meet, type Deed } from "./desk.js";
import { shows } from "./page.js";
import { ann } from "./stage.js";

const bensAfter = async (book: string, hers: Deed, his: Deed) => (await apart(await desksWith(book), hers, his))[1];

const pressing = (words: string, button: string) => (desk: Desk) => desk.after(words).then(() => desk.press(button));
const rows = `<table>${["h", "a", "b", "c", "d"].map((row) => `<tr><td>${row}1<td>${row}2`).join("")}</table>`;
const columns = `<table>${[1, 2].map((row) => `<tr><td>h${row}<td>a${row}<td>b${row}<td>c${row}<td>d${row}`).join("")}</table>`;

for (const [book, button, passed, deletion] of [
  [rows, "Move row up", "a1", "Delete row"],
  [rows, "Move row down", "c1", "Delete row"],
  [columns, "Move column left", "a1", "Delete column"],
  [columns, "Move column right", "c1", "Delete column"],
])
  test(`${button} does not bring back what it passes, if a co-editor has deleted that`, async () => {
    const shown = await (await bensAfter(book, pressing("b2", button), pressing(passed, deletion))).shown();
    const left = [..."habcd"].filter((name) => name !== passed[0]);
    const grid =
      book === rows ? left.map((row) => [row + 1, row + 2]) : [1, 2].map((n) => left.map((name) => name + n));
    assert.equal(shown.replace(/\/$/, ""), grid.map((row) => `[${row.join("|")}]`).join(""));
  });

test("a writer is told if a co-editor's move of a row has overtaken his own", async () => {
  const b = await bensAfter(rows, pressing("b1", "Move row up"), pressing("c1", "Move row up"));
  await b.press("See what changed");
  await shows(b.page, ".stray", /Your move crossed.*c1/s);
});

test("two writers move different chapters, and both moves hold or the later is told", async () => {
  const moving = (title: string, way: string) => async (desk: Desk) => {
    await desk.after(title);
    await desk.press(/^Outline/);
    await desk.press(new RegExp(`^Move chapter ${way}`));
  };
  const book = "<h1>One</h1><p>A long chapter.</p><h1>Two</h1><p>b.</p><h1>Three</h1><p>Also long.</p><h1>Four</h1>";
  const b = await bensAfter(book, moving("One", "down"), moving("Three", "up"));
  if (/Three.*Two.*One/.test(await b.shown())) return;
  await b.press("See what changed");
  await shows(b.page, ".stray", /Your move crossed.*Three/s);
});

for (const isSuggested of [false, true])
  test(`${isSuggested ? "a suggested" : "a"} cut that is pasted in another tab takes an offline correction along`, async () => {
    const hers = async (a: Desk) => {
      if (isSuggested) await a.press("Suggest");
      await a.select(" It rained hard.");
      await a.keys("Control+x");
      await a.page.evaluate(() => doc.saved());
      const tab = new Desk(await ann.open(await a.page.evaluate(() => doc.name)));
      await tab.after("End.");
      await tab.keys("Control+v");
      await meet(a, tab);
    };
    const b = await bensAfter("<p>One. It rained hard.</p><p>End.</p>", hers, (b) =>
      b.select("rained").then(() => b.type("blew")),
    );
    if (isSuggested) await b.review().then(() => b.press(/^Accept all/));
    await b.reads("One./End. It blew hard.");
  });
