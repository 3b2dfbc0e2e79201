// Editors whose plugins refuse or throw, and co-editors who write what no editor would. `make schemas` runs many more cases.

import assert from "node:assert/strict";
import { after, before, mock, test } from "node:test";
import { Editor, Extension, type Extensions } from "@tiptap/core";
import { CharacterCount } from "@tiptap/extensions";
import { StarterKit } from "@tiptap/starter-kit";
import { Schema } from "prosemirror-model";
import { schema as basic } from "prosemirror-schema-basic";
import { EditorState, Plugin, Selection } from "prosemirror-state";
import { Decoration, DecorationSet, EditorView } from "prosemirror-view";
import { content } from "../editor/content/content.js";
import type * as Package from "../src/node.js";
import { isRemote, load, stetPlugin } from "../src/prosemirror/index.js";
import { suggestionsIn } from "../src/suggestions/index.js";
import { starterKit, StetExtension } from "../src/tiptap.js";
import { eventually, newDir, seeded, Server, sleep } from "./harness.js";
import { pick, seeds, type Random } from "./random.js";
import { installDOM } from "./schemas.js";

const { connect }: typeof Package = await import(new URL("../lib/node.js", import.meta.url).href);

let server: Server;
let stet: Package.Stet;
const logged = mock.method(console, "error", () => {}).mock;

before(async () => {
  await installDOM();
  server = await new Server().start();
  stet = connect({ url: server.url, token: server.admin, database: newDir() });
});
after(() => stet.close().then(() => server.kill()));

/** A manuscript that is open twice, for an editor and for a co-editor. It notes the edits and notices of the first. */
async function openTwice(name: string, text: string) {
  const theirs = await stet.open(name);
  await theirs.insert(0, text);
  const mine = await stet.open(name);
  const [edits, notices] = [[] as Package.Delta[], [] as string[]];
  mine.on("change", ({ patch, source }) => source === "local" && edits.push(patch));
  mine.on("notice", ({ message }) => notices.push(message));
  async function meet() {
    const agree = () => JSON.stringify(mine.delta()) === JSON.stringify(theirs.delta());
    for (const end = Date.now() + 60_000; !agree(); await sleep(1)) assert.ok(Date.now() < end, "they disagree");
  }
  const close = () => Promise.all([mine.close(), theirs.close()]).then(() => stet.leave(name));
  return { mine, theirs, edits, notices, meet, close };
}

const editorOn = (manuscript: Package.Manuscript, extensions: Extensions) =>
  new Editor({ extensions: [...extensions, StetExtension.configure({ manuscript })] });

test("an editor that refuses the manuscript stops and says so, and goes on once it can", async () => {
  const { mine, theirs, edits, notices, meet, close } = await openTwice("limit", "\nShort.");
  const editor = editorOn(mine, [StarterKit.configure(starterKit), CharacterCount.configure({ limit: 20 })]);
  await theirs.insert(7, " And then much too long.");
  await meet();
  assert.equal(editor.isEditable, false);
  assert.match(notices.join(), /editing has stopped/);
  editor.commands.insertContent("x");
  assert.deepEqual([editor.getText(), edits], ["Short.", []]);

  await theirs.delete(16, 14);
  await meet();
  assert.deepEqual([editor.getText(), editor.isEditable, notices.length], ["Short. And then.", true, 1]);
  editor.commands.insertContentAt(1, "x");
  assert.equal(mine.text(), "\nxShort. And then.");
  editor.destroy();
  await close();
});

test("an old state that is put back in the view deletes nothing", async () => {
  const { mine, theirs, edits, notices, meet, close } = await openTwice("old state", "\nOne.");
  const editor = editorOn(mine, content());
  const old = editor.state;
  await theirs.insert(5, " Two.");
  await meet();
  editor.view.updateState(old);
  assert.deepEqual([editor.getText(), edits, notices.length], ["One. Two.", [], 1]);
  editor.destroy();
  await close();
});

test("an attribute that the schema cannot draw does not keep anybody from editing", async () => {
  const { mine, theirs, notices, meet, close } = await openTwice("undrawable", "\nOne");
  const marks = basic.spec.marks.addToEnd("tag", {
    attrs: { name: {} },
    toDOM: ({ attrs }) => ["span", { title: attrs.name.toUpperCase() }, 0],
  });
  const schema = new Schema({ nodes: basic.spec.nodes, marks });
  const view = new EditorView(document.createElement("div"), {
    state: EditorState.create({ schema, plugins: [stetPlugin(mine)] }),
  });
  load(view);
  await theirs.insert(4, " two", { tag: true, "tag.name": 2 });
  await meet();
  view.dispatch(view.state.tr.insertText("!", 8));
  assert.deepEqual([view.dom.textContent, mine.text(), view.editable, notices], ["One two!", "\nOne two!", true, []]);
  view.destroy();
  await close();
});

