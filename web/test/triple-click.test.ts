// A paragraph that is triple-clicked, cut and pasted takes along what a co-editor has done to it meanwhile.

import assert from "node:assert/strict";
import { test } from "node:test";
import { apart, desksWith, meet, type Deed, type Desk } from "./desk.js";
import { ann, ben } from "./stage.js";

const book = "<p>Alpha.</p><p>Bravo too.</p><p>Charlie.</p><p>End.</p>";

const cut: Deed = (a) => a.tripleClick("Bravo").then(() => a.keys("Control+x"));
const paste: Deed = (a) => a.after("Charlie.").then(() => a.keys("Enter", "Control+v"));
const saved: Deed = (a) => a.page.evaluate(() => doc.saved());
const inTurn =
  (...deeds: Deed[]): Deed =>
  async (desk) => {
    for (const deed of deeds) await deed(desk);
  };
const pressing =
  (...keys: string[]): Deed =>
  (desk) =>
    desk.keys(...keys);

const addNote = (b: Desk, words: string) => b.keys("Control+Alt+f").then(() => b.type(words));

/** Types at its start, and makes it a heading. */
const reviseStart: Deed = (b) => b.before("Bravo").then(() => b.type("Oh ").then(() => b.keys("Control+Alt+2")));
const revise = inTurn(reviseStart, (b) => b.after("Bravo").then(() => addNote(b, "Note.")));
const revised = "#Oh Bravo^1 too./(1:Note.)";

const removeLineAbove: Deed = (a) => a.before("Charlie").then(() => a.keys("ArrowUp", "Backspace"));
const reload: Deed = (a) => saved(a).then(() => a.page.reload());
const lookAtAnotherBook: Deed = async (a) => {
  const name = await a.page.evaluate(() => doc.name);
  for (const next of ["another", name]) {
    await a.page.goto(ann.link(next));
    await a.page.waitForFunction((next) => document.querySelector(".ProseMirror") && doc.name === next, next);
  }
};
const pasteThenEnter: Deed = (a) => a.before("End.").then(() => a.keys("Control+v", "Enter"));

const ways: Record<string, [Deed, above: string]> = {
  "the emptied line stays": [inTurn(cut, paste), "Alpha./#"],
  "that is removed first": [inTurn(cut, pressing("Backspace"), paste), "Alpha."],
  "that is removed afterwards": [inTurn(cut, paste, removeLineAbove), "Alpha."],
  "Enter follows the paste": [inTurn(cut, pressing("Backspace"), pasteThenEnter), "Alpha."],
  "the page is reloaded in between": [inTurn(cut, pressing("Backspace"), reload, paste), "Alpha."],
  "another book is opened in between": [inTurn(cut, lookAtAnotherBook, paste), "Alpha./#"],
};

for (const [way, [move, above]] of Object.entries(ways))
  for (const isBenFirst of way.includes("between") ? [false] : [false, true])
    test(`its start, style and note follow if ${way} (${isBenFirst ? "she" : "he"} is offline)`, async () => {
      const [a] = await apart(await desksWith(book), move, revise, isBenFirst);
      assert.equal(await a.shown(), `${above}/Charlie./${revised}/End.`);
    });

test("they follow if he comes back between the cut and the paste", async () => {
  const [a, b] = await apart(await desksWith(book), cut, revise);
  await paste(a);
  await meet(a, b);
  assert.equal(await a.shown(), `Alpha./#/Charlie./${revised}/End.`);
});

test("its start and style follow if he comes back between the cut and a reload", async () => {
  const [a, b] = await apart(await desksWith(book), cut, reviseStart);
  await inTurn(reload, paste)(a);
  await b.reads("Alpha./#/Charlie./#Oh Bravo too./End.");
});

test("they go home if the move is undone after the merge", async () => {
  const [a, b] = await apart(await desksWith(book), inTurn(cut, paste), revise);
  await a.keys("Control+z", "Control+z", "Control+z");
  await b.reads(`Alpha./${revised}/Charlie./End.`);
});

test("what he writes on the line that he sees emptied stays there", async () => {
  const [a, b] = await desksWith(book);
  await cut(a);
  await meet(a, b);
  await b.after("Alpha.").then(() => b.keys("ArrowRight").then(() => b.type("New.")));
  await meet(a, b);
  await paste(a);
  await b.reads("Alpha./New./Charlie./Bravo too./End.");
});

test("its own note goes along, with a correction", async () => {
  const [a, b] = await desksWith(book);
  await a.after("Alpha").then(() => addNote(a, "First."));
  await a.after("Bravo").then(() => addNote(a, "Page 12."));
  await meet(a, b);
  ben.network.online = false;
  await b.select("12").then(() => b.type("31"));
  await b.before("Bravo").then(() => b.type("Oh "));
  await inTurn(cut, pressing("Backspace"), paste, saved)(a);
  ben.network.online = true;
  await meet(a, b);
  assert.equal(await a.shown(), "Alpha^1./(1:First.)/Charlie./Oh Bravo^2 too./(2:Page 31.)/End.");
});

for (const [verdict, expected] of [
  [/^Accept all/, "Alpha./#/Charlie./#Oh Bravo too./End."],
  [/^Reject all/, "Alpha./#Oh Bravo too./Charlie./End."],
] as const)
  test(`its start and style follow a suggested move, and then ${verdict.source.slice(1)}`, async () => {
    const hers = inTurn(
      (a) => a.press("Suggest"),
      cut,
      paste,
      (a) => a.press("Suggest"),
    );
    const [a, b] = await apart(await desksWith(book), hers, reviseStart);
    await b.review().then(() => b.press(verdict));
    await a.reads(expected);
  });
