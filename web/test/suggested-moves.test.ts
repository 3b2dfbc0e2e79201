// Moves that are suggested and settled in a browser.

import assert from "node:assert/strict";
import { test } from "node:test";
import { desksWith, meet, type Desk } from "./desk.js";
import { sleep } from "./harness.js";
import { comment } from "./page.js";
import { ben } from "./stage.js";

const sentence = " Two blue owls sat.";
const book = `<p>Alpha.${sentence} Beta.</p><p>Gamma.</p><p>Delta.</p><p>End.</p>`;
const withSentence = (wording = sentence) => `Alpha.${wording} Beta./Gamma./Delta./End.`;

async function suggestMove(desk: Desk, after = "Delta.") {
  await desk.press("Suggest");
  await desk.select(sentence);
  await desk.moveAfter(after);
}

const onFirstCard = (desk: Desk, name: string) => desk.cards().first().getByRole("button", { name }).click();

for (const verdict of ["Accept", "Reject"]) {
  test(`${verdict} on one card settles a sentence that was corrected, and moved twice`, async () => {
    const [a, b] = await desksWith(book);
    await a.press("Suggest");
    await a.select("blue");
    await a.type("red");
    for (const place of ["Delta.", "Gamma."]) {
      await a.select(" Two", "sat.", -1);
      await a.moveAfter(place);
    }
    await meet(a, b);
    await b.review(3);
    await onFirstCard(b, verdict);
    await a.reads(verdict === "Accept" ? "Alpha. Beta./Gamma. Two red owls sat./Delta./End." : withSentence());
  });

  const table =
    "<table><tr><td>Name<td>Town<tr><td>Mary<td>Leeds<tr><td>Mark<td>York<tr><td><td>Hull</table><p>End.</p>";
  for (const [button, cards, moved] of [
    ["Move column right", 1, "[Town|Name][Leeds|Mary][York|Mark][Hull|]"],
    ["Move row up", 2, "[Name|Town][Mark|York][Mary|Leeds][|Hull]"],
  ] as const)
    test(`${button} suggests whole cells, and ${verdict} on one card settles them all`, async () => {
      const [a, b] = await desksWith(table);
      const original = await a.shown();
      await a.press("Suggest");
      await a.after("Mark");
      await a.press(button);
      await meet(a, b);
      assert.doesNotMatch(await b.shown(), /\w\[[-+]|[-+]\]\w/, "a cell is torn");
      await b.review(cards);
      await onFirstCard(b, verdict);
      await a.reads(verdict === "Accept" ? `${moved}/End.` : original);
    });
}

const edits: [what: string, edit: (desk: Desk) => Promise<unknown>, wording: string][] = [
  ["a comment on the struck half", (b) => comment(b.page, "blue owls", "Keep it"), " Two {blue owls} sat."],
  ["words added in the struck half", (b) => b.after("blue").then(() => b.type(" barn")), " Two blue barn owls sat."],
  [
    "a format and a deletion in the struck half, and a correction of the other",
    async (b) => {
      await b.select("owls", "owls", -1).then(() => b.type("hens"));
      await b.select("blue").then(() => b.keys("Control+b"));
      await b.select("Two ").then(() => b.keys("Backspace"));
    },
    " *blue* hens sat.",
  ],
  ["a new last word", (b) => b.select("sat.", "sat.", -1).then(() => b.type("flew!")), " Two blue owls flew!"],
];

for (const [what, edit, wording] of edits)
  test(`rejecting a move keeps ${what}`, async () => {
    const [a, b] = await desksWith(book);
    await suggestMove(a);
    await meet(a, b);
    await edit(b);
    await b.review();
    await b.press(/^Reject all/);
    await a.reads(withSentence(wording));
  });

test("a sentence that two people have moved apart is there once when all is rejected", async () => {
  const [a, b] = await desksWith(book);
  ben.network.online = false;
  await suggestMove(a);
  await suggestMove(b, "Gamma.");
  ben.network.online = true;
  await meet(a, b);
  await b.review(4);
  await b.press(/^Reject all/);
  await a.reads(withSentence());
});

test("a rejected move does not undo a deletion by hand", async () => {
  const [a, b] = await desksWith(book);
  ben.network.online = false;
  await suggestMove(a);
  await b.select(sentence);
  await b.keys("Backspace");
  ben.network.online = true;
  await meet(a, b);
  await a.review(2);
  await a.press(/^Reject all/);
  await meet(a, b);
  assert.equal(await b.shown(), withSentence(""), "the deleted sentence is back");
});

test("a suggestion makes a link only of an address that is all its own", async () => {
  const [a, b] = await desksWith("<p>Buy at example today.</p>");
  await a.press("Suggest");
  await a.after("example");
  await a.type(".com or example.org ");
  await meet(a, b);
  assert.deepEqual(await b.page.locator(".ProseMirror a").allInnerTexts(), ["example.org"]);
  await b.review(1);
  await b.press(/^Reject all/);
  await a.reads("Buy at example today.");
});

test("words that a co-editor corrects while they are being dragged are dropped as corrected", async () => {
  const [a, b] = await desksWith(book);
  await a.select(sentence);
  const [from, to] = await a.page.evaluate(() =>
    [14, editor.state.doc.content.size - 1].map((pos) => editor.view.coordsAtPos(pos)),
  );
  const { mouse } = a.page;
  await mouse.move(from.left, from.top + 8);
  await mouse.down();
  await sleep(300); // Chromium takes a quicker move for the start of a new selection
  await mouse.move(from.left + 10, from.top + 8, { steps: 3 });
  await b.select("blue");
  await b.type("red");
  await a.reads(withSentence(" Two red owls sat."));
  await mouse.move(to.left, to.top + 8, { steps: 5 });
  await mouse.move(to.left, to.top + 8);
  await mouse.up();
  await b.reads(`${withSentence("")} Two red owls sat.`);
});
