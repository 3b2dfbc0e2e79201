// An undo leaves each cell in its row and column, whatever a co-editor has moved since.

import { test } from "node:test";
import { desksWith, meet, type Desk } from "./desk.js";
import { ann, ben } from "./stage.js";

const rows = ["a", "b", "c"].map((row) => `<tr><td>${row}1<td>${row}2`);
const cases = [
  ["Move row up", "Move column left", "[a2|a1][b2|b1][c2|c1]"],
  ["Move column left", "Move row up", "[a1|a2][c1|c2][b1|b2]"],
  ["Delete row", "Move column left", "[a2|a1][b2|b1][c2|c1]"],
  ["Delete column", "Move row up", "[a1|a2][c1|c2][b1|b2]"],
];

for (const [hers, his, undone] of cases)
  for (const isOnline of [true, false])
    test(`${hers} ${isOnline ? "online" : "offline"} is undone after a co-editor's ${his}`, async () => {
      const [a, b] = await desksWith(`<table>${rows.join("")}</table><p>End.</p>`);
      ann.network.online = isOnline;
      await a.after("c2");
      await a.press(hers);
      if (isOnline) await meet(a, b);
      await b.after(his === "Move row up" ? "c1" : "b2");
      await b.press(his);
      await b.page.evaluate(() => doc.saved());
      ann.network.online = true;
      await meet(a, b);
      const merged = await b.shown();
      await a.after("End.");
      for (let i = 0; i < 2; i++) {
        await a.keys("Control+z");
        await b.reads(`${undone}/End.`);
        await a.keys("Control+y");
        await b.reads(merged);
      }
    });

const call = ({ page }: Desk, name: "undo" | "redo") => page.evaluate((name) => doc[name](), name);

for (const meetsBeforePaste of [false, true])
  test(`a break leaves a cell with its words, if it arrives ${meetsBeforePaste ? "before" : "after"} their paste`, async () => {
    const [a, b] = await desksWith("<table><tr><td>one two<td>three</table><p>The end.</p>");
    await a.page.reload();
    ben.network.online = false;
    await b.before("two");
    await b.keys("Enter");
    await a.select("one two");
    await a.keys("Control+x");
    ben.network.online = meetsBeforePaste;
    if (meetsBeforePaste) await meet(a, b);
    await a.after("The");
    await a.keys("Control+v");
    await a.page.evaluate(() => doc.saved());
    ben.network.online = true;
    await a.reads("[|three]/Theone /two end.");
    for (let i = 0; i < 2; i++) await call(a, "undo");
    await b.reads("[one /two|three]/The end.");
  });

test("an undone row leaves a merged cell beside a co-editor's", async () => {
  const [a, b] = await desksWith("<table><tr><td rowspan=2>a1<td>a2<tr><td>b2<tr><td>c1<td>c2</table><p>End.</p>");
  await a.page.reload();
  for (const desk of [a, b]) {
    await desk.after("a2");
    await desk.press("Row below");
    await meet(a, b);
  }
  await call(a, "undo");
  await b.reads("[a1|a2][][b2][c1|c2]/End.");
  await call(a, "redo");
  await b.reads("[a1|a2][][][b2][c1|c2]/End.");
});
