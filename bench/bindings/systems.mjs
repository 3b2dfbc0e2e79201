// Four bindings behind one interface. `start` gives Ann and Ben editors on the same document, apart from each other;
// `meet` exchanges their edits. Replica ids are random, so ties fall either way.

import * as Automerge from "@automerge/automerge";
import { basicSchemaAdapter, pmDocFromSpans, pmNodeToSpans, SchemaAdapter, syncPlugin } from "@automerge/prosemirror";
import { LoroDoc } from "loro-crdt";
import { LoroSyncPlugin, LoroUndoPlugin, undo as loroUndo } from "loro-prosemirror";
import { setTimeout as sleep } from "node:timers/promises";
import { history, undo as historyUndo } from "prosemirror-history";
import { Schema } from "prosemirror-model";
import { EditorState } from "prosemirror-state";
import { tableEditing, tableNodes } from "prosemirror-tables";
import { EditorView } from "prosemirror-view";
import { undo as yUndo, ySyncPlugin, yUndoPlugin } from "y-prosemirror";
import * as Y from "yjs";
import { eventually, newDir, Server } from "../../web/test/harness.ts";
import { parse } from "./cases.mjs";
import { connect } from "./stet/node.js";
import { load, stetPlugin, undo as stetUndo } from "./stet/prosemirror/index.js";

// All four get the same schema: the one that Automerge's binding ships, with tables.
const tables = tableNodes({ tableGroup: "block", cellContent: "block+", cellAttributes: {} });
const { nodes, marks } = basicSchemaAdapter.schema.spec;
const mapped = Object.entries(tables).map(([name, spec]) => [name, { ...spec, automerge: { block: name } }]);
const adapter = new SchemaAdapter({
  nodes: { ...nodes.toObject(), ...Object.fromEntries(mapped) },
  marks: marks.toObject(),
});

/** The others have no use for the attributes and placeholders that it adds. */
const withoutAutomerge = ({ attrs: { isAmgBlock, unknownAttrs, unknownBlock, ...attrs } = {}, ...spec }) => ({
  ...spec,
  attrs,
});
const known = Object.entries(adapter.schema.spec.nodes.toObject()).filter(([name]) => !name.startsWith("unknown"));
const schema = new Schema({
  nodes: Object.fromEntries(known.map(([name, spec]) => [name, withoutAutomerge(spec)])),
  marks: { strong: marks.get("strong") },
});

function viewOf({ plugins, undo }, config = { schema }) {
  const state = EditorState.create({ ...config, plugins: [...plugins, tableEditing()] });
  return new EditorView(document.body.appendChild(document.createElement("div")), { state, undo });
}

const fill = (view, source) =>
  view.dispatch(view.state.tr.replaceWith(0, view.state.doc.content.size, parse(view.state.schema, source).content));

/** For a library whose documents can be exported and imported as bytes. */
async function startInMemory(source, { create, binding, send }) {
  const [first, ...docs] = [create(), create(), create()];
  const author = viewOf(binding(first));
  await sleep(5);
  fill(author, source);
  for (const doc of docs) send(first, doc);
  author.destroy();
  const views = docs.map((doc) => viewOf(binding(doc)));
  await sleep(5);
  const meet = async () => {
    for (let round = 0; round < 3; round++) {
      send(docs[0], docs[1]);
      send(docs[1], docs[0]);
      await sleep(5);
    }
  };
  return { views, meet };
}

const yjs = (source) =>
  startInMemory(source, {
    create: () => new Y.Doc(),
    binding: (doc) => ({ plugins: [ySyncPlugin(doc.getXmlFragment("text")), yUndoPlugin()], undo: yUndo }),
    send: (from, to) => Y.applyUpdate(to, Y.encodeStateAsUpdate(from)),
  });

const loro = (source) =>
  startInMemory(source, {
    create: () => new LoroDoc(),
    binding: (doc) => ({ plugins: [LoroSyncPlugin({ doc }), LoroUndoPlugin({ doc })], undo: loroUndo }),
    send: (from, to) => to.import(from.export({ mode: "update" })),
  });

/** The four methods of a DocHandle that the binding uses, without a repository to sync it behind our backs. */
function handleFor(doc) {
  const listeners = new Set();
  const patchCallback = (patches, patchInfo) => pending.push({ doc: patchInfo.after, patches, patchInfo });
  const pending = [];
  const update = (next) => {
    doc = next;
    for (const change of pending.splice(0)) listeners.forEach((listener) => listener(change));
  };
  return {
    doc: () => doc,
    change: (edit) => update(Automerge.change(doc, { patchCallback }, edit)),
    on: (_, listener) => listeners.add(listener),
    off: (_, listener) => listeners.delete(listener),
    receive: (from) => update(Automerge.applyChanges(doc, Automerge.getAllChanges(from.doc()), { patchCallback })[0]),
  };
}

async function automerge(source) {
  const spans = pmNodeToSpans(adapter, parse(adapter.schema, source));
  const first = Automerge.change(Automerge.from({ text: "" }), (doc) =>
    Automerge.updateSpans(doc, ["text"], spans, adapter.updateSpansConfig()),
  );
  const handles = [0, 1].map(() => handleFor(Automerge.load(Automerge.save(first))));
  const views = handles.map((handle) =>
    viewOf(
      { plugins: [syncPlugin({ adapter, handle, path: ["text"] }), history()], undo: historyUndo },
      { doc: pmDocFromSpans(adapter, Automerge.spans(handle.doc(), ["text"])) },
    ),
  );
  const meet = async () => {
    handles[0].receive(handles[1]);
    handles[1].receive(handles[0]);
  };
  return { views, meet };
}

const server = await new Server().start();
let manuscripts = 0;

/** Real laptops and a real server. The edits are all made in one turn of the event loop, so neither hears of the other's. */
async function stet(source) {
  const name = `case ${manuscripts++}`;
  const docs = await Promise.all(laptops.map((laptop) => laptop.open(name)));
  const [author, ...views] = docs.map((doc) => viewOf({ plugins: [stetPlugin(doc)], undo: stetUndo }));
  [author, ...views].forEach(load);
  const meet = async () => {
    await Promise.all(docs.map((doc) => doc.saved()));
    await eventually(() => {
      if (new Set(docs.map((doc) => JSON.stringify(doc.delta()))).size > 1) throw new Error("the laptops differ");
    });
  };
  fill(author, source);
  await meet();
  return { views, meet };
}

const laptops = [0, 1, 2].map(() => connect({ url: server.url, token: server.admin, database: newDir() }));

export const systems = { Stet: stet, "y-prosemirror": yjs, "loro-prosemirror": loro, Automerge: automerge };
