// The page's algebra and the binding's conversions, without an engine. `make schemas` runs many more cases.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { before, test } from "node:test";
import { Editor, getSchema } from "@tiptap/core";
import { fixTables } from "@tiptap/pm/tables";
import { Schema, type Node } from "prosemirror-model";
import { schema as basic } from "prosemirror-schema-basic";
import { addListNodes } from "prosemirror-schema-list";
import { EditorState } from "prosemirror-state";
import { Transform } from "prosemirror-transform";
import { content } from "../editor/content/content.js";
import { Builder, compose, length, normalize, textOf, transform, type Attributes, type Delta } from "../src/delta.js";
import { Lines } from "../src/lines.js";
import { Codec } from "../src/prosemirror/codec.js";
import { Layout } from "../src/prosemirror/layout.js";
import { TreeReader } from "../src/prosemirror/read.js";
import { releaseOnceDestroyed } from "../src/prosemirror/release.js";
import { reconcile } from "../src/prosemirror/remote.js";
import { patchFor } from "../src/prosemirror/write.js";
import { Comment } from "../src/tiptap.js";
import { seeded, sleep } from "./harness.js";
import { editAtRandom, Generator, isRegular, pick, seeds, type Random } from "./random.js";
import { everything, fullSchema, installDOM, little } from "./schemas.js";

before(installDOM);

/** A manuscript in memory, and the document that shows it. */
class Page {
  lines: Lines;
  layout: Layout;
  readonly codec: Codec;
  readonly #reader: TreeReader;

  constructor(schema: Schema, delta: Delta = []) {
    this.codec = new Codec(schema);
    this.#reader = new TreeReader(this.codec);
    this.lines = Lines.of(delta);
    this.layout = this.#show(schema.topNodeType.createAndFill()!);
  }

  get doc(): Node {
    return this.layout.doc;
  }

  #show(doc: Node): Layout {
    const reading = this.#reader.read(this.lines.all);
    const tr = new Transform(doc);
    reconcile(
      tr,
      reading.top.map(({ node }) => node),
    );
    return new Layout(tr.doc, reading);
  }

  receive(patch: Delta, doc = this.doc) {
    this.lines = this.lines.apply(patch);
    this.layout = this.#show(doc);
  }

  /** Stores an edit, and returns its patch. */
  store(after: Node, steps?: Transform[]): Delta {
    const maps = steps?.flatMap((tr) => tr.mapping.maps);
    const { patch } = patchFor(this.codec, this.#reader, { lines: this.lines, before: this.layout, after, maps });
    this.receive(patch, after);
    return patch;
  }

  edit(change: (tr: Transform) => unknown): Delta {
    const tr = new Transform(this.doc);
    change(tr);
    return this.store(tr.doc, [tr]);
  }
}

const t = (insert: string, attributes?: Attributes) => (attributes ? { insert, attributes } : { insert });
const lettersOf = (text: string) => text.replace(/[\n\u2028\ufffc]/g, "");

function randomPatch(random: Random, size: number): Delta {
  const changes: Attributes[] = [
    { bold: true },
    { bold: null, strike: true },
    { comment: { a: true, b: null } },
    { comment: { b: true } },
  ];
  const types = ["paragraph", "heading", "codeBlock", "horizontalRule", "detailsSummary", "tableRow", "blockquote"];
  const paths = [
    ...["blockquote:q", "bulletList:l/listItem:a", "bulletList:l/listItem:b/taskList:m/taskItem:c", "listItem:a"],
    ...["table:t/tableRow:r/tableCell:a", "table:t/tableRow:r/tableCell:b", "table:t/tableRow:s/tableHeader:b"],
    ...["table:t/tableRow:s", "table:t", "tableCell:a", "details:d", "details:d/detailsContent:e", "bulletList:l"],
  ];
  const marker = (): Attributes => ({
    ...(random(3) === 0 && { block: pick(random, types) }),
    ...(random(4) > 0 && { in: pick(random, paths) }),
    ...(random(6) === 0 && pick<Attributes>(random, [{ end: true }, { "in.a.colspan": 2 }, { "in.b.rowspan": 3 }])),
  });
  const out = new Builder();
  for (let ops = 1 + random(5); ops > 0; ops--) {
    const n = Math.min(size, random(14));
    const op = pick<Delta[0]>(random, [
      { retain: n },
      { retain: n },
      { retain: n, attributes: pick(random, changes) },
      { delete: n >> 1 },
      { insert: pick(random, ["some words", "😀", "a\nb", "\u2028"]) },
      { insert: "\n", attributes: marker() },
      { insert: "\n", attributes: marker() },
      { insert: "\ufffc", attributes: { atom: "mention" } },
    ]);
    size -= op.retain ?? op.delete ?? 0;
    out.push(op);
  }
  return normalize(out.done(), Infinity);
}

