/**
 * Binds a ProseMirror editor to a manuscript.
 *
 *     const doc = await stet.open("novel");
 *     new EditorView(element, { state: EditorState.create({ schema, plugins: [stetPlugin(doc), ...others] }) });
 *
 * @module
 */

import type { MarkSpec, Node } from "prosemirror-model";
import {
  AllSelection,
  Plugin,
  PluginKey,
  Selection,
  TextSelection,
  type Command,
  type EditorState,
  type Transaction,
} from "prosemirror-state";
import { Decoration, DecorationSet, type EditorView } from "prosemirror-view";
import { compose, opLength, transformPosition, type Delta } from "../delta.js";
import type { Change, Manuscript } from "../manuscript.js";
import type { Peer } from "../messages.js";
import { Format } from "./format.js";
import { fit, missingEnd, patchFor } from "./local.js";
import { readSelection } from "./long-text.js";
import { reconcile } from "./remote.js";

export { isSafeLink } from "./format.js";
export { longTextPlugin } from "./long-text.js";

/** Add this to a schema as `comment` to show comments. They may overlap, and do not grow at their edges. */
export const commentMark: MarkSpec = {
  attrs: { id: {} },
  excludes: "",
  inclusive: false,
  parseDOM: [{ tag: "span[data-comment]", getAttrs: (dom) => ({ id: dom.getAttribute("data-comment") }) }],
  toDOM: (mark) => ["span", { "data-comment": mark.attrs.id }, 0],
};

/** The transactions that changed the document, newest first. */
interface Trail {
  tr: Transaction;
  previous?: Trail;
}

interface State {
  manuscript: Manuscript;
  trail?: Trail;
  cursors: DecorationSet;
}

const key = new PluginKey<State>("stet");

/** Reports whether a transaction shows a change of the manuscript's, rather than one made in this editor. */
export const isRemote = (tr: Transaction): boolean => tr.getMeta(key) !== undefined;

/** Takes back this editor's last edit, and nobody else's. */
export const undo: Command = (state, dispatch) => travel(state, "undo", !!dispatch);

/** Makes again the edit that was last taken back. */
export const redo: Command = (state, dispatch) => travel(state, "redo", !!dispatch);

function travel(state: EditorState, way: "undo" | "redo", really: boolean): boolean {
  const manuscript = key.getState(state)?.manuscript;
  if (!manuscript || manuscript.readOnly) return false;
  if (really) manuscript[way]();
  return really || manuscript.status[way === "undo" ? "canUndo" : "canRedo"];
}

/** The plugin replaces the editor's content with the manuscript's. It has its own undo: use no history plugin with it. */
export function stetPlugin(manuscript: Manuscript): Plugin {
  return new Plugin<State>({
    key,
    state: {
      init: () => ({ manuscript, cursors: DecorationSet.empty }),
      apply: (tr, state) => ({
        manuscript,
        trail: tr.docChanged ? { tr, previous: state.trail } : state.trail,
        cursors: tr.getMeta(key)?.cursors ?? state.cursors.map(tr.mapping, tr.doc),
      }),
    },
    filterTransaction: (tr) => !tr.docChanged || isRemote(tr) || !manuscript.readOnly,
    props: {
      editable: () => !manuscript.readOnly,
      decorations: (state) => key.getState(state)!.cursors,
      handleKeyDown(view, event) {
        const letter = event.key.toLowerCase();
        if (!(event.ctrlKey || event.metaKey) || event.altKey || (letter !== "z" && letter !== "y")) return false;
        return (letter === "y" || event.shiftKey ? redo : undo)(view.state, view.dispatch);
      },
      handleDOMEvents: {
        beforeinput(view, event) {
          const command = { historyUndo: undo, historyRedo: redo }[event.inputType];
          if (command) event.preventDefault();
          return command?.(view.state, view.dispatch) ?? false;
        },
      },
    },
    view: (view) => new Binding(view, manuscript),
  });
}

