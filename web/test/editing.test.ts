// The ProseMirror binding and tracked changes, with editors on real laptops under Node.

import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import { Editor, Extension, type Extensions } from "@tiptap/core";
import { Image } from "@tiptap/extension-image";
import { CharacterCount } from "@tiptap/extensions";
import { StarterKit } from "@tiptap/starter-kit";
import { Schema } from "prosemirror-model";
import { schema as basic } from "prosemirror-schema-basic";
import { EditorState, Plugin } from "prosemirror-state";
import { EditorView } from "prosemirror-view";
import { content, rules } from "../editor/content/content.js";
import { addFootnote } from "../editor/content/footnotes.js";
import { Search } from "../editor/matches.js";
import type { Delta } from "../src/delta.js";
import type * as Package from "../src/node.js";
import { load, stetPlugin } from "../src/prosemirror/index.js";
import { accept, reject, suggest, suggestionsIn } from "../src/suggestions/index.js";
import { starterKit, StetExtension, Suggestions } from "../src/tiptap.js";
import { eventually, newDir, Server, sleep } from "./harness.js";
import { installDOM } from "./schemas.js";

const { connect }: typeof Package = await import(new URL("../lib/node.js", import.meta.url).href);

let server: Server;
let laptops: Package.Stet[];
const editors: Editor[] = [];

before(async () => {
  await installDOM();
  server = await new Server().start();
  laptops = [1, 2].map(() => connect({ url: server.url, token: server.admin, database: newDir() }));
});
afterEach(() => editors.splice(0).forEach((editor) => editor.destroy()));
after(async () => {
  await Promise.all(laptops.map((stet) => stet.close()));
  await server.kill();
});

/** Waits until both laptops have everything. Edits that are made with no wait between them are concurrent. */
const meet = (ann: Package.Manuscript, ben: Package.Manuscript) =>
  eventually(() => {
    assert.deepEqual([ann.status.state, ben.status.state], ["saved", "saved"]);
    assert.deepEqual(ann.delta(), ben.delta());
  }, 20_000);

let manuscripts = 0;

/** A new manuscript, open on both laptops. */
async function begin(text: string | Delta) {
  const name = `m${++manuscripts}`;
  const delta = typeof text === "string" ? [{ insert: text }] : text;
  await server.api("PUT", name, "/content?format=delta", JSON.stringify(delta));
  const [ann, ben] = await Promise.all(laptops.map((stet) => stet.open(name)));
  await meet(ann, ben);
  return [ann, ben];
}

/** Stet's own editor, unless other extensions are given. */
function editorOn(manuscript: Package.Manuscript, extensions: Extensions = content(manuscript)): Editor {
  editors.push(new Editor({ extensions: [...extensions, StetExtension.configure({ manuscript })], ...rules }));
  return editors.at(-1)!;
}

/** Selects some words, or puts the cursor after them. */
function select(editor: Editor, words: string, after = false) {
  let from = -1;
  editor.state.doc.descendants((node, pos) => {
    if (from < 0 && node.isTextblock && node.textContent.includes(words))
      from = pos + 1 + node.textContent.indexOf(words);
  });
  assert.ok(from >= 0);
  editor.commands.setTextSelection({ from: after ? from + words.length : from, to: from + words.length });
}

const type = (editor: Editor, text: string) =>
  [...text].forEach((letter) => editor.view.dispatch(editor.state.tr.insertText(letter)));

const limited = [StarterKit.configure(starterKit), CharacterCount.configure({ limit: 100 })];

test("a click in an editor with a limit on length does not erase a longer manuscript", async () => {
  const text = `\n${"word ".repeat(30)}`;
  const [ann, ben] = await begin(text);
  editorOn(ben, limited).commands.setTextSelection(1);
  await meet(ann, ben);
  assert.equal(ann.text(), text);
});

