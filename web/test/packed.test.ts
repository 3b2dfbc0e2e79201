// A long text reaches the page packed, and is expanded only where it is used.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Editor } from "@tiptap/core";
import { Fragment, type Node } from "prosemirror-model";
import type { Attributes, Delta } from "../src/delta.js";
import { Lines } from "../src/lines.js";
import { Codec } from "../src/prosemirror/codec.js";
import { lettersOf } from "../src/prosemirror/lazy.js";
import { TreeReader } from "../src/prosemirror/read.js";
import { StetExtension } from "../src/tiptap.js";
import { newDir, seeded, Server } from "./harness.js";
import { connect } from "./package.js";
import { editAtRandom, Generator, pick, seeds } from "./random.js";
import { everything, installDOM } from "./schemas.js";

await installDOM();
const server = await new Server().start();
const stet = connect({ url: server.url, token: server.token("Ann"), database: newDir() });
after(() => stet.close().finally(() => server.kill()));

const padding: Delta = [{ insert: `\n${"Let it stand. ".repeat(400)}`.repeat(10) }];

test("a packed text has every mark as a short one spells it", async () => {
  const marks: Attributes[] = [
    ...[{ bold: true }, { size: -1.5 }, { flag: false }, { link: 'https://example.org/"\\\n😀' }, { comment: ["b"] }],
    ...[{ comment: ["a", "c"] }, { tag: { a: 1, b: true } }, { tag: { "": "bare", a: true } }, { toString: "x" }],
    ...[JSON.parse('{"__proto__":"x"}'), JSON.parse('{"tag":{"__proto__":2}}'), { data: { "": [1, { a: null }] } }],
  ];
  const random = seeded(1);
  const text: Delta = Array.from({ length: 600 }, () => ({
    insert: pick(random, ["a", "😀", "\n", "é\nè", '"\\', "\u2028", "\n\n", "word "]),
    attributes: { ...pick(random, [{}, ...marks]), ...pick(random, [{}, ...marks]) },
  }));
  const first = await stet.open("marks");
  await first.edit(text);
  const short = await stet.open("marks");
  const [expected, end] = [short.delta(), short.length];
  await short.insert(end, padding[0].insert!, { padding: true });
  const long = await stet.open("marks");
  assert.deepEqual([short.lines.all[0].types, Array.isArray(long.lines.all[0].types)], [undefined, true]);
  assert.equal(long.length, short.length);
  assert.equal(JSON.stringify(long.delta(0, end)), JSON.stringify(expected));
  assert.deepEqual(
    long.lines.all.map(({ length, style }) => [length, style]),
    Lines.of(long.delta()).all.map(({ length, style }) => [length, style]),
  );
});

test("a document that is made on demand is the whole one, before and after any commands", async () => {
  const read = (editor: Editor, text: Delta): Node => {
    const { top } = new TreeReader(new Codec(editor.schema)).read(Lines.of(text).all);
    return editor.state.doc.copy(Fragment.from(top.map(({ node }) => node)));
  };
  for (const seed of seeds(6)) {
    const open = async () => {
      const manuscript = await stet.open(`random ${seed}`);
      return {
        manuscript,
        editor: new Editor({ extensions: [...everything, StetExtension.configure({ manuscript })] }),
      };
    };
    const first = await open();
    const generator = new Generator(first.editor.schema, seeded(seed));
    const { tr, doc } = first.editor.state;
    const blocks = [1, 2, 3].reduce((all) => all.append(generator.doc().content), Fragment.empty);
    first.editor.view.dispatch(tr.replaceWith(0, doc.content.size, blocks));
    first.editor.destroy();
    await first.manuscript.edit([{ retain: first.manuscript.length }, ...padding]);
    await first.manuscript.close();

    const { manuscript, editor } = await open();
    assert.ok(editor.state.doc.children.some(lettersOf), "nothing is made on demand");
    const others = new Generator(editor.schema, seeded(seed));
    for (let i = 0; i < 8; i++) {
      editAtRandom(editor, others);
      assert.deepEqual(editor.state.doc.toJSON(), read(editor, manuscript.delta()).toJSON(), `seed ${seed}`);
    }
    editor.destroy();
    await manuscript.close();
  }
});
