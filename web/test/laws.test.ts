// Laws of suggestions, tables and footnotes, on random histories of two editors. Each letter and cell is unique, so no
// oracle is needed. STET_SCALE multiplies the histories, and STET_SEED is the first.

import assert from "node:assert/strict";
import { after, before, mock, test } from "node:test";
import { isDeepStrictEqual } from "node:util";
import { Editor } from "@tiptap/core";
import { moveTableColumn, moveTableRow } from "@tiptap/pm/tables";
import { TextSelection } from "prosemirror-state";
import { content } from "../editor/content/content.js";
import { idsOf, isNote, isReference, partsOf } from "../editor/content/footnote-parts.js";
import { Builder } from "../src/delta.js";
import type { Manuscript, Stet } from "../src/node.js";
import { accept, reject, suggestionsIn } from "../src/suggestions/index.js";
import { StetExtension } from "../src/tiptap.js";
import { drawn } from "./drawn.js";
import { Network, newDir, seeded, Server, sleep } from "./harness.js";
import { knownBug } from "./known-bug.js";
import { connect } from "./package.js";
import { pick, seeds, type Random } from "./random.js";
import { installDOM } from "./schemas.js";

let server: Server, network: Network, laptops: Stet[];

// A seed gives one history. So suggestions are all of one minute, and their ids follow from the seed.
let ids = seeded(0);
Math.random = () => ids(2 ** 24) / 2 ** 24;
mock.method(Date.prototype, "toISOString", () => "2027-01-01T00:00:00.000Z");

before(async () => {
  await installDOM();
  server = await new Server().start();
  network = await Network.to(server);
  laptops = [server, network].map(({ url }) => connect({ url, token: server.admin, database: newDir() }));
});
after(async () => {
  await Promise.all(laptops.map((stet) => stet.close()));
  await server.kill();
});

const reference = (id: number) => `<sup data-footnote-id="${id}"></sup>`;
const note = (id: number, words: string) => `<aside data-footnote-text="${id}"><p>${words}</p></aside>`;
const table = (rows: string[][]) => `<table>${rows.map((row) => `<tr><td>${row.join("<td>")}`).join("")}</table>`;

const books = {
  prose: "<p>abcdefgh</p><p>ijklmn</p><p>opqrst</p><p>uvwxyz</p>",
  mixed: `<p>abc${reference(1)}de</p>${note(1, "fg")}<p>hi</p><ul><li>jkl<li>mn</ul>${table([
    ["op", "q"],
    ["r", "st"],
  ])}<p>uvwxyz</p>`,
  grid: `<p>x</p>${table([0, 1, 2].map((y) => [..."abc"].map((x) => x + y)))}<p>y</p>`,
  noted: `<p>abc${reference(1)}def</p>${note(1, "71")}<p>ghi</p><p>jk${reference(2)}lm</p>${note(2, "82")}<p>nopqr</p>`,
};

const alphabet = "abcdefghijklmnopqrstuvwxyz";
const shown = (editor: Editor) => drawn(editor.getJSON());
const lettersIn = (editor: Editor) => shown(editor).replace(/[^a-z!]/gi, "");
const sorted = (letters: string) => [...letters].sort().join("");

/** The position after each letter that is not struck. */
function liveLetters({ state }: Editor): Map<string, number> {
  const places = new Map<string, number>();
  state.doc.descendants(({ text, marks }, pos) => {
    if (text && !marks.some(({ type }) => type.name === "deletion"))
      for (const found of text.matchAll(/[a-z]/gi)) places.set(found[0], pos + found.index + 1);
  });
  return places;
}

type Way = "cut" | "copy" | "drag" | "type" | "delete" | "enter";
type Action = { way: Way } & Record<"first" | "last" | "target" | "text", string>;

const moves: Way[] = ["cut", "drag"];
const anyEdit: Way[] = ["cut", ...moves, "type", "delete", "enter"];

