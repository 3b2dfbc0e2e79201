// In a real browser, a comment goes with words that are cut and pasted, and stays behind when they are copied.

import assert from "node:assert/strict";
import { test } from "node:test";
import { desksWith, meet } from "./desk.js";

/** Starts a book with a comment on "blue owls". `reads` takes Ben's text, with "|" for markers and the comment in brackets. */
async function start() {
  const [ann, ben] = await desksWith("<p>One. Two blue owls sat.</p><p>Three.</p><pre>code;</pre><p>Last.</p>");
  await ben.page.evaluate(() => doc.format(doc.text().indexOf("blue"), 9, { comment: { c1: true } }));
  await meet(ann, ben);
  const reads = async (expected: string) => {
    await meet(ann, ben);
    const ops = await ben.page.evaluate(() => doc.delta());
    const text = ops.map(({ insert, attributes }) => (attributes?.comment ? `[${insert}]` : insert)).join("");
    assert.equal(text.trim().replace(/[\n\u2028]+/g, "|"), expected);
  };
  return { ann, reads };
}

test("a comment goes with words that are pasted as plain text, also after an undo", async () => {
  const { ann, reads } = await start();
  await ann.select("owls sat.");
  await ann.moveAfter("Three.");
  await reads("One. Two [blue ]|Three.[owls] sat.|code;|Last.");
  await ann.keys("Control+z");
  await reads("One. Two [blue ]|Three.|code;|Last.");
  await ann.after("Last.");
  await ann.keys("Control+Shift+v");
  await reads("One. Two [blue ]|Three.|code;|Last.[owls] sat.");
});

test("a comment goes with paragraphs that are pasted into code, the first time", async () => {
  const { ann, reads } = await start();
  await ann.select("Two", "Three.");
  await ann.moveAfter("code;");
  await reads("One. |code;Two [blue owls] sat.|Three.|Last.");
  await ann.after("Last.");
  await ann.keys("Control+v");
  await reads("One. |code;Two [blue owls] sat.|Three.|Last.Two blue owls sat.|Three.");
});

test("a copy has no comment, unless it replaces the original", async () => {
  const { ann, reads } = await start();
  await ann.select("Two", "sat.");
  await ann.keys("Control+c", "Control+v");
  await ann.after("Last.");
  await ann.keys("Control+v");
  await reads("One. Two [blue owls] sat.|Three.|code;|Last.Two blue owls sat.");
});

test("a paste is a copy once its cut has been undone", async () => {
  const { ann, reads } = await start();
  await ann.select("Two", "sat.");
  await ann.keys("Control+x", "Control+z");
  await reads("One. Two [blue owls] sat.|Three.|code;|Last.");
  await ann.after("Last.");
  await ann.keys("Control+v");
  await reads("One. Two [blue owls] sat.|Three.|code;|Last.Two blue owls sat.");
});

test("a comment goes with a sentence that has a footnote, when that is pasted as plain text", async () => {
  const { ann } = await start();
  await ann.after("Two");
  await ann.press(/footnote/i);
  await ann.type("A note.");
  await ann.select("Two", "sat.");
  await ann.keys("Control+x");
  await ann.after("Last.");
  await ann.keys("Control+Shift+v");
  assert.deepEqual(await ann.page.locator(".page [data-comment]").allTextContents(), ["blue owls"]);
});

for (const [verdict, result] of Object.entries({
  Accept: "One. |Three.|code;|Last.Two [blue owls] sat.",
  Reject: "One. Two [blue owls] sat.|Three.|code;|Last.",
}))
  test(`a comment outlasts ${verdict} all, if its words were copied, struck out and pasted`, async () => {
    const { ann, reads } = await start();
    await ann.press("Suggest");
    await ann.select("Two", "sat.");
    await ann.keys("Control+c", "Backspace");
    await ann.after("Last.");
    await ann.keys("Control+v");
    await ann.review(2);
    await ann.press(new RegExp(`^${verdict} all`));
    await reads(result);
  });

test("a comment goes with words that are pasted as plain text after a reload, once", async () => {
  const { ann, reads } = await start();
  await ann.select("owls sat.");
  await ann.keys("Control+x");
  await ann.page.evaluate(() => doc.saved());
  await ann.page.reload();
  assert.doesNotMatch(await ann.page.evaluate(() => JSON.stringify(localStorage)), /owls/);
  for (const place of ["Three.", "Last."]) {
    await ann.after(place);
    await ann.keys("Control+Shift+v");
  }
  await reads("One. Two [blue ]|Three.[owls] sat.|code;|Last.owls sat.");
});
