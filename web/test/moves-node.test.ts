// Moves and undo under Node: the package's own calls, and ProseMirror's commands for tables.

import assert from "node:assert/strict";
import { after, before, test, type TestContext } from "node:test";
import { Editor } from "@tiptap/core";
import { moveTableColumn, moveTableRow } from "@tiptap/pm/tables";
import { content } from "../editor/content/content.js";
import { pastEdit } from "../src/crossing.js";
import { compose, textOf, transform, type Delta } from "../src/delta.js";
import type * as Package from "../src/node.js";
import { accept, reject, suggest, suggestionsIn } from "../src/suggestions/index.js";
import { StetExtension } from "../src/tiptap.js";
import { eventually, Network, newDir, seeded, Server } from "./harness.js";
import { installDOM } from "./schemas.js";

const { connect, followPosition }: typeof Package = await import(new URL("../lib/node.js", import.meta.url).href);

let server: Server, network: Network, ann: Package.Stet, ben: Package.Stet;

before(async () => {
  await installDOM();
  server = await new Server().start();
  network = await Network.to(server);
  [ann, ben] = [server, network].map(({ url }) => connect({ url, token: server.admin, database: newDir() }));
});

after(async () => {
  await Promise.all([ann.close(), ben.close()]);
  await server.kill();
});

async function meet(a: Package.Manuscript, b: Package.Manuscript) {
  network.online = true;
  await eventually(() => {
    assert.deepEqual([a.status.state, b.status.state], ["saved", "saved"]);
    assert.deepEqual(a.delta(), b.delta());
  });
}

async function openBoth(t: TestContext, text: string) {
  const [a, b] = [await ann.open(t.name), await ben.open(t.name)];
  await a.edit([{ insert: text }], { undoable: false });
  await meet(a, b);
  return [a, b];
}

async function cuts(doc: Package.Manuscript, n: number) {
  for (let i = 0; i < n; i++) {
    await doc.saved();
    const before = doc.status.cut;
    await server.cut(doc.name);
    await eventually(() => assert.ok(doc.status.cut > before));
  }
}

test("an offline edit follows a move, and the move's undo", async (t) => {
  const [a, b] = await openBoth(t, "The cat sat. It rained all day. ");
  network.online = false;
  await b.edit([{ retain: 4 }, { insert: "dog" }, { delete: 3 }]);
  await a.move(0, 13, a.length);
  assert.equal(a.text(), "It rained all day. The cat sat. ");
  await cuts(a, 2);
  await meet(a, b);
  assert.equal(a.text(), "It rained all day. The dog sat. ");
  await a.undo();
  assert.equal(a.text(), "The dog sat. It rained all day. ");
});

test("a change says what it has moved, and is right without that", async (t) => {
  const [a, b] = await openBoth(t, "One. Two. Three, four and five. ");
  let [mirror, cursor] = [b.delta(), "One. Tw".length];
  b.on("change", (change) => {
    mirror = compose(mirror, change.patch);
    cursor = followPosition(change, cursor, true);
  });
  b.select(cursor);
  await eventually(() => assert.deepEqual(a.peers[0]?.selection, [cursor, cursor]));
  await a.move(5, 5, a.length);
  await meet(a, b);
  assert.equal(textOf(mirror), "One. Three, four and five. Two. ");
  assert.equal(b.text(0, cursor), "One. Three, four and five. Tw");
  assert.deepEqual(a.peers[0].selection, [cursor, cursor]);
});

test("a move that does not fit is an error, and changes nothing", async (t) => {
  const [a] = await openBoth(t, "abcd");
  for (const [at, length, to] of [
    [-1, 1, 2],
    [3, 2, 0],
    [0, 1, 5],
    [0, 0.5, 2],
  ])
    assert.throws(() => a.move(at, length, to), RangeError);
  const swap: Delta = [{ delete: 1 }, { retain: 1 }, { insert: "a" }];
  for (const moves of [
    [{ from: 1, to: 1, length: 1 }],
    [{ from: 0, to: 0, length: 1 }],
    [{ from: 0, to: 1, length: 2 }],
    [{ from: 9, to: 9, length: 1 }],
    Array(2).fill({ from: 0, to: 1, length: 1 }),
  ])
    assert.throws(() => a.edit(swap, { moves }), RangeError);
  await a.move(1, 2, 3);
  assert.deepEqual([a.text(), a.status.canUndo], ["abcd", false]);
});

// No answer of the engine's can come between two of these edits, so every update is crossed.
test("a page that never stops editing still gets a co-editor's text, even beside a passage that is moved from under it", async (t) => {
  const [a, b] = await openBoth(t, "\nOne.\nMine: .\nThree is a good deal longer than what he will type.");
  let cursor = b.text().indexOf(": ") + 2;
  b.on("change", (change) => (cursor = change.source === "local" ? cursor + 1 : followPosition(change, cursor, true)));
  const stop = b.on("incoming", () => void b.insert(cursor, "z"));
  await a.move(5, 8, a.length);
  await a.insert(5, " More.");
  await eventually(() => assert.match(b.text(), /One\. More\./));
  stop();
  await meet(a, b);
  assert.match(a.text(), /^\nOne\. More\.\nThree[^\n]*\nMine: z+\.$/);
});