const bindings = new WeakMap<EditorView, Binding>();

/** Fills a new view now. Otherwise that happens in a microtask, and replaces whatever was put in the view before then. */
export const load = (view: EditorView): void => bindings.get(view)?.load();

class Binding {
  readonly #view: EditorView;
  readonly #manuscript: Manuscript;
  readonly #format: Format;
  readonly #stops: (() => void)[];
  /** The editor's document when it last had the manuscript's text; unset until it has been loaded. */
  #doc?: Node;
  #trail?: Trail;
  #sending = false;
  #destroyed = false;
  #lastEdit = { time: 0, end: -1 };

  constructor(view: EditorView, manuscript: Manuscript) {
    [this.#view, this.#manuscript, this.#format] = [view, manuscript, new Format(view.state.schema)];
    let readOnly = manuscript.readOnly;
    this.#stops = [
      manuscript.on("incoming", () => readSelection(view)),
      manuscript.on("change", (change) => this.#sending || this.#show(change)),
      manuscript.on(
        "peers",
        () => this.#doc && view.dispatch(view.state.tr.setMeta(key, { cursors: this.#cursors(view.state.doc) })),
      ),
      manuscript.on("status", () => {
        if (readOnly !== (readOnly = manuscript.readOnly)) view.setProps({});
      }),
    ];
    bindings.set(view, this);
    queueMicrotask(() => this.load()); // a view cannot dispatch while it is being made
  }

  load() {
    if (!this.#doc) this.#show();
  }

  destroy() {
    this.#destroyed = true;
    for (const stop of this.#stops) stop();
  }

  update(view: EditorView, previous: EditorState) {
    const { state } = view;
    const transactions: Transaction[] = [];
    const newest = key.getState(state)!.trail;
    for (let t = newest; t && t !== this.#trail; t = t.previous) transactions.unshift(t.tr);
    if ((this.#trail = newest)) newest.previous = undefined;

    let patch: Delta = [];
    for (const tr of transactions) {
      if (isRemote(tr)) [this.#doc, patch] = [tr.doc, []];
      else if (this.#doc === tr.before) {
        tr.steps.forEach(
          (step, i) =>
            (patch = compose(patch, patchFor(this.#format, tr.docs[i], tr.docs[i + 1] ?? tr.doc, step.getMap()))),
        );
        this.#doc = tr.doc;
      }
    }
    if (!this.#doc) return;
    if (this.#doc !== state.doc) patch = compose(patch, patchFor(this.#format, this.#doc, state.doc)); // the state was swapped
    this.#doc = state.doc;
    if (patch.length > 0) this.#send(patch);
    // The edit may have made something that a manuscript cannot hold, such as two paragraphs in one list item.
    if (patch.length > 0 || transactions.some((tr) => !isRemote(tr) && !tr.getMeta("appendedTransaction")))
      queueMicrotask(() => this.#show());
    if (patch.length > 0 || (!state.selection.eq(previous.selection) && !transactions.some(isRemote))) {
      this.#manuscript.select(...this.#selection());
    }
  }

  #selection(): [anchor: number, head: number] {
    const { doc, selection } = this.#view.state;
    return [this.#format.toOffset(doc.content, selection.anchor), this.#format.toOffset(doc.content, selection.head)];
  }

  #send(patch: Delta) {
    const manuscript = this.#manuscript;
    if (manuscript.readOnly) return;
    // Typing or erasing in one place, without a pause, is one step to undo.
    const [start, end] = extent(patch);
    const typing = patch.every((op) => !(op.retain && op.attributes) && !op.insert?.includes("\n"));
    const last = this.#lastEdit;
    const adjoins =
      transformPosition(patch, last.end, true) >= start && transformPosition(patch, last.end, true) <= end;
    const group = typing && adjoins && (this.#view.composing || Date.now() - last.time < 750);
    this.#lastEdit = { time: typing ? Date.now() : 0, end };
    this.#sending = true;
    try {
      void manuscript.edit(compose(missingEnd(manuscript.lines), fit(this.#format, manuscript.lines, patch)), {
        group,
      });
    } finally {
      this.#sending = false;
    }
  }

  /** Makes the editor show the manuscript. */
  #show(change?: Change) {
    if (this.#destroyed) return;
    const view = this.#view;
    const { selection, storedMarks } = view.state;
    let ends = this.#selection();
    const tr = view.state.tr;
    reconcile(tr, this.#format.render(this.#manuscript.lines.all));
    if (!tr.docChanged && this.#doc) return;

    if (change?.source === "undo") ends.fill(extent(change.patch)[1]);
    else if (change) {
      const first = Math.min(...ends);
      ends = ends.map((at) => transformPosition(change.patch, at, selection.empty || at > first)) as typeof ends;
      this.#lastEdit.end = transformPosition(change.patch, this.#lastEdit.end, true);
    }
    const [anchor, head] = ends.map((at) => tr.doc.resolve(this.#format.toPosition(tr.doc.content, at)));
    if (!this.#doc) tr.setSelection(Selection.atStart(tr.doc));
    else if (change?.source === "undo") tr.setSelection(Selection.near(head, -1)).scrollIntoView();
    else if (selection instanceof TextSelection) tr.setSelection(TextSelection.between(anchor, head));
    else if (selection instanceof AllSelection) tr.setSelection(new AllSelection(tr.doc));
    if (storedMarks) tr.setStoredMarks(storedMarks);
    if (!tr.docChanged) this.#doc = tr.doc;
    view.dispatch(
      tr
        .setMeta(key, { cursors: this.#cursors(tr.doc) })
        .setMeta("addToHistory", false)
        .setMeta("preventAutolink", true),
    );
  }

  #cursors(doc: Node): DecorationSet {
    const decorations = this.#manuscript.peers.flatMap((peer) => {
      if (!peer.selection) return [];
      const [anchor, head] = peer.selection.map(
        (at) => Selection.near(doc.resolve(this.#format.toPosition(doc.content, at)), -1).head,
      );
      const caret = Decoration.widget(head, () => drawCaret(peer), {
        key: `${peer.id} ${peer.name}`,
        side: 1,
        ignoreSelection: true,
      });
      const style = `background: color-mix(in srgb, ${colorOf(peer)} 18%, transparent)`;
      return anchor === head
        ? [caret]
        : [caret, Decoration.inline(Math.min(anchor, head), Math.max(anchor, head), { style })];
    });
    return DecorationSet.create(doc, decorations);
  }
}

/** Where a patch's changes start and end, in the text after it. */
function extent(patch: Delta): [start: number, end: number] {
  const start = patch[0]?.retain && !patch[0].attributes ? patch[0].retain : 0;
  return [start, patch.reduce((n, op) => n + (op.delete ? 0 : opLength(op)), 0)];
}

/** The colour of a co-editor's cursor. It follows from the name, so it is the same for everybody. */
export function colorOf(peer: { name: string }): string {
  const hue = [...peer.name].reduce((h, c) => (h * 131 + c.codePointAt(0)!) % 360, 7);
  return `oklch(0.55 0.13 ${hue})`;
}

function drawCaret(peer: Peer): HTMLElement {
  const [caret, label] = [document.createElement("span"), document.createElement("span")];
  caret.className = "stet-caret";
  caret.style.cssText = `position:relative;margin:0 -1px;border-left:2px solid ${colorOf(peer)};pointer-events:none`;
  label.style.cssText = `position:absolute;left:-2px;bottom:100%;padding:0 4px;border-radius:3px 3px 3px 0;color:#fff;
    background:${colorOf(peer)};font:500 11px/15px system-ui,sans-serif;white-space:nowrap;user-select:none`;
  label.textContent = peer.name.slice(0, 40);
  caret.append("\u2060", label);
  return caret;
}
