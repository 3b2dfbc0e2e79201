// An undo leaves each cell in its row and column, whatever a co-editor has moved since.

import { test } from "node:test";
import { desksWith, meet } from "./desk.js";
import { ann } from "./stage.js";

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
