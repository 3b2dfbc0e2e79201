// Keeping and dropping the paragraphs that the fallback has recovered.

import assert from "node:assert/strict";
import { test } from "node:test";
import { compose, textOf, type Delta } from "../src/delta.js";
import { dropRecovered, findRecovered, keepRecovered } from "../src/recovered.js";
import { eventually } from "./harness.js";
import { agree, shows } from "./page.js";
import { ann, begin, ben, go, typeAfter } from "./stage.js";

const recovered = (insert: string, more = {}) => ({ insert, attributes: { ...more, recovered: true } });

test("conflicts are shown to every writer, and are kept or dropped singly or together", async () => {
  const [a, b] = await begin("conflicts", "One.\nTwo.\nThree.\nFour.\n", ann, ben);
  const addConflicts = () =>
    go.edit([{ retain: 4 }, recovered("\nUno 🦊."), { retain: 5 }, recovered("\nDos.\nZwei."), recovered("\nDeux.")]);
  const reads = async (text: string) => {
    await eventually(async () => assert.equal(textOf((await agree(go, a, b)).Delta), text));
  };
  const card = (text: string) => a.locator(".card.recovered", { hasText: text });
  await addConflicts();
  await shows(b, ".notice", /4 recovered paragraphs/);
  assert.deepEqual(await b.locator(".stet-recovered").allTextContents(), ["Uno 🦊.", "Dos.", "Zwei.", "Deux."]);

  await a.getByRole("button", { name: "Review" }).click();
  await card("Zwei.").locator("blockquote").click();
  assert.equal(await a.evaluate(() => editor.state.selection.$head.parent.textContent), "Zwei.");
  await typeAfter(b, "One", " more"); // the positions that Ann's panel has are out of date at once
  await card("Dos.").getByRole("button", { name: "Drop" }).click();
  await card("Uno").getByRole("button", { name: "Keep" }).click();
  await reads("One more.\nUno 🦊.\nTwo.\nZwei.\nDeux.\nThree.\nFour.\n");
  await shows(b, ".notice", /2 recovered paragraphs/);

  await a.getByRole("button", { name: "Drop all" }).click();
  await reads("One more.\nUno 🦊.\nTwo.\nThree.\nFour.\n");
  await eventually(async () => assert.equal(await b.locator(".notice").count(), 0)); // the banner lags behind the text
  await a.evaluate(() => doc.undo());
  await shows(b, ".notice", /2 recovered paragraphs/);
  await b.getByRole("button", { name: "Review" }).click();
  await b.getByRole("button", { name: "Keep all" }).click();
  await eventually(async () => {
    assert.deepEqual((await agree(go, a, b)).Delta, [
      { insert: "One more.\nUno 🦊.\nTwo.\nZwei.\nDeux.\nThree.\nFour.\n" },
    ]);
    assert.equal((await a.locator(".notice").count()) + (await b.locator(".notice, .panel").count()), 0);
  });
});

test("dropping spares what was added without the mark, and takes a cell's end with the cell", () => {
  const doc: Delta = [
    { insert: "\nkept" },
    recovered("\nold"),
    { insert: " and new" },
    recovered("\ncell"),
    recovered("\n", { end: true }),
    { insert: "\n" },
    recovered("split off"),
  ];
  const found = findRecovered(doc);
  assert.deepEqual(
    found.map(({ text }) => text),
    ["old", "cell", "split off"],
  );
  assert.deepEqual(compose(doc, dropRecovered(found)), [{ insert: "\nkept\n and new" }]);
  const kept = compose(doc, keepRecovered(found));
  assert.deepEqual([textOf(kept), findRecovered(kept)], [textOf(doc), []]);
});