test("patches converge, and lines follow them", () => {
  const random = seeded(1);
  let lines = new Lines();
  for (let i = 0; i < 3000; i++) {
    const doc = lines.slice();
    const [a, b] = [randomPatch(random, length(doc)), randomPatch(random, length(doc))];
    const want = compose(compose(doc, b), transform(b, a, false));
    lines = lines.apply(a).apply(transform(a, b, true));
    assert.deepEqual(lines.slice(), want);
    assert.deepEqual(
      lines.all.map((line) => textOf(line.ops)),
      textOf(want).match(/[^\n]*\n|[^\n]+/g) ?? [],
    );
    if (lines.length > 80) lines = new Lines();
  }
});

test("the conformance cases read as they should", () => {
  const schema = getSchema([...content(), Comment]);
  const cases = JSON.parse(readFileSync(new URL("../../testdata/blocks.json", import.meta.url), "utf8"));
  for (const { name, delta, tree } of cases) {
    const want = schema.nodeFromJSON({ type: "doc", content: tree });
    assert.deepEqual(new Page(schema, delta).doc.toJSON(), want.toJSON(), name);
  }
});

const basicSchema = new Schema({
  nodes: addListNodes(basic.spec.nodes, "paragraph block*", "block"),
  marks: basic.spec.marks,
});

/** It must start with a heading, and a list can only come last. */
const strictSchema = new Schema({
  nodes: basicSchema.spec.nodes
    .update("doc", { content: "heading (paragraph | blockquote)* bullet_list?" })
    .update("blockquote", { ...basic.spec.nodes.get("blockquote"), content: "paragraph{2}" }),
});

test("any sequence of markers reads as a valid document with all of its text, however it came about", () => {
  for (const seed of seeds(60)) {
    const random = seeded(seed);
    const schema = [fullSchema, getSchema(little), basicSchema, strictSchema][seed % 4];
    const page = new Page(schema);
    for (let step = 0; step < 40; step++) {
      page.receive(randomPatch(random, page.lines.length));
      const { doc, lines } = page;
      const where = `seed ${seed}: ${JSON.stringify(lines.slice())}`;
      doc.check();
      assert.ok(doc.eq(new Page(schema, lines.slice()).doc), where);
      assert.equal(lettersOf(doc.textBetween(0, doc.content.size, "", "")), lettersOf(textOf(lines.slice())), where);
      assert.ok(!fixTables(EditorState.create({ doc })), where);
      assert.deepEqual(page.store(doc), [], `a repair was written back, ${where}`);
    }
  }
});

test("an edit reads back as it was made, among any repairs", async () => {
  for (const seed of seeds(40)) {
    const random = seeded(seed);
    const editor = new Editor({ extensions: [...everything, Comment] });
    const generator = new Generator(editor.schema, random, undefined, true);
    const page = new Page(editor.schema);
    page.store(generator.doc());
    let steps: Transform[] = [];
    editor.on("transaction", ({ transaction, appendedTransactions }) => {
      steps.push(transaction, ...appendedTransactions);
    });
    for (let step = 0; step < 40; step++) {
      if (seed % 2 === 1 && random(3) === 0) page.receive(randomPatch(random, page.lines.length));
      editor.view.updateState(EditorState.create({ doc: page.doc, plugins: editor.state.plugins }));
      steps = [];
      const hidesSome = page.layout.leaves.some(({ shown }) => shown.standsIn || shown.hiddenAtoms);
      const [stored, shown] = [page.lines.slice(), page.doc];
      const command = editAtRandom(editor, generator);
      if (!command) continue;
      const edited = editor.state.doc;
      const patch = page.store(edited, steps);
      // Marks and nodes that a code block or another mark had hidden may now show.
      const look = (doc: Node) => (seed % 2 === 1 ? outline(doc) : exactly(page.codec, doc));
      if (look(page.doc) === look(edited) || hidesSome || !isRegular(edited)) continue;
      const details = [shown, edited, page.doc, brief(stored), brief(patch)].join("\n\n");
      assert.fail(`seed ${seed}, step ${step}, ${command}: before, edited, read back, stored, patch:\n${details}`);
    }
    releaseOnceDestroyed(editor.view);
    editor.destroy();
    await sleep(0); // Until its timers have run, Tiptap keeps even a destroyed editor in memory.
  }
});

test("an edit does not bring back a container that was too broken to show", () => {
  const page = new Page(fullSchema, [
    t("Before"),
    t("\n", { end: true, in: "details:d/detailsContent:e" }),
    t("one"),
    t("\n", { in: "details:d/detailsContent:e" }),
    t("two"),
  ]);
  const edited = new Transform(page.doc).split(3, 1, [{ type: fullSchema.nodes.heading }]);
  page.store(edited.doc, [edited]);
  assert.equal(outline(page.doc), outline(edited.doc));
});