// A writer who is shown the other order, however briefly, can type between two letters that are not neighbours.
const [theirs, mine] = [{ insert: "X" }, { insert: "y" }];
const ties: [where: string, update: Delta, edit: Delta, reads: string][] = [
  ["after a letter", [{ retain: 2 }, theirs], [{ retain: 2 }, mine], "\nayXb"],
  ["at the start", [theirs], [mine], "yX\nab"],
  ["after new bold", [{ retain: 2, attributes: { bold: true } }, theirs], [{ retain: 2 }, mine], "\nayXb"],
  ["over a selection", [{ retain: 2 }, theirs], [{ retain: 2 }, mine, { delete: 1 }], "\nayX"],
  ["with Enter", [{ retain: 3 }, theirs], [{ retain: 3 }, { insert: "\ny" }], "\nabX\ny"],
];
for (const [where, update, edit, reads] of ties)
  test(`a page shows a tie only in the engine's order, ${where}`, async (t) => {
    const [a, b] = await openBoth(t, "\nab");
    const shown = new Set<string>();
    b.on("change", () => b.text().includes("X") && shown.add(b.text()));
    let engineHasIt = false;
    const release = b.deferWhile(() => (engineHasIt = true));
    await a.edit(update);
    await eventually(() => assert.ok(engineHasIt));
    const stop = b.on("incoming", () => {
      stop();
      void b.edit(edit);
    });
    release();
    await meet(a, b);
    assert.deepEqual([...shown], [reads]);
  });

test("an update that is fitted to an edit gives what both together mean", () => {
  const random = seeded(1);
  const letters = [..."abcdefghijklmnopqrstuvwxyz"];
  const change = (insert: string): Delta =>
    compose(
      [],
      [0, 1].flatMap(() => [
        { retain: random(9) },
        [{ insert }, { delete: 1 + random(3) }, { retain: 1 + random(3), attributes: { [insert]: true } }][random(3)],
      ]),
    );
  let fitted = 0;
  for (let i = 0; i < 3000; i++) {
    const [doc, update, edit] = [[{ insert: letters.join("") }], change("U"), change("E")];
    const past = pastEdit({ patch: update }, edit);
    if (!past) continue;
    fitted++;
    assert.equal(past.update.patch.length, update.length);
    const got = textOf(compose(compose(doc, edit), past.update.patch));
    assert.equal(textOf(compose(compose(doc, update), past.placed)), got);
    const meant = textOf(compose(compose(doc, edit), transform(edit, update, true)));
    // Where both insert at one place, either may be first.
    assert.equal(
      ...([got, meant].map((text) => text.replace(/[UE]+/g, (run) => [...run].sort().join(""))) as [string, string]),
    );
  }
  assert.ok(fitted > 1500, `only ${fitted} fitted`);
});

const cellsOf = ({ state }: Editor) =>
  state.doc.firstChild!.children.map((row) =>
    row.children.map((cell) => cell.children.map((p) => p.textContent).join("/")).join(" "),
  );

// All the cells are equal, so nothing but their identity can tell where each has gone.
for (const [what, command, reads] of [
  ["row", moveTableRow, ["same same same", "same same same", "same1/new same2 same"]],
  ["column", moveTableColumn, ["same2 same same1/new", "same same same", "same same same"]],
] as const)
  test(`offline edits follow a ${what} that is moved`, async (t) => {
    const docs = await openBoth(t, "\n");
    const [a, b] = docs.map(
      (manuscript) => new Editor({ extensions: [...content(), StetExtension.configure({ manuscript })] }),
    );
    t.after(() => [a, b].forEach((editor) => editor.destroy()));
    a.commands.setContent(`<table>${"<tr><td>same<td>same<td>same".repeat(3)}</table><p>End</p>`);
    await meet(docs[0], docs[1]);
    network.online = false;
    b.chain().setTextSelection(16).insertContent("2").setTextSelection(8).insertContent("1").run();
    b.chain().splitBlock().insertContent("new").run();
    a.commands.setTextSelection(5);
    assert.ok(command({ from: 0, to: 2 })(a.state, a.view.dispatch));
    await cuts(docs[0], 5);
    await meet(docs[0], docs[1]);
    assert.deepEqual(cellsOf(a), reads);
    await docs[0].undo();
    assert.deepEqual(cellsOf(a), ["same1/new same2 same", "same same same", "same same same"]);
  });

const story = "\nTom stayed.\nThe minister, who took bribes, left.\nThe end.";
const passage = story.slice(story.indexOf("\nThe minister"), story.indexOf("\nThe end"));
const suggestedMove = [
  { retain: "\nTom stayed.".length },
  { delete: passage.length },
  { retain: 9 },
  { insert: passage },
];

