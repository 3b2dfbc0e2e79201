// A schema may let its task items, table cells or quotations hold text directly. The binding stores and shows those.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Fragment, Schema } from "prosemirror-model";
import { prosemirrorToYDoc } from "y-prosemirror";
import type * as Package from "../src/node.js";
import { Codec } from "../src/prosemirror/codec.js";
import { TreeReader } from "../src/prosemirror/read.js";
import { importYjs } from "../src/yjs/index.js";
import { fetched, newDir, Server } from "./harness.js";

const { connect }: typeof Package = await import(new URL("../lib/node.js", import.meta.url).href);

let server: Server;
let stet: Package.Stet;

before(async () => {
  server = await new Server().start();
  stet = connect({ url: server.url, token: server.admin, database: newDir() });
});
after(async () => {
  await stet.close();
  await server.kill();
});

const schema = new Schema({
  nodes: {
    doc: { content: "block+" },
    paragraph: { group: "block", content: "inline*" },
    blockquote: { group: "block", content: "inline*" },
    taskList: { group: "block", content: "taskItem+" },
    taskItem: { content: "inline*", attrs: { checked: { default: false } } },
    table: { group: "block", content: "tableRow+", tableRole: "table" },
    tableRow: { content: "tableCell+", tableRole: "row" },
    tableCell: { content: "inline*", tableRole: "cell" },
    text: { group: "inline" },
  },
});

const shown = (manuscript: Package.Manuscript) => {
  const { top } = new TreeReader(new Codec(schema)).read(manuscript.lines.all);
  return schema.topNodeType.create(null, Fragment.from(top.map(({ node }) => node)));
};

test("a Yjs document whose items, cells and quotations hold text is imported as it was", async () => {
  const withText = (type: string, text: string, attrs?: object) => schema.node(type, attrs, schema.text(text));
  const doc = schema.node("doc", null, [
    schema.node("taskList", null, withText("taskItem", "Buy milk", { checked: true })),
    withText("blockquote", "Said once."),
    schema.node("table", null, [
      schema.node("tableRow", null, [withText("tableCell", "1815"), withText("tableCell", "few")]),
    ]),
  ]);

  // The binding has no trouble with such blocks.
  const control = await stet.open("control");
  await control.edit([
    { insert: "\n", attributes: { in: "taskList:a", block: "taskItem", "block.checked": true } },
    { insert: "Buy milk" },
    { insert: "\n", attributes: { block: "blockquote" } },
    { insert: "Said once." },
    { insert: "\n", attributes: { in: "table:b/tableRow:c", block: "tableCell" } },
    { insert: "1815" },
    { insert: "\n", attributes: { in: "table:b/tableRow:c", block: "tableCell" } },
    { insert: "few" },
  ]);
  assert.equal(String(shown(control)), String(doc));

  const fragment = prosemirrorToYDoc(doc).getXmlFragment("prosemirror");
  const { lost } = await importYjs(fragment, { url: server.url, token: server.admin, name: "imported", guess: true });
  assert.equal(String(shown(await fetched(stet.open("imported")))), String(doc), `the losses listed were [${lost}]`);
});