async function act(editor: Editor, { way, first, last, target, text }: Action) {
  const [{ view, commands }, at] = [editor, liveLetters(editor)];
  if (![first, last, target].every((letter) => at.has(letter))) return;
  const isTyped = way === "type" || way === "enter";
  commands.setTextSelection(isTyped ? at.get(first)! : { from: at.get(first)! - 1, to: at.get(last)! });
  const [slice, tr] = [view.state.selection.content(), view.state.tr.deleteSelection()];
  if (way === "enter") editor.commands.splitBlock();
  else if (way === "type") view.dispatch(tr.insertText(text));
  else if (way === "drag") {
    tr.setSelection(TextSelection.create(tr.doc, tr.mapping.map(at.get(target)!)));
    view.dispatch(tr.replaceSelection(slice).setMeta("uiEvent", "drop"));
  } else {
    const html = view.serializeForClipboard(slice).dom.innerHTML;
    view.dispatch(way === "cut" ? tr.setMeta("uiEvent", "cut") : tr);
    await sleep(0);
    if (way === "delete" || !liveLetters(editor).has(target)) return;
    editor.commands.setTextSelection(liveLetters(editor).get(target)!);
    view.pasteHTML(html, new window.Event("paste") as ClipboardEvent);
  }
  await sleep(0);
}

/** Ann and Ben, each with Suggest on. */
class History {
  readonly log: string[] = [];
  readonly fresh = [...alphabet.toUpperCase()];
  readonly editors: Editor[];

  constructor(
    readonly docs: Manuscript[],
    readonly random: Random,
  ) {
    this.editors = docs.map(
      (manuscript) => new Editor({ extensions: [...content(), StetExtension.configure({ manuscript })] }),
    );
  }

  async meet() {
    const [a, b] = this.docs;
    const agree = () =>
      this.docs.every(({ status }) => status.state === "saved") && isDeepStrictEqual(a.delta(), b.delta());
    for (const end = Date.now() + 60_000; !agree(); await sleep(2)) assert.ok(Date.now() < end, "the laptops disagree");
    this.log.push(`met: ${shown(this.editors[0])}`);
  }

  /** Waits until each engine has its page's edits, and each page what came of them. That needs a pause in all typing. */
  async rest() {
    await Promise.all(this.docs.map((doc) => doc.findAnchors([])));
  }

  /** Ben is cut off for some work. All that Ann does is in the log before anything of his. */
  async apart(work: () => unknown) {
    const release = network.hold();
    try {
      await work();
      await this.rest();
      await this.docs[0].saved();
    } finally {
      release();
    }
    await this.meet();
  }

  /** Makes up to so many edits, in some editors alike. A selection lies in one cell or note, or in none. */
  async edit(most: number, ways: Way[], ...editors: Editor[]) {
    for (let n = 1 + this.random(most); n > 0; n--) {
      const at = liveLetters(editors[0]);
      const letters = [...at.keys()];
      const cellOf = (letter: string) => {
        const $pos = editors[0].state.doc.resolve(at.get(letter)!);
        for (let depth = $pos.depth; depth > 0; depth--)
          if ($pos.node(depth).type.spec.isolating) return $pos.start(depth);
      };
      const i = this.random(letters.length);
      const last = pick(
        this.random,
        letters.slice(i, i + 9).filter((letter) => cellOf(letter) === cellOf(letters[i])),
      );
      const target = pick(
        this.random,
        letters.filter((_, k) => k < i - 1 || k > letters.indexOf(last)),
      );
      const action = {
        way: pick(this.random, ways),
        first: letters[i],
        last,
        target,
        text: this.fresh.splice(0, 2).join(""),
      };
      for (const editor of editors) await act(editor, action);
      if (n > 1) await this.rest();
      this.log.push(`${action.way} ${action.first}-${last} to ${target}: ${shown(editors[0])}`);
    }
  }

  async takeTurns(most: number, ways: Way[]) {
    for (let n = 1 + this.random(most); n > 0; n--) {
      await this.edit(1, ways, pick(this.random, this.editors));
      await this.meet();
    }
  }

  async settle(verdict: typeof accept, who = 0, suggestions = suggestionsIn(this.docs[who])) {
    await verdict(this.docs[who], suggestions);
    this.log.push(`${verdict.name}: ${shown(this.editors[who])}`);
  }

  async settleEach(verdicts: (typeof accept)[]) {
    for (let open, n = 0; (open = suggestionsIn(this.docs[0])).length > 0; n++) {
      assert.ok(n < 100, "a suggestion cannot be settled");
      await this.settle(pick(this.random, verdicts), 0, [pick(this.random, open)]);
    }
  }
}

let manuscripts = 0;

type Book = keyof typeof books;
type Check = (history: History, book: string) => Promise<void>;

