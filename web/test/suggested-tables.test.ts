// Suggestions in a table that meet other edits of it, in real browsers.

import assert from "node:assert/strict";
import { test } from "node:test";
import { desksWith, meet, type Desk } from "./desk.js";
import { drawn } from "./drawn.js";
import { ben, server } from "./stage.js";

const book = `<p>Top.</p><table>${["a", "b"].map((row) => `<tr><td>${row}1<td>${row}2<td>${row}3`).join("")}</table><p>End.</p>`;

const pressIn = (desk: Desk, cell: string, button: string) => desk.after(cell).then(() => desk.press(button));

async function suggesting() {
  const desks = await desksWith(book);
  for (const desk of desks) await desk.press("Suggest");
  return desks;
}

async function settles([a, b]: Desk[], verdict: string, table: string) {
  await meet(a, b);
  await a.review();
  await a.press(new RegExp(`^${verdict} all`));
  await b.reads(`Top./${table}/End.`);
}

for (const [button, verdict, result] of [
  ["Delete column", "Accept", "[|][a1|a3][b1|b3]"],
  ["Move column left", "Accept", "[||][a2|a1|a3][b2|b1|b3]"],
  ["Move column right", "Accept", "[||][a1|a3|a2][b1|b3|b2]"],
  ["Move column left", "Reject", "[||][a1|a2|a3][b1|b2|b3]"],
  ["Column right", "Reject", "[||][a1|a2|a3][b1|b2|b3]"],
])
  test(`${verdict} of ${button} reaches a row that was added since`, async () => {
    const [a, b] = await desksWith(book);
    await a.press("Suggest");
    await pressIn(a, "a2", button);
    await meet(a, b);
    await pressIn(b, "a1", "Row above");
    await settles([a, b], verdict, result);
  });

for (const [what, strike, result] of [
  ["a word", (a: Desk) => a.select("b1").then(() => a.keys("Backspace")), "[a1|a2|a3]"],
  ["a column", (a: Desk) => pressIn(a, "b1", "Delete column"), "[a2|a3]"],
] as const)
  test(`a row goes when its deletion is accepted, though a co-editor had struck ${what}`, async () => {
    const [a, b] = await suggesting();
    await strike(a);
    await meet(a, b);
    await pressIn(b, "b2", "Delete row");
    await b.review();
    await b.cards().filter({ hasText: "b2" }).getByRole("button", { name: "Accept" }).click();
    await settles([a, b], "Accept", result);
  });

test("a suggested merge of cells shifts no others, and is made when it is accepted", async () => {
  const [a, b] = await suggesting();
  const cellOf = (words: string) =>
    a.after(words).then(() => a.page.evaluate(() => editor.state.selection.$head.before(-1)));
  const ends = { anchorCell: await cellOf("a2"), headCell: await cellOf("b2") };
  await a.page.evaluate((ends) => void editor.commands.setCellSelection(ends), ends);
  await a.press("Merge or split");
  await b.reads("Top./[a1|a2/[+b2+]|a3][b1|[-b2-]|b3]/End.");
  const exported = await server.api("GET", await a.page.evaluate(() => doc.name), "/content?format=prosemirror");
  assert.equal(drawn(JSON.parse(exported)), await b.shown());
  await pressIn(a, "a1", "Row above");
  await settles([a, b], "Accept", "[||][a1|a2/b2|a3][b1|b3]");
});

for (const [span, table, result] of [
  ["rowspan", "<tr><td>a1<td>a2<td rowspan=2>a3<tr><td>b1<td>b2", "[|][a1|a3][b1]"],
  ["colspan", "<tr><td>a1<td>a2<td>a3<td>a4<tr><td>b1<td>b2<td colspan=2>b3", "[||][a1|a3|a4][b1|b3]"],
])
  test(`a column goes from a later row, in a table with a ${span}`, async () => {
    const [a, b] = await desksWith(`<p>Top.</p><table>${table}</table><p>End.</p>`);
    await a.press("Suggest");
    await pressIn(a, "a2", "Delete column");
    await meet(a, b);
    await pressIn(b, "a1", "Row above");
    await settles([a, b], "Accept", result);
  });

for (const [way, other, result] of [
  ["down", 3, "[a1|][b1][|]"],
  ["across", 0, "[a1][b1|][|]"],
] as const)
  test(`accepting a merge of cells ${way} drops no blank column`, async () => {
    const [a, b] = await desksWith("<p>Top.</p><table><tr><td>a1<td><tr><td>b1<td><tr><td><td></table><p>End.</p>");
    await a.press("Suggest");
    await a.page.evaluate((other) => {
      const cells: number[] = [];
      editor.state.doc.descendants(({ type }, pos) => void (type.name === "tableCell" && cells.push(pos)));
      editor.commands.setCellSelection({ anchorCell: cells[1], headCell: cells[other] });
    }, other);
    await a.press("Merge or split");
    await settles([a, b], "Accept", result);
  });

for (const button of ["Move column left", "Move row up"])
  test(`rejecting ${button}, and a move out of one of its cells that was made apart, gives the original`, async () => {
    const [a, b] = await suggesting();
    ben.network.online = false;
    await b.select("b2");
    await b.moveAfter("Top.");
    await pressIn(a, "b2", button);
    await a.page.evaluate(() => doc.saved());
    ben.network.online = true;
    await settles([a, b], "Reject", "[a1|a2|a3][b1|b2|b3]");
  });

for (const [hers, isApart, verdict, result] of [
  ["Move column left", true, "Accept", "[b2|b1|b3][a2|a1|a3]"],
  ["Move column left", false, "Accept", "[b2|b1|b3][a2|a1|a3]"],
  ["Move column left", true, "Reject", "[a1|a2|a3][b1|b2|b3]"],
  ["Move column left", false, "Reject", "[a1|a2|a3][b1|b2|b3]"],
  ["Move row up", true, "Reject", "[a1|a2|a3][b1|b2|b3]"],
] as const)
  test(`${verdict} of ${hers} and a row's move that was made ${isApart ? "apart" : "after it"}`, async () => {
    const [a, b] = await suggesting();
    ben.network.online = !isApart;
    await pressIn(a, "b2", hers);
    await (isApart ? a.page.evaluate(() => doc.saved()) : meet(a, b));
    await pressIn(b, "b3", "Move row up");
    ben.network.online = true;
    await settles([a, b], verdict, result);
  });

test("the panel opens with a suggestion that was made a moment before", async () => {
  const [a] = await suggesting();
  await a.after("Top.");
  const cards = await a.page.evaluate(async () => {
    editor.commands.insertContent("!");
    document.querySelector<HTMLElement>("button[aria-label=Suggestions]")!.click();
    while (!document.querySelector("aside.panel")) await new Promise((drawn) => setTimeout(drawn));
    return document.querySelectorAll("article.suggestion").length;
  });
  assert.equal(cards, 1);
});
