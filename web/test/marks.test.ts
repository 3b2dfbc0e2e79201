// Laptops of the JavaScript package, with a real server.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Schema } from "prosemirror-model";
import { EditorState } from "prosemirror-state";
import { EditorView } from "prosemirror-view";
import type * as Package from "../src/node.js";
import { load, stetPlugin } from "../src/prosemirror/index.js";
import { eventually, newDir, Server } from "./harness.js";
import { installDOM } from "./schemas.js";

const { connect }: typeof Package = await import(new URL("../lib/node.js", import.meta.url).href);

let server: Server;
before(async () => void (server = await new Server().start()));
after(() => server.kill());

const laptop = () => connect({ url: server.url, token: server.admin, database: newDir() });

// One schema's highlights can overlap, and so have names. Another's cannot. An edit may be refused, if all then agree.
test("a mark with a name and one without, of the same type, read alike on every laptop", async (t) => {
  const [one, two, three] = [laptop(), laptop(), laptop()];
  t.after(() => Promise.all([one.close(), two.close(), three.close()]));
  const ann = await one.open("highlights");
  await ann.insert(0, "Call me Ishmael.");
  await ann.format(8, 7, { highlight: true });
  await ann.saved();

  const ben = await two.open("highlights");
  await eventually(() => assert.equal(ben.text(), ann.text()));
  await ben.format(8, 7, { highlight: { yellow: true } }).catch(() => {});
  await ben.insert(ben.length, " Some");
  await ben.saved();
  await eventually(() => assert.ok(ann.text().endsWith("Some")));
  await ben.format(8, 7, { highlight: { yellow: null } }).catch(() => {});
  await ben.insert(ben.length, " years ago.");
  await ben.saved();
  await eventually(() => assert.ok(ann.text().endsWith("ago.")));

  const newcomer = await three.open("highlights");
  await eventually(() => assert.ok(newcomer.text().endsWith("ago.")));
  assert.deepEqual(ann.delta(), newcomer.delta());
  assert.deepEqual(ben.delta(), newcomer.delta());
});

// In Tiptap this is TaskItem.extend({ content: "inline*" }), and likewise for TableCell, ListItem or Blockquote.
test("an import leaves alone the items and cells that hold text directly", async (t) => {
  await installDOM();
  const schema = new Schema({
    nodes: {
      doc: { content: "block+" },
      paragraph: { group: "block", content: "text*", toDOM: () => ["p", 0] },
      taskList: { group: "block", content: "taskItem+", toDOM: () => ["ul", 0] },
      taskItem: { content: "text*", attrs: { checked: { default: false } }, toDOM: () => ["li", 0] },
      table: { group: "block", content: "tableRow+", toDOM: () => ["table", 0] },
      tableRow: { content: "tableCell+", toDOM: () => ["tr", 0] },
      tableCell: { content: "text*", toDOM: () => ["td", 0] },
      text: {},
    },
  });
  const holding = (type: string, text: string, attrs?: object) => schema.node(type, attrs, schema.text(text));
  const book = (ending: string) =>
    schema.node("doc", null, [
      schema.node("taskList", null, [holding("taskItem", "Tea", { checked: true }), holding("taskItem", "Maps")]),
      schema.node(
        "table",
        null,
        schema.node("tableRow", null, [holding("tableCell", "1816"), holding("tableCell", "300")]),
      ),
      holding("paragraph", ending),
    ]);
  const stet = laptop();
  const doc = await stet.open("tasks");
  const state = EditorState.create({ schema, plugins: [stetPlugin(doc)] });
  const view = new EditorView(document.createElement("div"), { state });
  t.after(() => (view.destroy(), stet.close()));
  load(view);
  view.dispatch(view.state.tr.replaceWith(0, view.state.doc.content.size, book("The end.").content));
  await doc.saved();

  const url = `${server.url}/v1/manuscripts/tasks/content?format=prosemirror&force=true`;
  const headers = { Authorization: `Bearer ${server.admin}` };
  const exported = await (await fetch(url, { headers })).text();
  const answer = await fetch(url, { method: "PUT", headers, body: exported.replace("The end.", "The very end.") });
  assert.equal(answer.status, 200);
  await eventually(() => assert.ok(view.state.doc.textContent.endsWith("The very end.")));
  assert.equal(view.state.doc.toString(), book("The very end.").toString());
  assert.ok(schema.nodeFromJSON(JSON.parse(exported)).eq(book("The end.")), `the export is ${exported}`);
});
