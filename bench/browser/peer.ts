// Yjs, Loro or no sync at all, under Stet's own schema, styles and folding. It has no toolbar or panels.

import "@fontsource-variable/literata/wght.css";
import "@fontsource-variable/literata/wght-italic.css";
import "../../web/editor/styles/style.css";
import { Editor, Extension, getSchema } from "@tiptap/core";
import type { Node } from "prosemirror-model";
import type { Plugin } from "prosemirror-state";
import { content, rules } from "../../web/editor/content/content.js";
import { Comment, LongText, Recovered } from "../../web/src/tiptap.js";

declare const PEER: "yjs" | "loro" | "bare";

const params = new URLSearchParams(location.hash.slice(1));
const book = params.get("doc")!;
const extensions = [...content(), Comment, Recovered];
const fetchTree = async (): Promise<object> => (await fetch(`/books/tree-${book}`)).json();

/** The book in the peer's own encoding. The first page to want that makes it, and the others fetch it. */
async function encoded(encode: (doc: Node) => Uint8Array): Promise<Uint8Array> {
  const stored = await fetch(`/books/${book}`);
  if (stored.ok) return new Uint8Array(await stored.arrayBuffer());
  const body = encode(getSchema(extensions).nodeFromJSON(await fetchTree()));
  await fetch(`/books/${book}`, { method: "PUT", body });
  return body;
}

/** The relay passes each update on, and stores nothing. */
function relay(receive: (update: Uint8Array) => void): (update: Uint8Array) => void {
  const socket = new WebSocket(`ws://${location.host}/${book}`);
  socket.binaryType = "arraybuffer";
  socket.onmessage = ({ data }) => receive(new Uint8Array(data));
  const opened = new Promise((resolve) => (socket.onopen = resolve));
  return (update) =>
    socket.readyState === WebSocket.OPEN ? socket.send(update) : void opened.then(() => socket.send(update));
}

async function yjs(): Promise<Plugin[]> {
  const [Y, binding, { IndexeddbPersistence }] = await Promise.all([
    import("yjs"),
    import("y-prosemirror"),
    import("y-indexeddb"),
  ]);
  const doc = new Y.Doc();
  const disk = await new IndexeddbPersistence(book, doc).whenSynced;
  const text = doc.getXmlFragment("text");
  if (text.length === 0)
    Y.applyUpdate(doc, await encoded((tree) => Y.encodeStateAsUpdate(binding.prosemirrorToYDoc(tree, "text"))));
  const send = relay((update) => Y.applyUpdate(doc, update, "relay"));
  doc.on("update", (update: Uint8Array, origin: unknown) => origin === "relay" || origin === disk || send(update));
  return [binding.ySyncPlugin(text), binding.yUndoPlugin()];
}

async function loro(): Promise<Plugin[]> {
  const [L, binding, { openDB }] = await Promise.all([import("loro-crdt"), import("loro-prosemirror"), import("idb")]);
  const [db] = await Promise.all([
    openDB(book, 1, { upgrade: (db) => db.createObjectStore("log", { autoIncrement: true }) }),
    L.default({ module_or_path: "/loro.wasm" }),
  ]);
  const log: Uint8Array[] = await db.getAll("log");
  if (log.length === 0) {
    log[0] = await encoded((tree) => {
      const [first, { schema }] = [new L.LoroDoc(), tree.type];
      const styles = Object.values(schema.marks).map(({ name, spec }) => [
        name,
        { expand: spec.inclusive === false ? "none" : "after" },
      ]);
      first.configTextStyle(Object.fromEntries(styles));
      binding.updateLoroToPmState(first, new Map(), { doc: tree, schema });
      return first.export({ mode: "snapshot" });
    });
    await db.add("log", log[0]);
  }
  const doc = new L.LoroDoc();
  doc.import(log[0]);
  if (log.length > 1) doc.importBatch(log.slice(1));
  const send = relay((update) => void (doc.import(update), db.add("log", update)));
  doc.subscribeLocalUpdates((update: Uint8Array) => void (send(update), db.add("log", update)));
  return [binding.LoroSyncPlugin({ doc }), binding.LoroUndoPlugin({ doc })];
}

const plugins = PEER === "yjs" ? await yjs() : PEER === "loro" ? await loro() : [];
const initial = PEER === "bare" ? await fetchTree() : undefined;
document.body.innerHTML = `<div class="desk"><nav class="sidebar"></nav><main class="workspace"><header class="bar"></header>
  <div class="toolbar"></div><div class="scroller"><div class="sheet"><div class="page"></div><div class="margin"></div></div></div></main></div>`;
const editor = new Editor({
  extensions: [...extensions, Extension.create({ name: "sync", addProseMirrorPlugins: () => plugins }), LongText],
  content: initial,
  ...rules,
  injectCSS: false,
  enableCoreExtensions: { delete: false },
});
document.querySelector(".page")!.append(editor.view.dom);
editor.view.focus();