async function play(kind: Book, check: Check, chosen: Iterable<number> = seeds(20)) {
  const failures: string[] = [];
  for (const seed of chosen) {
    const title = `m${++manuscripts}`;
    ids = seeded(~seed);
    const history = new History(await Promise.all(laptops.map((stet) => stet.open(title))), seeded(seed));
    const { editors, docs, log } = history;
    await sleep(0);
    editors[0].commands.setContent(books[kind]);
    await history.meet();
    editors.forEach((editor, i) => editor.commands.suggestAs(["Ann", "Ben"][i]));
    await check(history, books[kind]).catch((error) =>
      failures.push([`seed ${seed}`, ...log.slice(1), error].join("\n")),
    );
    for (const editor of editors) editor.destroy();
    await Promise.all(docs.map((doc) => doc.close()));
  }
  const shortest = failures.sort((a, b) => a.length - b.length).slice(0, 3);
  if (failures.length > 0) assert.fail(`${failures.length} histories break it:\n${shortest.join("\n\n")}`);
}

function law(name: string, kinds: Book[], check: Check) {
  for (const kind of kinds) test(`${name} (${kind})`, () => play(kind, check));
}

const texts: Book[] = ["prose", "mixed"];

// 1. Any suggestions, and then Reject all, give the original.

law("rejecting all that two have suggested in turn gives the original", texts, async (history) => {
  const original = shown(history.editors[0]);
  await history.takeTurns(4, anyEdit);
  await history.settle(reject);
  assert.equal(shown(history.editors[0]), original);
});

const rejectingAfterAbsence = (read: (editor: Editor) => string) => async (history: History) => {
  const original = read(history.editors[0]);
  await history.apart(async () => {
    for (const editor of history.editors) await history.edit(2, anyEdit, editor);
  });
  await history.settle(reject);
  assert.equal(read(history.editors[0]), original);
};

law(
  "rejecting all that two have suggested apart leaves each letter once",
  texts,
  rejectingAfterAbsence((editor) => sorted(lettersIn(editor))),
);

for (const kind of texts)
  knownBug.sometimes(
    "SM1",
    "histories break it",
    `rejecting moves that overlap gives the original order (${kind})`,
    () => play(kind, rejectingAfterAbsence(shown)),
  );

law("a move that is rejected saves nothing from a deletion by hand", ["prose"], async (history) => {
  const { editors, random } = history;
  const from = 8 + random(8);
  const [first, last] = [alphabet[from], alphabet[from + random(10)]];
  const suggester = random(2);
  const rejectsFirst = random(3) === 0;
  const deleter = editors[1 - suggester];
  let expected = "";
  deleter.commands.suggestAs();
  await history.apart(async () => {
    await act(editors[suggester], { way: pick(random, moves), first, last, target: "c", text: "" });
    if (rejectsFirst) await history.settle(reject, suggester);
    await act(deleter, { way: "delete", first, last, target: "c", text: "" });
    expected = shown(deleter);
  });
  if (!rejectsFirst) await history.settle(reject, random(2));
  await history.meet();
  for (const end = Date.now() + 30_000; shown(deleter) !== expected && Date.now() < end;) await sleep(2); // for a mend
  assert.equal(shown(deleter), expected);
});

// 2. Suggestions, and then Accept all, give what the same actions give with Suggest off.

const acceptingAll: Check = async (history, book) => {
  const twin = new Editor({ extensions: content(), content: book });
  await history.edit(4, anyEdit, history.editors[0], twin);
  const expected = shown(twin);
  twin.destroy();
  await history.settle(accept);
  assert.equal(shown(history.editors[0]), expected);
};

law("accepting all gives what the edits would have", texts, acceptingAll);

test("accepting the move of a struck break drops that", () =>
  play("mixed", acceptingAll, [10030, 10325, 10495, 10578]));

knownBug(
  "EZ2",
  "•(1:fg)",
  "a note that is pasted in an item whose break is struck leaves the list with its words",
  () => play("mixed", acceptingAll, [10524]),
);

// 3. If only moves are suggested, any verdicts leave each letter once.

law("two verdicts apart leave each moved letter once", texts, async (history) => {
  await history.edit(3, moves, history.editors[0]);
  await history.meet();
  await history.apart(async () => {
    await history.settle(reject);
    await history.settle(pick(history.random, [accept, reject]), 1);
  });
  await history.settle(reject);
  assert.equal(sorted(lettersIn(history.editors[0])), alphabet);
});

const cardByCard: Check = async (history) => {
  await history.takeTurns(3, moves);
  await history.settleEach([accept, reject]);
  assert.equal(sorted(lettersIn(history.editors[0])), alphabet);
};

law("verdicts card by card leave each moved letter once", texts, cardByCard);

