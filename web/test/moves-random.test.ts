// Random moves in random documents, on real laptops. STET_SCALE plays more.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Editor } from "@tiptap/core";
import { moveTableColumn, moveTableRow } from "@tiptap/pm/tables";
import type { Node } from "prosemirror-model";
import { TextSelection } from "prosemirror-state";
import { content } from "../editor/content/content.js";
import { Builder, textOf } from "../src/delta.js";
import type * as Package from "../src/node.js";
import { isRemote } from "../src/prosemirror/index.js";
import { accept, reject, suggestionsIn } from "../src/suggestions/index.js";
import { suggestionsOn } from "../src/suggestions/marks.js";
import { StetExtension } from "../src/tiptap.js";
import { Network, newDir, seeded, Server, sleep } from "./harness.js";
import { knownBug } from "./known-bug.js";
import { Generator, isRegular, pick, seeds, selectAnything, type Random } from "./random.js";
import { installDOM } from "./schemas.js";

const { connect }: typeof Package = await import(new URL("../lib/node.js", import.meta.url).href);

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
  const agree = () => [a, b].every(({ status }) => status.state === "saved") && a.text() === b.text();
  for (const end = Date.now() + 60_000; !agree(); await sleep(2)) assert.ok(Date.now() < end, "the laptops disagree");
}

const lettersOf = (text: string): string[] => text.match(/[\u4e00-\u9fff]/g) ?? [];

/** A line break that is taken out of a code block reads back as a node. */
const reading = (doc: Node): string =>
  doc.toString().replace(/hardBreak|\\n|[", ]/g, (part) => (part.length > 1 ? "↵" : ""));

/** Moves something as a writer could, and returns how many edits that was. */
async function moveAtRandom(editor: Editor, random: Random): Promise<[how: string, edits: number]> {
  const { view } = editor;
  const how = pick(random, ["paste", "paste", "drag", "row", "column", "merge"]);
  const original = view.state.doc;
  selectAnything(editor, random);
  for (let i = 0; i < 20 && view.state.selection.empty === /paste|drag|merge/.test(how); i++)
    selectAnything(editor, random);
  const { selection } = view.state;
  const slice = selection.content();
  if (how === "merge") editor.commands.mergeCells();
  else if (how === "row" || how === "column") {
    (how === "row" ? moveTableRow : moveTableColumn)({ from: 0, to: 1 })(view.state, view.dispatch);
  } else if (!selection.empty) {
    const tr = view.state.tr.deleteSelection();
    const place = (doc: Node) => TextSelection.near(doc.resolve(random(doc.content.size)));
    if (how === "drag")
      view.dispatch(tr.setSelection(place(tr.doc)).replaceSelection(slice).setMeta("uiEvent", "drop"));
    else {
      view.dispatch(tr.setMeta("uiEvent", "cut"));
      const isCut = view.state.doc !== original;
      await Promise.resolve();
      const { tr: next, doc } = view.state;
      view.dispatch(next.setSelection(place(doc)).replaceSelection(slice).setMeta("uiEvent", "paste"));
      return [how, Number(isCut) + Number(view.state.doc !== doc)];
    }
  }
  return [how, Number(view.state.doc !== original)];
}

/** Every letter is a different one. Offline, Ben types "!" after each, so all that is typed anew leaves some behind. */
async function play(seed: number, verdict?: typeof accept) {
  const [random, name] = [seeded(seed), `moves ${verdict?.name} ${seed}`];
  const [a, b] = [await ann.open(name), await ben.open(name)];
  const editor = new Editor({ extensions: [...content(), StetExtension.configure({ manuscript: a })] });
  let next = 0x4e00;
  const generator = new Generator(editor.schema, random, () => String.fromCodePoint(next++, next++, next++), true);
  generator.values = { ...generator.values, textAlign: ["center"], insertion: [null], deletion: [null] };
  generator.unusedMarks = ["insertion", "deletion"];
  const { tr, doc } = editor.state;
  editor.view.dispatch(tr.replaceWith(0, doc.content.size, generator.doc().content.append(generator.doc().content)));
  await meet(a, b);

  const release = network.hold();
  const typing = new Builder();
  for (const char of b.text()) typing.concat([{ retain: 1 }, { insert: lettersOf(char).length > 0 ? "!" : "" }]);
  void b.edit(typing.done());

  const original = editor.state.doc;
  let edited = original;
  editor.on("beforeTransaction", ({ transaction, nextState }) => {
    if (transaction.docChanged && !isRemote(transaction)) edited = nextState.doc;
  });
  editor.commands.suggestAs(verdict && "Ann");
  const [how, edits] = await moveAtRandom(editor, random).catch(() => ["a command that throws", 0] as const);
  const [moved, where] = [editor.state.doc, `seed ${seed}, ${how}`];
  if (!verdict && isRegular(edited)) assert.equal(reading(moved), reading(edited), where);
  if (!verdict && edits > 0) {
    for (let i = 0; i < edits; i++) await a.undo();
    assert.equal(editor.state.doc.toString(), original.toString(), `${where}, undone`);
    for (let i = 0; i < edits; i++) await a.redo();
    assert.equal(editor.state.doc.toString(), moved.toString(), `${where}, redone`);
  }
  // Suggested words that take other marks where they land are only a copy.
  const isCopy = (op: Package.Op) => suggestionsOn(op).some(({ kind, move }) => kind === "insertion" && !move);
  const copied = lettersOf(textOf(a.delta().filter(isCopy)));
  await verdict?.(a, suggestionsIn(a));
  if (verdict === reject) assert.equal(editor.state.doc.toString(), original.toString(), `${where}, rejected`);
  const letters = lettersOf(a.text());
  release();
  await meet(a, b);

  assert.deepEqual(lettersOf(a.text()), letters, where);
  const isWhole = letters.every((letter) => a.text().includes(`${letter}!`) || copied.includes(letter));
  assert.ok(isWhole, `${where}: some typing is left behind in ${JSON.stringify(a.text())}`);
  editor.destroy();
  await Promise.all([a.close(), b.close()]);
  return { how, edits, isCopy: copied.length > 0 };
}

for (const verdict of [undefined, accept, reject])
  test(`whatever is moved reads as it was put, and takes offline typing along${verdict ? `, if it is suggested and gets ${verdict.name}` : ""}`, async (t) => {
    const counts: Record<string, number> = {};
    let copies = 0;
    for (const seed of seeds(20)) {
      const { how, edits, isCopy } = await play(seed, verdict);
      if (edits > 0) counts[how] = (counts[how] ?? 0) + 1;
      copies += Number(isCopy);
    }
    t.diagnostic(JSON.stringify({ ...counts, copies }));
    assert.ok(copies <= seeds(20).length / 20, `${copies} suggested moves were only copies`);
  });

// It comes last, since a failure leaves the network held.
knownBug("YK9", "seed 51, paste, redone", "a redone paste in a nested table reads as it did", () => play(51));
