// No edit parts a footnote from its reference.

import assert from "node:assert/strict";
import { test } from "node:test";
import { desksWith, meet } from "./desk.js";
import { shows } from "./page.js";
import { ben } from "./stage.js";

const noted = '<p>Goths<sup data-footnote-id="a"></sup> came.</p><aside data-footnote-text="a"><p>Gibbon</p></aside>';
const book = `${noted}<p>Bury errs.</p><p>End.</p>`;
const original = "Goths^1 came./(1:Gibbon)/Bury errs./End.";

test("an arrow key steps over a reference", async () => {
  const [a, b] = await desksWith(book);
  await a.after("Goths");
  await a.keys("ArrowRight", ",", "ArrowLeft", "ArrowLeft", "!");
  await b.reads("Goths!^1, came./(1:Gibbon)/Bury errs./End.");
});

test("a pattern takes no reference for a letter", async () => {
  const [a, b] = await desksWith(book.replace("Goths", "Gothé"));
  await a.keys("Control+f");
  await a.press("Regular expression");
  await a.page.getByPlaceholder("Find").fill("Goth.*came");
  await shows(a.page, ".find output", /None found/);
  await a.page.getByPlaceholder("Find").fill("[^\\x00-\\x7f]+");
  await a.page.getByPlaceholder("Replace with").fill("s");
  await a.press("Replace all");
  await b.reads(original);
});

test("whole words are not found in contractions, and an undone replacement is not counted", async () => {
  const [a, b] = await desksWith("<p>Don, I don’t know Don’s ‘don’ or don't.</p>");
  await a.keys("Control+f");
  await a.press("Whole words");
  await a.page.getByPlaceholder("Find").fill("Don");
  await a.page.getByPlaceholder("Replace with").fill("Ron");
  await a.press("Replace all");
  await b.reads("Ron, I don’t know Ron’s ‘Ron’ or don't.");
  await shows(a.page, ".find output", /3 replaced/);
  await a.press(/^Undo/);
  await shows(a.page, ".find output", /3 found|of 3/);
});

for (const keys of ["Control+Alt+c", "Backspace"])
  test(`${keys} makes no code of a paragraph that has a note, and says why`, async () => {
    const [a] = await desksWith(`<pre>x</pre>${book}`);
    await a.before("Goths");
    await a.keys(keys);
    await shows(a.page, "body", /code cannot hold a footnote/i);
    await a.reads(`\`x\`/${original}`);
  });

test("no command lifts a note's paragraph into the body", async () => {
  const [a, b] = await desksWith(book);
  await a.after("Gibbon");
  await a.keys("Control+Alt+0");
  await a.after("Bury");
  await a.press("Footnote");
  await a.type("\nMore");
  await b.reads("Goths^1 came./(1:Gibbon)/Bury^2 errs./(2:/More)/End.");
});

for (const isSuggested of [false, true])
  test(`a note stays above the paragraphs that are ${isSuggested ? "suggested" : "added"} after its own`, async () => {
    const [a, b] = await desksWith(book);
    if (isSuggested) await a.press("Suggest");
    await a.after("came.");
    await a.type("\nMore.");
    await b.reads(`Goths^1 came./(1:Gibbon)/${isSuggested ? "[+More.+]" : "More."}/Bury errs./End.`);
  });

test("a note follows its reference through a split and a paste, with an offline edit in it", async () => {
  const [a, b] = await desksWith(book);
  ben.network.online = false;
  await b.after("Gib");
  await b.type("b");
  await a.before("came");
  await a.type("\nThey ");
  await a.reads("Goths^1 /(1:Gibbon)/They came./Bury errs./End.");
  await a.select("ths^");
  await a.moveAfter("Bury");
  await a.reads("Go /They came./Buryths^1 errs./(1:Gibbon)/End.");
  await a.keys("Control+z");
  await a.reads("Go /(?:Gibbon)/They came./Bury errs./End.");
  await a.keys("Control+y");
  ben.network.online = true;
  await b.reads("Go /They came./Buryths^1 errs./(1:Gibbbon)/End.");
});

test("a paragraph that is cut up to the start of its note keeps that note", async () => {
  const [a, b] = await desksWith(book);
  await a.before("Goths");
  await a.keys("Shift+End", "Shift+ArrowRight", "Control+x");
  await a.before("End");
  await a.keys("Control+v");
  await meet(a, b);
  assert.match(await b.shown(), /^\/?Bury errs.\/Goths\^1 came.\/\(1:Gibbon\)\/End.$/);
});

