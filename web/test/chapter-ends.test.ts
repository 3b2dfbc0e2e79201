// What a co-editor adds stays in its paragraph, chapter and row, through moves, deletions and their undos.

import { test } from "node:test";
import { type Desk, desksWith, meet } from "./desk.js";
import { ben, server } from "./stage.js";

const book = "<h1>One</h1><p>A long first.<h1>Two</h1><p>Second.<h1>Three</h1><p>A longer third.";
const [one, two, three] = ["#One/A long first.", "#Two/Second.", "#Three/A longer third."];

async function add(desk: Desk, after: string, text: string) {
  await desk.after(after);
  await desk.type(`\n${text}`);
}

async function moveChapter(desk: Desk, title: string, direction: string) {
  await desk.after(title);
  await desk.press("Outline");
  await desk.press(`Move chapter ${direction}`);
}

async function benReturns(a: Desk, b: Desk) {
  await a.page.evaluate(() => doc.saved());
  ben.network.online = true;
  await meet(a, b);
}

test("a chapter that is added at the end stays there when the last one moves up", async () => {
  const [a, b] = await desksWith(book.replace("A longer third.", "Z."));
  ben.network.online = false;
  await add(b, "Z.", "# Four\nFourth.");
  await moveChapter(a, "Three", "up");
  await benReturns(a, b);
  await a.reads(`${one}/#Three/Z./${two}/#Four/Fourth.`);
});

test("so does a row", async () => {
  const [a, b] = await desksWith("<table><tr><td>Anna<td>100<tr><td>Bo<td>2</table><p>End.");
  ben.network.online = false;
  await b.after("2");
  await b.keys("Tab");
  await b.type("Total");
  await a.after("Bo");
  await a.press("Move row up");
  await benReturns(a, b);
  await a.reads("[Bo|2][Anna|100][Total|]/End.");
});

test("a paragraph stays in its chapter when another chapter is moved to that one's end", async () => {
  const [a, b] = await desksWith(book);
  ben.network.online = false;
  await add(b, "third.", "New.");
  await a.after("first");
  await a.type("!");
  await a.page.evaluate(() => doc.saved());
  await server.cut(await a.page.evaluate(() => doc.name)); // her move then outranks his paragraph
  await moveChapter(a, "Two", "down");
  await benReturns(a, b);
  await a.reads(`#One/A long first!./${three}/New./${two}`);
});

for (const isOnline of [true, false])
  test(`undoing a chapter's move leaves paragraphs added ${isOnline ? "online" : "offline"} in their chapters`, async () => {
    const [a, b] = await desksWith(book);
    ben.network.online = isOnline;
    await moveChapter(a, "Two", "up");
    if (isOnline) await meet(a, b);
    await add(b, "Second.", "New two.");
    await add(b, "first.", "New one.");
    await benReturns(a, b);
    await a.press("Undo");
    await b.reads(`${one}/New one./${two}/New two./${three}`);
  });

test("undoing a paragraph's deletion, made in two strokes, puts an offline correction back in it", async () => {
  const [a, b] = await desksWith("<p>Alpha.<p>Bravo secnd there.<p>Charlie.");
  ben.network.online = false;
  await b.select("secnd");
  await b.type("second");
  await a.select("Bravo", "there.");
  await a.keys("Backspace", "Backspace");
  await benReturns(a, b);
  await a.keys("Control+z");
  await meet(a, b);
  if (!(await a.shown()).includes("Bravo")) await a.keys("Control+z"); // the two strokes may have been one step
  await b.reads("Alpha./Bravo second there./Charlie.");
});

test("undoing Replace all brings no word out of a passage that a co-editor has deleted", async () => {
  const [a, b] = await desksWith("<p>Tom woke.<p>Tom ran, and Tom ate.<p>Then Tom slept.");
  await a.after("woke");
  await a.keys("Control+f");
  await a.page.getByRole("textbox", { name: "Find" }).fill("Tom");
  await a.page.getByLabel("Replace with").fill("Mary");
  await a.press("Replace all");
  await b.reads("Mary woke./Mary ran, and Mary ate./Then Mary slept.");
  await b.select("Mary ran", "Then ");
  await b.keys("Backspace");
  await a.reads("Mary woke./Mary slept.");
  await a.press("Undo");
  await b.reads("Tom woke./Tom slept.");
});

for (const [verdict, order] of [
  ["Accept", `${one}/${three}/More./${two}`],
  ["Reject", `${one}/${two}/${three}/More.`],
])
  test(`${verdict} all of a chapter's suggested move leaves a new last chapter at the end`, async () => {
    const [a, b] = await desksWith(book);
    ben.network.online = false;
    await add(b, "third.", "More.\n# Four\nFourth.");
    await a.press("Suggest");
    await moveChapter(a, "Three", "up");
    await benReturns(a, b);
    await a.review();
    await a.press(new RegExp(`^${verdict} all`));
    await b.reads(`${order}/#Four/Fourth.`);
  });