test("a table whose spans would make a billion places shows its text", async () => {
  const { mine, theirs, meet, close } = await openTwice("spans", "\nOne");
  const editor = editorOn(mine, content());
  const cell = (row: number, column: number) => ({
    insert: "\nx",
    attributes: { in: `table:t/tableRow:r${row}/tableCell:c${column}`, [`in.c${column}.colspan`]: 1000 },
  });
  const cells = Array.from({ length: 1000 }, (_, i) => [cell(0, i), cell(i + 1, 1000)]);
  await theirs.edit([{ retain: 4 }, ...cells.map(([wide]) => wide), ...cells.map(([, tall]) => tall)]);
  await meet();
  assert.deepEqual([editor.state.doc.textContent, editor.isEditable], [`One${"x".repeat(2000)}`, true]);
  editor.destroy();
  await close();
});

test("typing in a cell whose span is null does not delete its table", async () => {
  const { mine, theirs, meet, close } = await openTwice("null span", "\nOne");
  const editor = editorOn(mine, content());
  const cell = { in: "table:t/tableRow:r/tableCell:a", "in.a.colspan": "json:null" };
  await theirs.edit([{ retain: 4 }, { insert: "\n", attributes: cell }, { insert: "Two" }]);
  await meet();
  editor.view.dispatch(editor.state.tr.insertText("!", 12));
  assert.equal(mine.text(), "\nOne\nTwo!");
  editor.destroy();
  await close();
});

const hostileJSON = [
  ...['{"toString":0}', '{"valueOf":0,"toString":0}', '[{"toString":null}]', '{"__proto__":{"toString":0}}'],
  ...["null", "[]", "{}", '["script",{"src":"x"},0]', "[[0]]", "1e999", '"\\ud800"', "{", '{"length":1e9}'],
  ...["[".repeat(5000) + "]".repeat(5000), '[{"type":"link","attrs":{"href":{"toString":0}}}]', "[null]"],
  ...[
    '{"author":{"toString":0},"time":[]}',
    '{"author":"a","time":"never","was":{"in":[]},"now":7}',
    '[{"type":"text"}]',
  ],
];

function hostileOp(random: Random, schema: Schema): Package.Delta[0] {
  const value = () =>
    pick(random, [...hostileJSON.map((json) => `json:${json}`), "", "<b> x", "constructor", -1, 2e9, 1e21, 0.5, true]);
  const attributesOf = (prefix: string, names: object = {}, ...more: string[]) =>
    Object.fromEntries(
      [...Object.keys(names), ...more].filter(() => random(2)).map((name) => [prefix + name, value()]),
    );
  const node = pick(random, Object.values(schema.nodes));
  const mark = pick(random, Object.values(schema.marks));
  const path = pick(random, [`${node.name}:a`, "table:t/tableRow:r/tableCell:a", "table:t/tableRow:s/tableHeader:a"]);
  const name = `{"${pick(random, ["id", "author", "time"])}":${pick(random, hostileJSON).slice(0, 100)}}`;
  return pick<Package.Delta[0]>(random, [
    { insert: "\n", attributes: { block: node.name, ...attributesOf("block.", node.spec.attrs, "$marks", "restyle") } },
    {
      insert: "\n",
      attributes: { in: path, ...attributesOf("in.a.", node.spec.attrs, "colspan", "rowspan", "$marks") },
    },
    { insert: "\ufffc", attributes: { atom: node.name, ...attributesOf("atom.", node.spec.attrs, "$content") } },
    mark.excludes(mark) || !mark.spec.attrs
      ? { insert: "x", attributes: { [mark.name]: value(), ...attributesOf(`${mark.name}.`, mark.spec.attrs) } }
      : { insert: "x", attributes: { [mark.name]: [name] } },
  ]);
}

const faults = ["filter", "filter remote", "apply", "append", "decorations", "draw", "update", "listener"] as const;