test("a note's words that are moved twice are there once", () => play("mixed", cardByCard, [10345, 10685]));

law("words that are dragged while a co-editor types are there once", texts, async (history) => {
  const ben = history.docs[1];
  const typing = setInterval(() => void ben.insert(ben.length, "."), 1);
  await sleep(30);
  await history.edit(1, ["drag"], history.editors[0]).finally(() => clearInterval(typing));
  await history.meet();
  await history.settle(accept);
  assert.equal(sorted(lettersIn(history.editors[0])), alphabet);
});

// 4. What is typed after a letter that is not struck ends after that letter, under either verdict.

function typeAfterEachLetter(doc: Manuscript, letters = /[a-z]/) {
  const patch = new Builder();
  for (const { insert, attributes } of doc.delta())
    for (const char of insert!)
      patch.concat([{ retain: 1 }, { insert: letters.test(char) && !attributes?.deletion ? "!" : "" }]);
  return doc.edit(patch.done());
}

const typingUnaware =
  (unseen: string): Check =>
  async (history) => {
    const verdict = pick(history.random, [accept, reject]);
    const move = () => history.edit(2, moves, history.editors[0]);
    if (unseen === "the verdict") await history.apart(move);
    await history.apart(async () => {
      if (unseen !== "the verdict") await move();
      await typeAfterEachLetter(history.docs[1]);
      if (unseen !== "the move") await history.settle(verdict);
    });
    await history.settle(verdict);
    assert.match(lettersIn(history.editors[0]), /^([a-z]!){26}$/);
  };

for (const unseen of ["the move", "the verdict", "either"])
  law(`typing that has not seen ${unseen} follows its letter`, texts, typingUnaware(unseen));

for (const verdict of [accept, reject])
  test(`typing that Ann's engine has, and her page has not, follows her move (${verdict.name})`, () =>
    play(
      "mixed",
      async (history) => {
        const dragged = new Promise((resolve) => {
          const stop = history.docs[0].on("incoming", () => {
            stop();
            resolve(act(history.editors[0], { way: "drag", first: "h", last: "k", target: "z", text: "" }));
          });
        });
        await typeAfterEachLetter(history.docs[1], /[a-y]/); // two who write at one place may come in either order
        await dragged;
        await history.meet();
        await history.settle(verdict);
        assert.match(lettersIn(history.editors[0]), /^([a-y]!|z){26}$/);
      },
      [0],
    ));

/** Ann cuts a paragraph's words. Before she pastes them, Ben's typing there reaches her engine, and perhaps her page. */
const typingBeforeThePaste =
  (typed: string, isShown: boolean, verdict: typeof accept, expected: string): Check =>
  async (history) => {
    const [[editor], [ann, ben]] = [history.editors, history.docs];
    const [{ view }, at] = [editor, liveLetters(editor)];
    editor.commands.setTextSelection({ from: at.get("i")! - 1, to: at.get("n")! });
    const html = view.serializeForClipboard(view.state.selection.content()).dom.innerHTML;
    const paste = () => {
      editor.commands.setTextSelection(liveLetters(editor).get("z")!);
      view.pasteHTML(html, new window.Event("paste") as ClipboardEvent);
    };
    await history.apart(async () => {
      view.dispatch(view.state.tr.deleteSelection().setMeta("uiEvent", "cut"));
      await ben.insert(ben.text().indexOf("l"), typed);
      await ann.saved();
      const stop = ann.on("incoming", () => (stop(), isShown || paste()));
    });
    if (isShown) paste();
    await history.meet();
    await history.settle(verdict);
    assert.equal(shown(editor), expected);
  };

for (const typed of ["X", "\nX"])
  for (const isShown of [false, true])
    test(`${JSON.stringify(typed)} that reaches the ${isShown ? "page" : "engine"} before a paste follows the move`, async () => {
      const words = `ijk${typed.replace("\n", "/")}lmn`;
      await play("prose", typingBeforeThePaste(typed, isShown, accept, `abcdefgh//opqrst/uvwxyz${words}`), [0]);
      await play("prose", typingBeforeThePaste(typed, isShown, reject, `abcdefgh/${words}/opqrst/uvwxyz`), [0]);
    });

