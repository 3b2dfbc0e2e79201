// Whole lines and items are cut and pasted in a real browser. No other block changes its style or its depth.

import { test } from "node:test";
import { desksWith } from "./desk.js";
import { ben } from "./stage.js";

const chapters = "<h1>One</h1><p>Alpha first.</p><p>Charlie.</p><h1>Two</h1><p>Delta.</p>";
const list = "<p>Top.</p><ol><li>Apple<li>Bravo<li>Cherry<li>Date</ol><p>End.</p>";
const nested = "<ul><li>Apple<ul><li>Bravo<li>Cherry<li>Date</ul><li>Elm</ul><p>End.</p>";
const quote = "<blockquote><p>Aa.</p><p>Bb.</p><p>Cc.</p></blockquote><p>End.</p>";

for (const [book, line, next, target, result] of [
  [chapters, "Charlie", "Two", "Alpha", "#One/Ch!arlie./Alpha first./#Two/Delta."],
  [chapters, "Charlie", "Two", "first", "#One/Alpha Ch!arlie./first./#Two/Delta."],
  [chapters, "Alpha", "Charlie", "Two", "#One/Charlie./Al!pha first./#Two/Delta."],
  [chapters, "Two", "Delta", "Charlie", "#One/Alpha first./#Tw!o/Charlie./Delta."],
  [list, "Cherry", "Date", "Bravo", "Top./•Apple/•Ch!erry/•Bravo/•Date/End."],
  [list, "Cherry", "Date", "avo", "Top./•Apple/•BrCh!erry/•avo/•Date/End."],
  [list, "Date", "End", "Apple", "Top./•Da!te/•Apple/•Bravo/•Cherry/End."],
  [list, "Top", "Apple", "End", "•Apple/•Bravo/•Cherry/•Date/To!p./End."],
  [nested, "Cherry", "Date", "Bravo", "•Apple/•Ch!erry/•Bravo/•Date/•Elm/End."],
  [quote, "Bb", "Cc", "Aa", "Bb!./Aa./Cc./End."],
])
  test(`the line "${line}" of ${book.slice(0, 12)} is moved before "${target}", with an offline edit`, async () => {
    const [a, b] = await desksWith(book);
    ben.network.online = false;
    await b.after(line.slice(0, 2));
    await b.type("!");
    await a.select(line, next);
    await a.keys(...Array<string>(next.length).fill("Shift+ArrowLeft"), "Control+x");
    await a.before(target);
    await a.keys("Control+v");
    ben.network.online = true;
    await a.reads(result);
  });

test("items that are pasted into an empty one stand beside the others", async () => {
  const [a] = await desksWith(list);
  await a.select("Cherry", "Date");
  await a.keys("Control+c");
  await a.after("Apple");
  await a.keys("Enter", "Control+v", "!");
  await a.reads("Top./•Apple/•Cherry/•Date!/•Bravo/•Cherry/•Date/End.");
});
