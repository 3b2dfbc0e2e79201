// A move is one thing, and what touches it is another.

import assert from "node:assert/strict";
import { test } from "node:test";
import { desksWith, meet, type Deed } from "./desk.js";
import { shows } from "./page.js";
import { ben } from "./stage.js";

const suggesting = async (book: string) => {
  const [a] = await desksWith(book);
  await a.press("Suggest");
  return a;
};

const book = "<p>One. Two. Three. Four.</p><p>End.</p>";
const accept =
  (moved: string): Deed =>
  (a) =>
    a
      .cards()
      .filter({ hasText: moved })
      .first()
      .getByRole("button", { name: /^Accept/ })
      .click();

test("accepting a move leaves the deletion beside it open", async () => {
  const a = await suggesting(book);
  await a.select(" Two.").then(() => a.keys("Backspace"));
  await a.select(" Three.").then(() => a.moveAfter("End."));
  await a.review(3).then(() => accept("Three")(a));
  await a.reads("One.[- Two.-] Four./End. Three.");
});

test("two moves that end side by side have a verdict each", async () => {
  const a = await suggesting(book);
  await a.select(" Two.").then(() => a.moveAfter("End."));
  await a.select(" Four.").then(() => a.moveAfter("End. Two."));
  await a.review(4).then(() => accept("Four")(a));
  await a.reads("One.[- Two.-] Three./End.[+ Two.+] Four.");
});

test("accepting a move leaves the replacement beside it open", async () => {
  const a = await suggesting(book);
  await a.select("One.").then(() => a.type("Uno."));
  await a.select(" Two.").then(() => a.moveAfter("End."));
  await a.review(3).then(() => accept("Two")(a));
  await a.reads("[-One.-][+Uno.+] Three. Four./End. Two.");
});

test("Backspace after a suggested cut of a paragraph's words strikes its line", async () => {
  const a = await suggesting("<p>One.</p><p>Two.</p><p>End.</p>");
  await a.tripleClick("Two.");
  await a.keys("Control+x", "Backspace", "X");
  assert.equal(await a.shown(), "One.[+X+]/[-Two.-]/End.");
  await a.review().then(() => a.press(/^Accept all/));
  await a.reads("One.X/End.");
});

test("Backspace and Delete strike the first letter beyond struck words", async () => {
  const a = await suggesting("<p>One two three.</p>");
  await a.select("two").then(() => a.keys("Backspace"));
  await a.after("two").then(() => a.keys("Backspace", "Delete"));
  await a.reads("One[- two -]three.");
});

test("two paragraphs that are moved side by side have a verdict each, and two that are moved together have one", async () => {
  const a = await suggesting("<p>Top.</p><p>One.</p><p>Two.</p><p>Mid.</p><p>Three.</p><p>End.</p>");
  await a.select("One.", "Two.").then(() => a.keys("Control+x"));
  await a.after("End.").then(() => a.keys("Enter", "Control+v"));
  await a.tripleClick("Three.").then(() => a.keys("Control+x"));
  await a.keys("Control+End", "Enter", "Control+v");
  await a.review(4).then(() => accept("One")(a));
  await a.reads("Top.//Mid./[-Three.-]/End./One./Two./[+Three.+]");
});

test("a verdict on a move or on the words beside it leaves the line that they share", async () => {
  const a = await suggesting("<p>One.</p><p>Two.</p><p>End.</p>");
  await a.tripleClick("One.").then(() => a.keys("Control+x"));
  await a.after("Two.").then(() => a.keys("Enter", "Control+v"));
  await a.type(" More.");
  await a.review(4);
  await a.cards().filter({ hasText: "One." }).first().getByRole("button", { name: "Reject" }).click();
  await a.reads("One./Two./[+ More.+]/End.");
  await a.review(1).then(() => a.press(/^Reject all/));
  await a.reads("One./Two./End.");
});

test("a chapter with a note from a file that is moved while a writer is away is shown as one move", async () => {
  const note = '<sup data-footnote-id="n"></sup></p><aside data-footnote-text="n"><p>Note.</p></aside>';
  const [a, b] = await desksWith(
    `<h1>First</h1><p>Short.${note}<h1>Second</h1><p>A much longer chapter than that.</p>`,
  );
  await a.page.evaluate(() => doc.delete(doc.text().indexOf("\n\n"), 1)); // such a note has no end marker
  await meet(a, b);
  ben.network.online = false;
  await b.after("that.").then(() => b.type("!"));
  await a.after("First");
  await a.press(/^Outline/);
  await a.press(/^Move chapter down/);
  await a.page.evaluate(() => doc.saved());
  await b.page.reload();
  ben.network.online = true;
  await b.press("See what changed");
  await shows(b.page, ".change", /Moved here/i);
  assert.deepEqual(await b.page.locator(".change ins, .change del").allInnerTexts(), []);
  assert.equal(await b.page.locator(".change").count(), 1);
});