test("a rejected deletion leaves no strike on words that are just arriving", () =>
  play(
    "prose",
    async (history) => {
      const [[editor], [ann, ben]] = [history.editors, history.docs];
      let rejected: Promise<void> | undefined;
      await history.apart(async () => {
        await act(editor, { way: "delete", first: "i", last: "n", target: "a", text: "" });
        await ben.insert(ben.text().indexOf("l"), "X");
        await ann.saved();
        const stop = ann.on("incoming", () => (stop(), (rejected = reject(ann, suggestionsIn(ann)))));
      });
      await rejected;
      await history.meet();
      assert.equal(shown(editor), "abcdefgh/ijkXlmn/opqrst/uvwxyz");
    },
    [0],
  ));

test("typing at the edge of a suggested move follows its letter", () =>
  play("mixed", typingUnaware("the move"), [20075, 20386]));

// 5. Cells that share a row or a column always do. A cell's text names its column and its row.

function cellsIn({ state }: Editor) {
  const rows: { pos: number; text: string }[][] = [];
  state.doc.descendants(({ type, textContent: text }, pos) => {
    if (type.name === "tableRow") rows.push([]);
    if (type.name === "tableCell") rows.at(-1)!.push({ pos: pos + 2, text });
  });
  return rows;
}

const additions = [
  "moveRow",
  "moveColumn",
  "addRowAfter",
  "addRowBefore",
  "addColumnAfter",
  "addColumnBefore",
] as const;
const tableEdits = [...additions, "deleteRow", "deleteColumn"] as const;

function editTable({ random, fresh, log }: History, editor: Editor, way: (typeof tableEdits)[number]) {
  const rows = cellsIn(editor);
  const [y, x, name] = [random(rows.length), random(rows[0].length), fresh.shift()!];
  editor.commands.setTextSelection(rows[y][x].pos);
  if (way === "moveRow") moveTableRow({ from: y, to: random(rows.length) })(editor.state, editor.view.dispatch);
  else if (way === "moveColumn")
    moveTableColumn({ from: x, to: random(rows[0].length) })(editor.state, editor.view.dispatch);
  else editor.commands[way]();
  const fill = (y: number, x: number, text: string) =>
    editor.view.dispatch(editor.state.tr.insertText(text, cellsIn(editor)[y][x].pos));
  const by = way.endsWith("After") ? 1 : 0;
  if (way.startsWith("addRow")) rows[0].forEach(({ text }, i) => fill(y + by, i, text[0] + name));
  if (way.startsWith("addColumn")) rows.forEach(([{ text }], i) => fill(i, x + by, name + text[1]));
  log.push(`${way}: ${shown(editor)}`);
}

function checkCells(editor: Editor) {
  const rows = cellsIn(editor);
  const cells = rows.flatMap((row, y) => row.flatMap(({ text }, x) => (text ? { text, x, y } : [])));
  for (const a of cells) {
    assert.equal(a.text.length, 2);
    for (const b of cells)
      assert.ok(
        (a.x === b.x) === (a.text[0] === b.text[0]) && (a.y === b.y) === (a.text[1] === b.text[1]),
        `${a.text} and ${b.text}`,
      );
  }
}

for (const [what, ways] of Object.entries({ "added and moved": additions, "deleted too": tableEdits }))
  law(`cells keep their rows and columns when those are ${what}`, ["grid"], async (history) => {
    await history.apart(() => {
      for (const editor of history.editors) {
        editor.commands.suggestAs(undefined);
        for (let n = 1 + history.random(2); n > 0; n--) editTable(history, editor, pick(history.random, ways));
      }
    });
    checkCells(history.editors[0]);
  });

law("cells keep their rows and columns when a move of those is suggested", ["grid"], async (history) => {
  const [ann, ben] = history.editors;
  await history.apart(() => {
    editTable(history, ann, pick(history.random, ["moveRow", "moveColumn"]));
    ben.commands.suggestAs(undefined);
    editTable(history, ben, pick(history.random, additions.slice(2)));
  });
  await history.settleEach([accept, reject]);
  checkCells(ann);
});

// 6. When all is settled, each reference has exactly one note.

for (const author of [undefined, "Ann"])
  law(`each reference has one note after ${author ? "suggestions" : "edits"}`, ["noted"], async (history) => {
    const [editor] = history.editors;
    editor.commands.suggestAs(author);
    await history.edit(2, ["delete", "copy", "cut", "enter"], editor);
    await history.settleEach([accept, reject]);
    const parts = partsOf(editor.state.doc);
    for (const id of idsOf(parts.filter(isReference))) {
      const notes = parts.filter((part) => isNote(part) && part.node.attrs.id === id);
      assert.match(notes.map(({ node }) => node.textContent).join(), /^(71|82)$/);
    }
  });