/** Extensions that come before and after Stet's, and misbehave in the way that `now.fault` names. */
function unruly(now: { fault?: (typeof faults)[number] }, priority: number): Extension {
  const fail = (fault: typeof now.fault) => {
    if (now.fault === fault) throw new Error(`a bug in a plugin: ${fault}`);
    return undefined;
  };
  const widget = () => fail("draw") ?? document.createElement("span");
  const plugin = new Plugin({
    filterTransaction: (tr) => now.fault !== "filter" && !(now.fault === "filter remote" && isRemote(tr)),
    appendTransaction: () => fail("append"),
    state: { init() {}, apply: () => fail("apply") },
    props: {
      decorations: ({ doc }) =>
        fail("decorations") ?? DecorationSet.create(doc, [Decoration.widget(0, widget, { key: `${doc.nodeSize}` })]),
    },
    view: () => ({ update: () => fail("update") }),
  });
  return Extension.create({ priority, addProseMirrorPlugins: () => [plugin], onTransaction: () => fail("listener") });
}

test("among hostile marks and unruly plugins, nothing is written unasked, and typing is stored or refused", async (t) => {
  const counts = { hostileEdits: 0, faults: 0, stored: 0, refused: 0, stopped: 0 };
  for (const seed of seeds(6)) {
    const random = seeded(seed);
    const { mine, theirs, edits, notices, meet, close } = await openTwice(`unruly ${seed}`, "\nOne\nTwo");
    const now: Parameters<typeof unruly>[0] = {};
    const isUnruly = seed % 3 > 0;
    const editor = editorOn(mine, [...content(mine), unruly(now, seed % 3 === 1 ? 2000 : 1)]);
    const { view } = editor;
    const asThePage = async (action: () => unknown) => {
      try {
        action();
      } catch (error) {
        assert.match((error as Error).message, /a bug in a plugin/);
      }
      await Promise.resolve();
    };
    const click = () => {
      const { tr, doc } = view.state;
      view.dispatch(tr.setSelection(Selection.near(doc.resolve(random(doc.content.size + 1)))));
    };

    logged.resetCalls();
    for (let step = 0; step < 40; step++) {
      const where = `seed ${seed}, step ${step}, ${now.fault}`;
      if (isUnruly && random(4) === 0) now.fault = random(2) ? undefined : (counts.faults++, pick(random, faults));
      await theirs.edit([{ retain: random(theirs.length + 1) }, hostileOp(random, editor.schema)]).catch(() => {});
      counts.hostileEdits++;
      await meet();
      await asThePage(click);
      suggestionsIn(mine);
      assert.deepEqual(edits, [], `${where}: an edit was written with no key pressed`);
      if (!isUnruly) assert.ok(view.editable && logged.callCount() === 0, `${where}: ${logged.calls[0]?.arguments[1]}`);

      const letter = String.fromCodePoint(0x4e00 + step);
      const text = mine.text().replaceAll("\n", "");
      if (!view.editable) assert.match(notices.join(), /editing has stopped/, where);
      if (!view.editable) counts.stopped++;
      if (!view.state.selection.empty) continue;
      await asThePage(() => view.dispatch(view.state.tr.insertText(letter)));
      const isStored = mine.text().includes(letter);
      assert.equal(mine.text().replace(letter, "").replaceAll("\n", ""), text, where);
      assert.ok(isStored || !(view.state.doc.textContent + view.dom.textContent).includes(letter), where);
      assert.ok(isStored || isUnruly, where);
      counts[isStored ? "stored" : "refused"]++;
      edits.length = 0;
      await meet();
    }

    now.fault = undefined;
    const letters = (text: string) => text.match(/[\u4e00-\u9fff]/g);
    await eventually(() => assert.ok(view.editable, `seed ${seed}: the editor has not caught up`));
    const page = view.dom.cloneNode(true) as HTMLElement;
    for (const label of page.querySelectorAll("label")) label.remove(); // a task's box repeats its text
    assert.deepEqual(letters(page.textContent), letters(mine.text()), `seed ${seed}`);
    assert.deepEqual(edits, [], `seed ${seed}`);
    editor.destroy();
    await close();
  }
  t.diagnostic(JSON.stringify(counts));
});

test("an editor names what it cannot store in a notice of the kind dropped", async () => {
  const { mine, close } = await openTwice("dropped", "\nShort.");
  const notices: Package.Notice[] = [];
  mine.on("notice", (notice) => notices.push(notice));
  const editor = editorOn(mine, [StarterKit.configure(starterKit)]);
  const link = editor.schema.mark("link", { href: `https://example.org/${"x".repeat(20_000)}` });
  editor.view.dispatch(editor.state.tr.insert(1, editor.schema.text("Linked. ", [link])));
  await eventually(() => assert.equal(notices[0]?.kind, "dropped"));
  assert.match(notices[0].message, /link/);
  assert.equal(mine.text(), "\nLinked. Short.");
  editor.destroy();
  await close();
});
