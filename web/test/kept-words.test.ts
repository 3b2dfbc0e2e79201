// Words that are typed in a passage which a co-editor deletes are kept. They stay in the part of the book that they were written for.

import assert from "node:assert/strict";
import { test } from "node:test";
import { apart, desksWith, meet, type Deed, type Desk } from "./desk.js";

const prices = `<table>${["Item Size Price", "Tea big 10", "Jam small 20"].map((row) => `<tr><td>${row.replaceAll(" ", "<td>")}`).join("")}</table><p>End.</p>`;
const noted =
  '<p>One.<sup data-footnote-id="n"></sup></p><aside data-footnote-text="n"><p>Note.</p></aside><p>Two.</p><p>End.</p>';

/** A note from a file has no end marker. */
async function asFromAFile(book: string): Promise<Desk[]> {
  const [a, b] = await desksWith(book);
  await a.page.evaluate(() => doc.delete(doc.text().indexOf("\n\n"), 1));
  await meet(a, b);
  return [a, b];
}

for (const isBenFirst of [false, true]) {
  const when = `(${isBenFirst ? "she" : "he"} is offline)`;

  test(`a price in a deleted row stays in its column ${when}`, async () => {
    const hers: Deed = (a) => a.after("Tea").then(() => a.press("Delete row"));
    const [a] = await apart(await desksWith(prices), hers, (b) => b.select("10").then(() => b.type("15")), isBenFirst);
    assert.equal(await a.shown(), "[Item|Size|Price][||15][Jam|small|20]/End.");
  });

  test(`so it does if the row's deletion is suggested and accepted ${when}`, async () => {
    const hers: Deed = async (a) => {
      await a.press("Suggest");
      await a.after("Tea");
      await a.press("Delete row");
      await a.press("Suggestions");
      await a.press(/^Accept all/);
      await a.reads("[Item|Size|Price][Jam|small|20]/End.");
    };
    const [a] = await apart(await desksWith(prices), hers, (b) => b.after("10").then(() => b.type("5")), isBenFirst);
    assert.equal(await a.shown(), "[Item|Size|Price][||5][Jam|small|20]/End.");
  });

  test(`a sentence in a deleted paragraph stays out of the note above ${when}`, async () => {
    const hers: Deed = (a) => a.tripleClick("Two.").then(() => a.keys("Backspace", "Backspace"));
    const [a] = await apart(
      await asFromAFile(noted),
      hers,
      (b) => b.after("Two.").then(() => b.type(" More.")),
      isBenFirst,
    );
    assert.equal(await a.shown(), "One.^1/(1:Note.)/ More./End.");
  });
}