const brief = (delta: Delta) => JSON.stringify(delta).replace(/"(insert|attributes)":|"/g, "");

/** All of a document, but for the two things that are not stored: how a line break is spelled, and marks' order. */
const exactly = (codec: Codec, node: Node): string =>
  JSON.stringify([node.type.name, node.attrs]) +
  (node.isTextblock
    ? JSON.stringify(normalize(codec.writeText(node), 0))
    : `(${node.children.map((child) => exactly(codec, child))})`);

/** A document's blocks and letters. Those inside an inline node do not count, as a code block hides them. */
const outline = (node: Node): string =>
  node.isTextblock
    ? `${node.type.name}(${lettersOf(node.children.map((child) => child.text ?? "").join(""))})`
    : `${node.type.name}${JSON.stringify(node.attrs)}(${node.children.map(outline).join()})`;

test("a block keeps its marker, and an edit writes only what it changes", () => {
  const heading = { block: "heading" };
  const start = [t("\n", heading), t("Title\nProse")];
  const { paragraph, blockquote } = fullSchema.nodes;
  const cases: [string, (tr: Transform) => unknown, Delta][] = [
    ["Enter at the start", (tr) => tr.split(1), [t("\n", heading)]],
    ["Enter in the middle", (tr) => tr.split(3), [{ retain: 3 }, t("\n", heading)]],
    ["Enter at the end", (tr) => tr.split(6, 1, [{ type: paragraph }]), [{ retain: 6 }, t("\n")]],
    ["a join", (tr) => tr.join(7), [{ retain: 6 }, { delete: 1 }]],
    ["deleting a block", (tr) => tr.delete(0, 7), [{ delete: 6 }]],
    ["restyling", (tr) => tr.setBlockType(1, 1, paragraph), [{ retain: 1, attributes: { block: null } }]],
    [
      "aligning",
      (tr) => tr.setNodeAttribute(0, "textAlign", "right"),
      [{ retain: 1, attributes: { "block.textAlign": "right" } }],
    ],
    [
      "bold across blocks",
      (tr) => tr.addMark(2, 10, fullSchema.mark("bold")),
      [
        { retain: 2 },
        { retain: 4, attributes: { bold: true } },
        { retain: 1 },
        { retain: 2, attributes: { bold: true } },
      ],
    ],
  ];
  for (const [name, change, want] of cases) assert.deepEqual(new Page(fullSchema, start).edit(change), want, name);

  const quoted = new Page(fullSchema, start).edit((tr) =>
    tr.wrap(tr.doc.resolve(9).blockRange()!, [{ type: blockquote }]),
  );
  assert.match(JSON.stringify(quoted), /^\[{"retain":6},{"retain":1,"attributes":{"in":"blockquote:\w+"}}]$/);

  // Replacing the whole document keeps the blocks that are still there.
  const docOf = (text: string) => new Page(fullSchema, [t(text)]).doc;
  const replaced = new Page(fullSchema, [t("\na\nsame\nalso\nb")]).store(docOf("c\nsame\nalso\nd"));
  assert.deepEqual(replaced, [{ retain: 1 }, t("c"), { delete: 1 }, { retain: 11 }, t("d"), { delete: 1 }]);
});

test("text that is moved, or typed into, keeps the marks and attributes that the editor does not know", () => {
  const glow = { glow: true, "glow.colour": "red" };
  const page = new Page(basicSchema, [t("\n", { "block.indent": 2 }), t("one", glow), t(" two\nthree")]);
  page.edit((tr) => tr.insert(2, basicSchema.text("h")).setBlockType(1, 1, basicSchema.nodes.heading));
  page.edit((tr) => tr.insert(16, tr.doc.slice(1, 5).content).delete(1, 5));
  assert.deepEqual(page.lines.slice(), [
    t("\n", { block: "heading", "block.indent": 2 }),
    t(" two\nthree"),
    t("ohne", glow),
  ]);
});

test("ProseMirror's own schema and Tiptap's share a manuscript", () => {
  const page = new Page(basicSchema);
  const item = basicSchema.node("list_item", null, [
    basicSchema.node("paragraph", null, [
      basicSchema.text("a", [basicSchema.mark("em")]),
      basicSchema.node("hard_break"),
    ]),
  ]);
  page.store(basicSchema.node("doc", null, basicSchema.node("ordered_list", { order: 7 }, item)));
  const { doc } = new Page(fullSchema, page.lines.slice());
  assert.equal(doc.toString(), 'doc(orderedList(listItem(paragraph(italic("a"), hardBreak))))');
  assert.equal(doc.firstChild!.attrs.start, 7);
});

test("what cannot be stored is named, and the rest is kept", () => {
  const page = new Page(fullSchema);
  const link = fullSchema.mark("link", { href: "javascript:alert(1)" });
  page.edit((tr) =>
    tr.insert(1, fullSchema.text("a", [link])).insert(0, fullSchema.node("image", { src: "x".repeat(1e5) })),
  );
  assert.equal(page.doc.toString(), 'doc(image, paragraph("a"))');
  assert.deepEqual([...page.codec.losses].sort(), ["a link that could run a script", "the image's src (over 16 kB)"]);
});