test("a note is not made an item of a list", async () => {
  const [a, b] = await desksWith(book);
  await a.select("Goths", "errs");
  await a.press(/^Numbered list/);
  await b.reads("•Goths^1 came./•Bury errs./(1:Gibbon)/End.");
});

test("a note outlives a deletion around it, and comes back with a reference that is pasted", async () => {
  const [a, b] = await desksWith(book);
  await a.select("came", "Bury ");
  await a.keys("Backspace");
  await b.reads("Goths^1 errs./(1:Gibbon)/End.");
  await a.select("Goths^");
  await a.keys("Control+c", "Backspace");
  await a.after("End.");
  await a.keys("Control+v");
  await b.reads(" errs./End.Goths^1/(1:Gibbon)");
});

test("a writer who cuts a note without its reference is told, and accepting such a cut spares the note", async () => {
  const [a, b] = await desksWith(book);
  await a.select("came", "Bury ");
  await a.keys("Control+x");
  await shows(a.page, "body", /cut a footnote but not its reference/);
  await a.keys("Control+z");
  await a.reads(original);
  await a.press("Suggest");
  await a.select("came", "Bury ");
  await a.keys("Control+x");
  await meet(a, b);
  await b.review(1);
  await b.press(/^Accept all/);
  await a.reads("Goths^1 /(1:Gibbon)/errs./End.");
});

for (const [verdict, result] of Object.entries({ Accept: "Goths came./Bury^1 errs./(1:New)/End.", Reject: original }))
  test(`a reference and its note have one card, for somebody to ${verdict.toLowerCase()}`, async () => {
    const [a, b] = await desksWith(book);
    await a.press("Suggest");
    await a.select("^");
    await a.keys("Backspace");
    await a.after("Bury");
    await a.press("Footnote");
    await a.type("New");
    await meet(a, b);
    await b.review(2);
    for (const hasText of ["Gibbon", "New"])
      await b.cards().filter({ hasText }).getByRole("button", { name: verdict }).click();
    await a.reads(result);
  });

test("a word that is typed at a paragraph's start stays with it when that is joined across a note", async () => {
  const [a, b] = await desksWith(book);
  await a.page.evaluate(() => doc.delete(doc.text().indexOf("\n\n"), 1)); // a note from a file has no end marker
  await meet(a, b);
  ben.network.online = false;
  await b.before("Bury");
  await b.type("Oh ");
  await a.before("Bury");
  await a.keys("Backspace");
  ben.network.online = true;
  await meet(a, b);
  assert.equal(await a.shown(), "Goths^1 came.Oh Bury errs./(1:Gibbon)/End.");
});

test("an accent that is typed after a paragraph's last reference joins its letter", async () => {
  const [a, b] = await desksWith(book.replace(" came.", ""));
  await a.before("Goths");
  await a.keys("End");
  const session = await a.page.context().newCDPSession(a.page);
  await session.send("Input.imeSetComposition", { text: "´", selectionStart: 1, selectionEnd: 1 });
  await meet(a, b);
  await session.send("Input.insertText", { text: "é" });
  await meet(a, b);
  assert.equal(await b.shown(), "Goths^1é/(1:Gibbon)/Bury errs./End.");
});

test("a paragraph that is added to a note offline goes with it when its reference's paragraph is split", async () => {
  const [a, b] = await desksWith(book);
  await a.page.evaluate(() => doc.delete(doc.text().indexOf("\n\n"), 1)); // a note from a file has no end marker
  await meet(a, b);
  ben.network.online = false;
  await b.after("Gibbon");
  await b.type("\nSmith");
  await a.before("came");
  await a.keys("Enter");
  ben.network.online = true;
  await a.reads("Goths^1 /(1:Gibbon/Smith)/came./Bury errs./End.");
});

test("a cut from a note into the next paragraph, pasted as plain text, joins no other paragraphs", async () => {
  const [a, b] = await desksWith(book);
  await a.select("Gibbon", "Bury ");
  await a.keys("Control+x");
  await a.after("End");
  await a.keys("Control+Shift+v");
  await b.reads("Goths^1 came./errs./EndGibbon/Bury .");
});

test("a reference still shows when its move has been suggested twice", async () => {
  const [a, b] = await desksWith(book);
  const insertion = Object.fromEntries(
    ["1.a", "2.b"].map((move) => [JSON.stringify({ author: "Ann", move }), true as const]),
  );
  await a.page.evaluate((insertion) => doc.format(doc.text().indexOf("\ufffc"), 1, { insertion }), insertion);
  await b.reads(original.replace("^1", "[+^1+]"));
});