/** A text with its commented words in brackets. It must have no other marks. */
const reading = (doc: Package.Manuscript) =>
  doc
    .delta()
    .map(({ insert, attributes }) =>
      !attributes
        ? insert
        : JSON.stringify(attributes) === '{"comment":["c"]}'
          ? `[${insert}]`
          : JSON.stringify(attributes),
    )
    .join("");

for (const verdict of [accept, reject])
  for (const when of ["before he hears of it", "after he has heard of it", "and syncs before the verdict"])
    test(`a suggested move gets the verdict ${verdict.name}, and a co-editor corrects it offline ${when}`, async (t) => {
      const [a, b] = await openBoth(t, story);
      network.online = when === "after he has heard of it";
      await suggest(a, suggestedMove, "Ann");
      if (when === "after he has heard of it") await meet(a, b);
      network.online = false;
      const at = (words: string) => b.text().lastIndexOf(words);
      await b.edit([{ retain: at("minister") }, { insert: "judge" }, { delete: "minister".length }]);
      await b.delete(at("took "), "took ".length);
      await b.format(at("bribes"), "bribes".length, { comment: { c: true } });
      await cuts(a, 2);
      if (when === "and syncs before the verdict") await meet(a, b);

      const listed = suggestionsIn(a).filter(({ isMove }) => isMove);
      await verdict(a, listed.slice(0, 1));
      await cuts(a, 2);
      await meet(a, b);
      const corrected = "\nThe judge, who [bribes], left.";
      assert.equal(
        reading(a),
        verdict === accept ? `\nTom stayed.\nThe end.${corrected}` : `\nTom stayed.${corrected}\nThe end.`,
      );
    });

for (const verdict of [accept, reject])
  for (const hears of ["before the verdict", "after it"])
    test(`an offline change of style follows a suggested move that gets ${verdict.name}, and arrives ${hears}`, async (t) => {
      const [a, b] = await openBoth(t, story);
      network.online = false;
      await b.format(story.indexOf("\nThe minister"), 1, { block: "heading" });
      await suggest(a, suggestedMove, "Ann");
      await cuts(a, 2);
      if (hears === "before the verdict") await meet(a, b);
      await verdict(a, suggestionsIn(a));
      await meet(a, b);
      const styled = a.delta().findIndex(({ attributes }) => attributes);
      assert.deepEqual(a.delta().slice(styled), [
        { insert: "\n", attributes: { block: "heading" } },
        { insert: `The minister, who took bribes, left.${verdict === reject ? "\nThe end." : ""}` },
      ]);
    });

test("a suggested move of a block that one accepts and another rejects leaves it once", async (t) => {
  const [a, b] = await openBoth(t, story);
  await suggest(a, suggestedMove, "Ann");
  await meet(a, b);
  network.online = false;
  await accept(a, suggestionsIn(a));
  await reject(b, suggestionsIn(b));
  await meet(a, b);
  assert.equal(reading(a), story);
});

test("a suggested move that one accepts and another rejects leaves the words once", async (t) => {
  const [a, b] = await openBoth(t, "One two. Three. ");
  await suggest(a, [{ delete: 9 }, { retain: 7 }, { insert: "One two. " }], "Ann");
  await meet(a, b);
  network.online = false;
  await accept(a, suggestionsIn(a));
  await reject(b, suggestionsIn(b));
  await meet(a, b);
  assert.equal(reading(a), "One two. Three. ");
});

test("words that are struck out of a suggested move come back when all is rejected, and undo goes step by step", async (t) => {
  const [a] = await openBoth(t, story);
  await suggest(a, suggestedMove, "Ann");
  const moved = a.delta();
  await suggest(a, [{ retain: a.text().lastIndexOf("took") }, { insert: "gave" }, { delete: 4 }], "Ann");
  await reject(a, suggestionsIn(a));
  assert.equal(reading(a), story);
  await a.undo();
  await a.undo();
  assert.deepEqual(a.delta(), moved);
  await a.undo();
  assert.equal(reading(a), story);
});

test("a suggested move is still one after a trip through Word or HTML", async (t) => {
  const [a] = await openBoth(t, story);
  await suggest(a, suggestedMove, "Ann");
  await a.saved();
  const before = a.delta();
  for (const format of ["docx", "html"]) {
    const url = `${server.url}/v1/manuscripts/${encodeURIComponent(a.name)}/content?format=${format}&with_version=true`;
    const headers = { Authorization: `Bearer ${server.admin}` };
    const body = await (await fetch(url, { headers })).arrayBuffer();
    const answer = await fetch(url, { method: "PUT", headers, body });
    assert.ok(answer.ok, await answer.text());
    await cuts(a, 1);
    assert.deepEqual(a.delta(), before, format);
  }
});
