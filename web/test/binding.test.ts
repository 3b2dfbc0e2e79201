// The page's algebra, and the binding's conversions on ProseMirror's own basic schema, without a browser.

import assert from "node:assert/strict";
import { test } from "node:test";
import * as commands from "prosemirror-commands";
import { Schema } from "prosemirror-model";
import { schema as basic } from "prosemirror-schema-basic";
import * as lists from "prosemirror-schema-list";
import { EditorState, TextSelection, type Command } from "prosemirror-state";
import { Transform } from "prosemirror-transform";
import { Builder, compose, length, textOf, transform, type Attributes, type Delta } from "../src/delta.js";
import { Lines } from "../src/lines.js";
import { Format } from "../src/prosemirror/format.js";
import { commentMark } from "../src/prosemirror/index.js";
import { fit, missingEnd, patchFor } from "../src/prosemirror/local.js";
import { reconcile } from "../src/prosemirror/remote.js";
import { seeded } from "./harness.js";

type Random = ReturnType<typeof seeded>;
const pick = <T>(random: Random, from: T[]) => from[random(from.length)];

function randomPatch(random: Random, size: number): Delta {
  const changes: Attributes[] = [
    { bold: true },
    { bold: null, strike: true },
    { comment: { a: true, b: null } },
    { comment: { b: true } },
  ];
  const styles: Attributes[] = [
    { header: 1 },
    { list: "bullet" },
    { indent: 1, list: "ordered" },
    { blockquote: true },
    { "code-block": true },
    { divider: true },
  ];
  const out = new Builder();
  for (let ops = 1 + random(5); ops > 0; ops--) {
    const n = Math.min(size, random(14));
    const op = pick<Delta[0]>(random, [
      { retain: n },
      { retain: n },
      { retain: n, attributes: pick(random, changes) },
      { delete: n >> 1 },
      { insert: pick(random, ["some words", "😀", "a\nb", "\u2028"]) },
      { insert: "\n", attributes: pick(random, styles) },
    ]);
    size -= op.retain ?? op.delete ?? 0;
    out.push(op);
  }
  return out.done();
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

test("any edit in ProseMirror, or to the manuscript, carries over to the other", () => {
  const schema = new Schema({
    nodes: lists.addListNodes(basic.spec.nodes, "paragraph block*", "block"),
    marks: basic.spec.marks.addToEnd("comment", commentMark),
  });
  const { nodes, marks } = schema;
  const edits: Command[] = [
    (state, dispatch) => (dispatch!(state.tr.insertText("x😀")), true),
    (state, dispatch) => (dispatch!(state.tr.replaceSelection(state.doc.slice(0, state.selection.from))), true),
    ...[
      commands.deleteSelection,
      commands.splitBlock,
      commands.joinBackward,
      commands.joinForward,
      commands.lift,
      commands.wrapIn(nodes.blockquote),
    ],
    ...[
      commands.setBlockType(nodes.heading, { level: 2 }),
      commands.setBlockType(nodes.paragraph),
      commands.setBlockType(nodes.code_block),
    ],
    ...[commands.toggleMark(marks.strong), commands.toggleMark(marks.comment, { id: "c" })],
    ...[
      lists.wrapInList(nodes.bullet_list),
      ...[lists.splitListItem, lists.sinkListItem, lists.liftListItem].map((f) => f(nodes.list_item)),
    ],
  ];
  for (let seed = 0; seed < 150; seed++) {
    const [random, format] = [seeded(seed), new Format(schema)];
    let [lines, doc] = [new Lines(), schema.node("doc", null, schema.node("paragraph"))];
    for (let step = 0; step < 40 && lines.length < 500; step++) {
      if (random(2)) lines = lines.apply(randomPatch(random, lines.length));
      else {
        const size = format.length(doc);
        const from = random(size);
        const [anchor, head] = [from, Math.min(size - 1, from + random(2) * random(15))].map((at) =>
          doc.resolve(format.toPosition(doc.content, at)),
        );
        assert.equal(format.toOffset(doc.content, anchor.pos), from);
        if (!anchor.parent.inlineContent || !head.parent.inlineContent) continue;
        pick(random, edits)(EditorState.create({ doc, selection: new TextSelection(anchor, head) }), (tr) => {
          const flat = (node: typeof doc) =>
            new Builder().concat(node.children.flatMap((child) => format.flatten(child).ops)).done();
          const patch = tr.steps
            .map((s, i) => patchFor(format, tr.docs[i], tr.docs[i + 1] ?? tr.doc, s.getMap()))
            .reduce(compose, []);
          assert.deepEqual(compose(flat(doc), patch), flat(tr.doc), `seed ${seed}`);
          lines = lines.apply(compose(missingEnd(lines), fit(format, lines, patch)));
          assert.equal(textOf(lines.slice()), textOf(flat(tr.doc)), `seed ${seed}`);
          doc = tr.doc;
        });
      }
      const tr = new Transform(doc);
      reconcile(tr, format.render(lines.all));
      (doc = tr.doc).check();
      assert.ok(
        doc.eq(schema.node("doc", null, new Format(schema).render(Lines.of(lines.slice()).all))),
        `seed ${seed}`,
      );
    }
  }
});