test("a click in an editor with a limit on length does not delete what a co-editor has added", async () => {
  const [ann, ben] = await begin(`\n${"word ".repeat(19)}`);
  const editor = editorOn(ben, limited);
  await ann.insert(ann.length, "and Ann's ending");
  await meet(ann, ben);
  editor.commands.setTextSelection(3);
  await meet(ann, ben);
  assert.match(ann.text(), /and Ann's ending$/);
});

test("a plugin that throws once on a co-editor's change does not make the editor delete that change", async () => {
  let isBroken = false;
  const apply = () => {
    if (isBroken) throw new Error("a bug in some plugin");
  };
  const buggy = Extension.create({ addProseMirrorPlugins: () => [new Plugin({ state: { init() {}, apply } })] });
  const [ann, ben] = await begin("\nOne.");
  const editor = editorOn(ben, [StarterKit.configure(starterKit), buggy]);
  process.setUncaughtExceptionCaptureCallback(() => {}); // the manuscript throws a listener's error again
  try {
    isBroken = true;
    await ann.insert(5, " Two.");
    await meet(ann, ben);
    isBroken = false;
    await sleep(50);
  } finally {
    process.setUncaughtExceptionCaptureCallback(null);
  }
  editor.commands.setTextSelection(2);
  await meet(ann, ben);
  assert.equal(ann.text(), "\nOne. Two.");
});

for (const [what, marker, extensions] of [
  ["a rule", { block: "horizontalRule" }, undefined],
  [
    "an image that is a block",
    { block: "image", "block.src": "https://example.org/map.png" },
    [StarterKit.configure(starterKit), Image, Suggestions],
  ],
] satisfies [string, Package.Attributes, Extensions?][])
  test(`rejecting a suggested paragraph does not destroy ${what} before it`, async () => {
    const [ann, ben] = await begin([{ insert: "\nOne" }, { insert: "\n", attributes: marker }, { insert: "\nTwo" }]);
    const [a, b] = [editorOn(ann, extensions), editorOn(ben, extensions)];
    a.commands.suggestAs("Ann");
    key(a, "Enter", 7, 7);
    a.commands.setTextSelection(7);
    type(a, "New");
    await meet(ann, ben);
    select(b, "New", true);
    type(b, "!");
    await reject(ben, suggestionsIn(ben));
    assert.equal(b.state.doc.child(1).type.name, marker.block, b.state.doc.toString());
  });

test("a word that is typed over another keeps all its letters when a co-editor replaces that too", async () => {
  const [ann, ben] = await begin("\nthe cat sat");
  const [a, b] = [editorOn(ann), editorOn(ben)];
  for (const editor of [a, b]) select(editor, "cat");
  type(a, "cow");
  type(b, "dog");
  await meet(ann, ben);
  assert.match(ann.text(), /^\nthe (cowdog|dogcow) sat$/);
});

test("a sentence that is pasted over another stays whole when a co-editor deletes the old one", async () => {
  const [old, pasted] = ["The night was long.", "The night train left without her, and the wait was long."];
  const [ann, ben] = await begin(`\nOne. ${old} Two.`);
  const [a, b] = [editorOn(ann), editorOn(ben)];
  for (const editor of [a, b]) select(editor, old);
  a.view.pasteText(pasted);
  b.commands.deleteSelection();
  await meet(ann, ben);
  assert.equal(ann.text(), `\nOne. ${pasted} Two.`);
});

/** What the editor does when an image is pasted, dropped or chosen. */
const insertImage = ({ view, state, schema }: Editor, src: string) =>
  view.dispatch(state.tr.replaceSelectionWith(schema.node("image", { src })));

function imagesIn(editor: Editor): string[] {
  const found: string[] = [];
  editor.state.doc.descendants(({ attrs }) => void (attrs.src && found.push(attrs.src)));
  return found;
}

test("an image that is replaced in suggesting mode comes back when that is rejected", async () => {
  const image = { insert: "\ufffc", attributes: { atom: "image", "atom.src": "https://example.org/old.png" } };
  const [ann] = await begin([{ insert: "\nSee " }, image]);
  const editor = editorOn(ann);
  editor.commands.suggestAs("Ann");
  editor.commands.setNodeSelection(5);
  insertImage(editor, "https://example.org/new.png");
  await reject(ann, suggestionsIn(ann));
  assert.deepEqual(imagesIn(editor), ["https://example.org/old.png"]);
});

test("undoing one's image does not remove the one that a co-editor has put in its place", async () => {
  const [ann, ben] = await begin("\nSee ");
  const [a, b] = [editorOn(ann), editorOn(ben)];
  a.commands.setTextSelection(5);
  insertImage(a, "https://example.org/ann.png");
  await meet(ann, ben);
  b.commands.setNodeSelection(5);
  insertImage(b, "https://example.org/ben.png");
  await meet(ann, ben);
  await ann.undo();
  await meet(ann, ben);
  assert.deepEqual(imagesIn(b), ["https://example.org/ben.png"]);
});

const at = (editor: Editor, from: number, to = from) => editor.chain().setTextSelection({ from, to });

const suggestedEdits: [what: string, html: string, edit: (editor: Editor) => unknown][] = [
  ["a table on an empty line", "<p>One</p><p></p><p>Two</p>", (editor) => at(editor, 6).insertTable().run()],
  ["a rule on an empty line", "<p>One</p><p></p><p>Two</p>", (editor) => at(editor, 6).setHorizontalRule().run()],
  [
    "a paste that ends in a heading",
    "<p>Prose</p>",
    (editor) => at(editor, 1).run() && editor.view.pasteHTML("<p>New</p><h2>Title</h2>"),
  ],
  ["deleting a heading and its text", "<h2>Title</h2><p>Prose</p>", (editor) => key(editor, "Backspace", 1, 13)],
  [
    "joining a commented paragraph to a code block",
    '<pre><code>code</code></pre><p><span data-comment="c1"><b>Prose</b></span></p>',
    (editor) => key(editor, "Delete", 5, 5),
  ],
];

function key(editor: Editor, key: string, from: number, to: number) {
  at(editor, from, to).run();
  editor.view.someProp("handleKeyDown", (handle) => handle(editor.view, new KeyboardEvent("keydown", { key })));
}

for (const [what, html, edit] of suggestedEdits)
  test(`rejecting all gives back the original after ${what}`, async () => {
    const [ann] = await begin("\nx");
    const editor = editorOn(ann);
    editor.commands.setContent(html);
    const original = editor.state.doc.toString();
    editor.commands.suggestAs("Ann");
    edit(editor);
    assert.notEqual(editor.state.doc.toString(), original, "the edit did nothing");
    await reject(ann, suggestionsIn(ann));
    assert.equal(editor.state.doc.toString(), original);
  });

test("undoing a verdict does not double text that a co-editor has kept", async () => {
  const [ann, ben] = await begin("\na good day");
  const editor = editorOn(ann);
  await suggest(ann, [{ retain: 3 }, { insert: "very " }], "Cy");
  await meet(ann, ben);
  void reject(ann, suggestionsIn(ann));
  void accept(ben, suggestionsIn(ben));
  await meet(ann, ben);
  assert.equal(editor.state.doc.textContent, "a very good day");
  await ann.undo();
  await meet(ann, ben);
  assert.equal(editor.state.doc.textContent, "a very good day");
});

test("a verdict that was undone does not double a passage in which a co-editor was typing", async () => {
  const [ann, ben] = await begin("\nKeep. Lose this.");
  const editor = editorOn(ann);
  await suggest(ann, [{ retain: 6 }, { delete: 11 }], "Cy");
  await meet(ann, ben);
  void accept(ann, suggestionsIn(ann));
  void ann.undo();
  void ben.insert(12, "NOT ");
  await meet(ann, ben);
  await reject(ann, suggestionsIn(ann));
  assert.equal(editor.state.doc.textContent.match(/Lose/g)!.length, 1, editor.state.doc.textContent);
});

test("an edit that is made just after a plugin was registered is kept", async () => {
  const [ann, ben] = await begin("\nOne.");
  const editor = editorOn(ann);
  await sleep(50);
  editor.registerPlugin(new Plugin({})); // as a bubble menu does when it is mounted
  at(editor, 5).insertContent(" Two.").run();
  assert.equal(editor.getText(), "One. Two.");
  await sleep(50);
  await meet(ann, ben);
  assert.equal(ben.text(), "\nOne. Two.");
});

test("words typed at the end of a paragraph do not become part of a co-editor's new footnote", async () => {
  for (let i = 0; i < 16; i++) {
    const [ann, ben] = await begin("\nFirst words. Last words\nNext");
    const [a, b] = [editorOn(ann), editorOn(ben)];
    select(a, "First", true);
    addFootnote(a);
    type(a, "A note.");
    select(b, "Last words", true);
    type(b, " and more.");
    await meet(ann, ben);
    const body = a.state.doc.children.filter((node) => node.type.name !== "footnote");
    assert.match(body.map((node) => node.textContent).join(" "), /and more/, a.state.doc.toString());
  }
});

test("a word that is copied from a footnote makes no note of the paragraph that it is pasted in", async () => {
  const [ann] = await begin("\nThe Goths came.\nBury disagrees.");
  const editor = editorOn(ann);
  select(editor, "came.", true);
  addFootnote(editor);
  type(editor, "Gibbon, page 10");
  select(editor, "Gibbon");
  const { dom } = editor.view.serializeForClipboard(editor.state.selection.content());
  select(editor, "Bury");
  editor.commands.setTextSelection(editor.state.selection.from);
  editor.view.pasteHTML(dom.innerHTML, new Event("paste") as ClipboardEvent);
  assert.deepEqual(
    editor.state.doc.children.map((node) => `${node.type.name}: ${node.textContent}`),
    ["paragraph: The Goths came.", "footnote: Gibbon, page 10", "paragraph: GibbonBury disagrees."],
  );
});

for (const [what, from, wanted] of [
  ["from one footnote into the next makes no note", "Gibbon", ["Gibbon", "JordanesBury disagrees."]],
  [
    "that ends in a footnote takes nothing into it",
    "Goths",
    ["Goths came. They stayed.", "(Gibbon)", "(Jordanes)", "Bury disagrees."],
  ],
] as const)
  test(`pasting a passage ${what}`, async () => {
    const [ann] = await begin("\nBury disagrees.\nGoths came. They stayed.");
    const editor = editorOn(ann);
    for (const [place, words] of Object.entries({ "came.": "Gibbon", "stayed.": "Jordanes" })) {
      select(editor, place, true);
      addFootnote(editor);
      type(editor, words);
    }
    const end = editor.state.selection.to;
    select(editor, from);
    editor.commands.setTextSelection({ from: editor.state.selection.from, to: end });
    const { dom } = editor.view.serializeForClipboard(editor.state.selection.content());
    editor.commands.setTextSelection(1);
    editor.view.pasteHTML(dom.innerHTML, new Event("paste") as ClipboardEvent);
    const shown = editor.state.doc.children.map((node) =>
      node.isTextblock ? node.textContent : `(${node.textContent})`,
    );
    assert.deepEqual(shown, [...wanted, "Goths came. They stayed.", "(Gibbon)", "(Jordanes)"]);
  });

/** An editor on a book in which "Goths came." has the note "Gibbon". */
async function bookWithNote() {
  const [ann] = await begin("\nGoths came. They stayed.\nBury disagrees.\nLast words.");
  const editor = editorOn(ann);
  select(editor, "came.", true);
  addFootnote(editor);
  type(editor, "Gibbon");
  return { ann, editor };
}

/** Selects from some words to the end of others, and returns what copying puts on the clipboard. */
function copy(editor: Editor, first: string, last: string): string {
  select(editor, first);
  const { from } = editor.state.selection;
  select(editor, last);
  editor.commands.setTextSelection({ from, to: editor.state.selection.to });
  return editor.view.serializeForClipboard(editor.state.selection.content()).dom.innerHTML;
}

const cut = ({ view, state }: Editor) => view.dispatch(state.tr.deleteSelection().setMeta("uiEvent", "cut"));

const paste = (editor: Editor, html: string) => editor.view.pasteHTML(html, new Event("paste") as ClipboardEvent);

/** Each note's number and text. */
const notesIn = (editor: Editor) =>
  [...editor.view.dom.querySelectorAll("aside")].map((note) => `${note.dataset.number} ${note.textContent}`);

test("a footnote that is pasted over itself without its reference stays that reference's note", async () => {
  const { editor } = await bookWithNote();
  paste(editor, copy(editor, "stayed", "Bury"));
  assert.deepEqual(notesIn(editor), ["1 Gibbon"]);
});

for (const author of [undefined, "Cy"])
  test(`a footnote whose cut is suggested stays its reference's note when ${author ? "suggested" : "pasted"} elsewhere`, async () => {
    const { ann, editor } = await bookWithNote();
    const html = copy(editor, "stayed", "Bury");
    const from = ann.text().indexOf("stayed");
    await suggest(ann, [{ retain: from }, { delete: ann.text().indexOf(" disagrees") - from }], "Cy");
    editor.commands.suggestAs(author);
    select(editor, "Last", true);
    paste(editor, html);
    await accept(ann, suggestionsIn(ann));
    assert.deepEqual(notesIn(editor), ["1 Gibbon"]);
  });

for (const [where, first, last] of [
  ["starts", "bon", "Bury"],
  ["ends", "stayed", "Gib"],
])
  test(`a passage that ${where} inside a footnote is unchanged when pasted over itself`, async () => {
    const { editor } = await bookWithNote();
    paste(editor, copy(editor, first, last));
    assert.deepEqual(notesIn(editor), ["1 Gibbon"]);
  });

test("a word that is copied from a footnote in a quote makes no note where it is pasted", async () => {
  const { editor } = await bookWithNote();
  copy(editor, "Goths", "Bury");
  editor.commands.wrapIn("blockquote");
  const html = copy(editor, "Gibbon", "Gibbon");
  select(editor, "Last");
  editor.commands.setTextSelection(editor.state.selection.from);
  paste(editor, html);
  assert.deepEqual(notesIn(editor), ["1 Gibbon"]);
});

/** Drags the selection to the place before some words. */
function drag(editor: Editor, words: string, keys = {}) {
  const { view, state } = editor;
  const { slice } = view.serializeForClipboard(state.selection.content());
  select(editor, words);
  const pos = editor.state.selection.from;
  editor.commands.setTextSelection(state.selection);
  view.dragging = { slice, move: true };
  view.posAtCoords = () => ({ pos, inside: -1, affinity: 0 }); // there is no layout under Node
  const dataTransfer = { getData: () => "", files: [] };
  view.dom.dispatchEvent(Object.assign(new window.Event("drop"), { dataTransfer }, keys));
}

test("a footnote stays one when a passage that ends with it is dragged", async () => {
  const { editor } = await bookWithNote();
  copy(editor, "stayed", "Gibbon");
  drag(editor, "Last");
  assert.deepEqual(notesIn(editor), ["1 Gibbon"]);
});

test("a drag that turns into a copy makes no footnote without a reference", async () => {
  const { editor } = await bookWithNote();
  copy(editor, "stayed", "Bury");
  drag(editor, "Last", { ctrlKey: true, altKey: true });
  assert.deepEqual(notesIn(editor), ["1 Gibbon"]);
  assert.equal(editor.state.doc.textContent.match(/Gibbon/g)!.length, 2);
});

for (const author of [undefined, "Ann"])
  for (const words of ["Gib", "Gibbon"])
    test(`"${words}" from a footnote that is struck out is ${author ? "suggested" : "pasted"} as a word`, async () => {
      const { ann, editor } = await bookWithNote();
      const html = copy(editor, words, words);
      editor.commands.suggestAs("Ann");
      copy(editor, "stayed", "Bury");
      cut(editor);
      editor.commands.suggestAs(author);
      select(editor, "Last", true);
      paste(editor, html);
      assert.deepEqual(notesIn(editor), ["1 Gibbon"]);
      assert.match(ann.text(), new RegExp(`Last${words} words`));
    });

/** A book in which Ann has suggested moving a footnote, but not its reference, to the place before some words. */
async function bookWithSuggestedMove(how: string, words: string) {
  const { ann, editor } = await bookWithNote();
  editor.commands.suggestAs("Ann");
  const html = copy(editor, "stayed", "Bury");
  if (how === "dragged") drag(editor, words);
  else {
    cut(editor);
    select(editor, words);
    editor.commands.setTextSelection(editor.state.selection.from);
    paste(editor, html);
  }
  return { ann, editor };
}

/** Exports a book to Word, with nothing listed as lost, and imports the file as another. */
async function throughWord(book: Package.Manuscript) {
  await eventually(() => assert.equal(book.status.state, "saved"), 20_000);
  const address = (name: string) => `${server.url}/v1/manuscripts/${name}/content?format=docx`;
  const headers = { Authorization: `Bearer ${server.admin}` };
  const file = await fetch(address(book.name), { headers });
  const body = await file.arrayBuffer();
  await fetch(address(`${book.name}-word`), { method: "PUT", headers, body });
  assert.equal(file.headers.get("Stet-Lost"), null);
  const unchanged = await fetch(address(book.name), { method: "PUT", headers, body });
  assert.deepEqual(await unchanged.json().then(({ inserted, deleted }) => [inserted, deleted]), [0, 0]);
  const imported = await laptops[0].open(`${book.name}-word`);
  await eventually(() => assert.notEqual(suggestionsIn(imported).length, 0), 20_000);
  return imported;
}

for (const verdict of [accept, reject]) {
  test(`a footnote that is cut and pasted as a suggestion has its words in a Word file after ${verdict.name}ing all`, async () => {
    const { ann } = await bookWithSuggestedMove("cut", "came");
    for (const book of [await throughWord(ann), ann]) {
      const shown = editorOn(book);
      await verdict(book, suggestionsIn(book));
      assert.equal(shown.state.doc.textContent.match(/Gibbon/g)?.length, 1);
      assert.equal(shown.view.dom.querySelectorAll("sup").length, 1);
      if (verdict === reject) assert.deepEqual(notesIn(shown), ["1 Gibbon"]);
    }
  });

  test(`a suggested drag of a footnote leaves its reference alone, and ${verdict.name}ing all keeps the note`, async () => {
    const { ann, editor } = await bookWithSuggestedMove("dragged", "Last");
    assert.equal(editor.view.dom.querySelectorAll("sup").length, 1);
    await verdict(ann, suggestionsIn(ann));
    assert.deepEqual(notesIn(editor), ["1 Gibbon"]);
  });
}

test("a footnote that is dragged as a suggestion is kept by a Word file", async () => {
  const { ann } = await bookWithSuggestedMove("dragged", "came");
  const book = await throughWord(ann);
  const shown = editorOn(book);
  await accept(book, suggestionsIn(book));
  assert.deepEqual(notesIn(shown), ["1 Gibbon"]);
});

test("a footnote whose drag is suggested stays one when it is dragged again", async () => {
  const { ann, editor } = await bookWithSuggestedMove("dragged", "came");
  copy(editor, "stayed", "Bury");
  drag(editor, "words");
  await accept(ann, suggestionsIn(ann));
  assert.deepEqual(notesIn(editor), ["1 Gibbon"]);
  assert.match(editor.state.doc.textContent, /Last stayed/);
});

test("a copy of a footnote that a co-editor has struck out does not take its reference", async () => {
  const { ann, editor } = await bookWithNote();
  const from = ann.text().indexOf("stayed");
  await suggest(ann, [{ retain: from }, { delete: ann.text().indexOf(" disagrees") - from }], "Cy");
  const html = copy(editor, "stayed", "disagrees");
  editor.commands.suggestAs("Ann");
  select(editor, "Last", true);
  paste(editor, html);
  await reject(
    ann,
    suggestionsIn(ann).filter(({ author }) => author === "Cy"),
  );
  await accept(ann, suggestionsIn(ann));
  assert.deepEqual(notesIn(editor), ["1 Gibbon"]);
  assert.match(editor.state.doc.textContent, /stayed.Gibbon.*Last/);
});

test("a passage that starts at a footnote's first word is dragged to the very place of the drop", async () => {
  const { editor } = await bookWithNote();
  copy(editor, "Gibbon", "Bury");
  drag(editor, "words");
  assert.match(editor.state.doc.textContent, /Last GibbonBurywords/);
});

test("a drag that ends inside a footnote and turns into a copy splits no paragraph", async () => {
  const { editor } = await bookWithNote();
  copy(editor, "stayed", "Gibbon");
  drag(editor, "words", { ctrlKey: true, altKey: true });
  assert.equal(editor.state.doc.lastChild?.textContent, "Gibbonwords.");
});

for (const place of ["Goths ", "came.", "Last"])
  test(`typing goes on after a footnote whose move to "${place}" is suggested, not at its reference`, async () => {
    const { ann, editor } = await bookWithNote();
    editor.commands.suggestAs("Ann");
    const html = copy(editor, "stayed", "Bury");
    editor.commands.deleteSelection();
    select(editor, place, true);
    paste(editor, html);
    type(editor, "!");
    assert.match(ann.text(), /Bury!(came|\ufffc| words)/);
  });

/** Editors on two books that use the same label for different notes. */
async function booksWithOneLabel() {
  const books = await Promise.all([begin("\nA"), begin("\nB")]);
  return books.map(([ann], i) => {
    const editor = editorOn(ann);
    const note = `<aside data-footnote-text="a"><p>Note ${i}</p></aside>`;
    editor.commands.setContent(`<p>Goths<sup data-footnote-id="a"></sup> came.</p>${note}<p>End</p>`);
    return { ann, editor };
  });
}

test("a reference from another book does not cite this book's note of the same label", async () => {
  const [{ editor: source }, { editor: target, ann }] = await booksWithOneLabel();
  const notices: string[] = [];
  ann.on("notice", ({ message }) => notices.push(message));
  select(target, "End", true);
  paste(target, copy(source, "Goths", "came."));
  const numbers = [...target.view.dom.querySelectorAll("sup")].map((reference) => reference.dataset.number);
  assert.deepEqual(numbers, ["1", "2"]);
  await eventually(() => assert.match(notices.join(), /from another book without its note/));

  paste(target, copy(source, "Note 0", "Note 0"));
  assert.deepEqual(notesIn(target), ["1 Note 1", "2 Note 0"], "its note can follow it");
  assert.doesNotMatch(JSON.stringify(ann.delta()), /\.book/);
});

test("a reference that is copied within its book cites the same note", async () => {
  const [{ editor }] = await booksWithOneLabel();
  const html = copy(editor, "Goths", "came.");
  select(editor, "End", true);
  paste(editor, html);
  const numbers = [...editor.view.dom.querySelectorAll("sup")].map((reference) => reference.dataset.number);
  assert.deepEqual(numbers, ["1", "1"]);
});

for (const what of ["a note from another book", "the words of the note"])
  test(`pasting ${what} over a footnote does not take its reference`, async () => {
    const [{ editor: other }, { editor }] = await booksWithOneLabel();
    const html = what.includes("book") ? copy(other, "came", "End") : copy(editor, "Note 1", "Note 1");
    copy(editor, "came", "End");
    paste(editor, html);
    assert.deepEqual(notesIn(editor), ["1 Note 1"]);
    assert.equal(editor.state.doc.textContent.match(/Note/g)!.length, 2);
  });

test("a passage that is pasted over a later wording of itself brings its footnote back", async () => {
  const { editor } = await bookWithNote();
  const html = copy(editor, "stayed", "Bury");
  select(editor, "Gibbon", true);
  type(editor, " errs");
  copy(editor, "stayed", "Bury");
  paste(editor, html);
  assert.deepEqual(notesIn(editor), ["1 Gibbon"]);
});

test("a schema's own comments and tracked changes stay its own when Stet's editor types in them or moves them", async () => {
  const own = (name: string) => ({ [`mark:${name}`]: true, [`mark:${name}.id`]: "1" });
  const marked = ["comment", "deletion", "insertion"].map((name) => ({ insert: name, attributes: own(name) }));
  const [ann] = await begin([{ insert: "\nSee " }, ...marked, { insert: " here.\nLast words." }]);
  const editor = editorOn(ann);
  select(editor, "com", true);
  type(editor, "X");
  copy(editor, "See", "here.");
  drag(editor, "words");
  assert.match(ann.text(), /Last See/);
  assert.deepEqual(
    ann.delta().filter((op) => op.attributes),
    [{ ...marked[0], insert: "comXment" }, ...marked.slice(1)],
  );
});

for (const how of ["copied", "moved"])
  test(`a footnote that is ${how} with its reference is the only one of its id`, async () => {
    const [ann] = await begin("\nThe Goths came.\nEnd.");
    const editor = editorOn(ann);
    const ids = () => [...editor.getHTML().matchAll(/data-footnote-(?:id|text)="(.*?)"/g)].map((match) => match[1]);
    select(editor, "came.", true);
    addFootnote(editor);
    type(editor, "Gibbon");
    const [id] = ids();
    const { doc } = editor.state;
    const end = doc.content.size - doc.lastChild!.nodeSize;
    const tr = editor.state.tr.insert(doc.content.size, doc.slice(0, end).content);
    editor.view.dispatch((how === "moved" ? tr.delete(0, end) : tr).setMeta("uiEvent", "paste"));

    const last = ids().at(-1);
    assert.deepEqual(ids(), how === "moved" ? [id, id] : [id, id, last, last]);
    assert.equal(last === id, how === "moved");
    assert.equal(editorOn(ann).getHTML(), editor.getHTML(), "and so it is stored");
  });

for (const name of ["comment", "deletion"])
  test(`a schema may have a mark of its own that is called ${name}`, async () => {
    const [ann, ben] = await begin("\nHello");
    const marks = basic.spec.marks.addToEnd(name, { attrs: { ref: {} }, toDOM: () => ["span", 0] });
    const schema = new Schema({ nodes: basic.spec.nodes, marks });
    const state = EditorState.create({ schema, plugins: [stetPlugin(ann)] });
    const view = new EditorView(document.createElement("div"), { state });
    load(view);
    view.dispatch(view.state.tr.addMark(1, 6, schema.mark(name, { ref: "a" })));
    await meet(ann, ben);
    const shown = view.state.doc.toString();
    view.destroy();
    assert.equal(shown, `doc(paragraph(${name}("Hello")))`);
  });

const tableOf = (...rows: string[][]) =>
  `<table>${rows.map((cells) => `<tr>${cells.map((cell) => `<td><p>${cell}</p></td>`).join("")}</tr>`).join("")}</table>`;

test("a cell that is pasted over another shares no digit with it", async () => {
  const [ann, ben] = await begin("\nPrices");
  const [a, b] = [editorOn(ann), editorOn(ben)];
  a.commands.setContent(tableOf(["1984", "next"]));
  await meet(ann, ben);
  for (const editor of [a, b]) select(editor, "1984");
  a.view.pasteHTML(tableOf(["1974", "last"]));
  b.commands.deleteSelection();
  await meet(ann, ben);
  assert.equal(b.state.doc.textContent, "1974last");
});

test("a row that a suggested paste adds to a table has none of the old text", async () => {
  const [ann] = await begin("\nPrices");
  const editor = editorOn(ann);
  editor.commands.setContent(tableOf(["Tea.", "Cheap."]));
  const original = editor.getHTML();
  editor.commands.suggestAs("Ann");
  select(editor, "Tea", true);
  editor.view.pasteHTML(tableOf(["Milk.", "Dear."], ["Rum.", "Free."]));
  // Word takes all of an inserted row away when that is rejected.
  const added = editor.state.doc.firstChild!.children.filter((row) => row.attrs.insertion);
  assert.deepEqual(
    added.map((row) => row.textContent),
    ["Rum.Free."],
  );
  await reject(ann, suggestionsIn(ann));
  assert.equal(editor.getHTML(), original);
});

test("a word that replaces one which starts with a suggestion is not rejected with that", async () => {
  const [ann] = await begin("\nA Colour, and a colour.");
  const editor = editorOn(ann);
  await suggest(ann, [{ retain: 3 }, { insert: "c" }, { delete: 1 }], "Ben");
  const search = new Search("colour", { caseSensitive: true, wholeWord: false, regexp: false });
  editor.view.dispatch(search.replace(editor.state.tr, search.matchesIn(editor.state.doc), "hue"));
  await reject(ann, suggestionsIn(ann));
  assert.equal(editor.state.doc.textContent, "A Chue, and a hue.");
});

test("replacing by a pattern gives what JavaScript gives, however its groups lie", async () => {
  const text = "on 1984-05 we met Dr Jones";
  const [ann] = await begin(`\n${text}`);
  const { state } = editorOn(ann);
  const patterns = [
    "((\\d+)-\\d+)",
    "((Dr|Mr) \\w+)",
    "(\\d+)-(\\d+)",
    "(we) (?=(\\w+))",
    "(?<=(\\w+) )(we)",
    "(we)|(Dr)",
  ];
  for (const pattern of patterns) {
    const search = new Search(pattern, { caseSensitive: true, wholeWord: false, regexp: true });
    for (const template of ["$1 (in $2)", "$1$2", "$2$1", "$2, $&, $1", "$&$&", "$$$2", "$+", ""]) {
      const { doc } = search.replace(state.tr, search.matchesIn(state.doc), template);
      assert.equal(doc.textContent, text.replace(new RegExp(pattern, "g"), template), `${pattern} to ${template}`);
    }
  }
});

test("the name of a style from Word follows a paragraph that is split or moved, and not one that is begun after it", async () => {
  const verse = { insert: "\n", attributes: { "block.wordStyle": "Verse" } };
  const [ann] = await begin([verse, { insert: "One.Two.\nProse." }]);
  const editor = editorOn(ann);
  for (const words of ["One.", "Two."]) {
    select(editor, words, true);
    editor.commands.splitBlock();
  }
  assert.deepEqual(ann.delta(), [verse, { insert: "One." }, verse, { insert: "Two.\n\nProse." }]);

  const { dom } = editor.view.serializeForClipboard(editor.state.doc.slice(0, 12));
  editor.commands.deleteRange({ from: 0, to: 12 });
  select(editor, "Prose.", true);
  editor.view.pasteHTML(dom.innerHTML);
  assert.deepEqual(ann.delta().slice(-4), [verse, { insert: "One." }, verse, { insert: "Two." }]);
});
