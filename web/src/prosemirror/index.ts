/**
 * Binds a ProseMirror editor to a manuscript.
 *
 *     const doc = await stet.open("novel");
 *     new EditorView(element, { state: EditorState.create({ schema, plugins: [stetPlugin(doc), ...others] }) });
 *
 * @module
 */

import type { MarkSpec } from "prosemirror-model";
import {
  Plugin,
  PluginKey,
  Selection,
  TextSelection,
  type Command,
  type EditorState,
  type Transaction,
} from "prosemirror-state";
import { AddMarkStep, RemoveMarkStep, type Step } from "prosemirror-transform";
import { DecorationSet, type EditorView } from "prosemirror-view";
import { opLength, transformPosition, type Delta } from "../delta.js";
import type { Change, Manuscript } from "../manuscript.js";
import { clearLapsed, keepSwept } from "../suggestions/sweep.js";
import { tracked, untracked } from "../suggestions/track.js";
import { Codec } from "./codec.js";
import { drawCursors } from "./cursors.js";
import { Layout } from "./layout.js";
import { readSelection } from "./long-text.js";
import { lostInPaste } from "./paste.js";
import { TreeReader } from "./read.js";
import { reconcile } from "./remote.js";
import { cursorAfter, suggestingAs } from "./suggesting.js";
import { patchFor, type Edit } from "./write.js";

export { colorOf } from "./cursors.js";
export { isSafeLink } from "./links.js";
export { longTextPlugin } from "./long-text.js";
export { suggestAs, suggestingAs, suggestingPlugin, withSuggestions } from "./suggesting.js";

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
  /** The last change that came from the manuscript, and whether the view has it yet. */
  arriving?: { isShown: boolean };
}

const key = new PluginKey<State>("stet");

/** Reports whether a transaction shows a change of the manuscript's, rather than one made in this editor. */
export const isRemote = (tr: Transaction): boolean => tr.getMeta(key) !== undefined;

/** Takes back this editor's last edit, and nobody else's. */
export const undo: Command = (state, dispatch) => undoOrRedo(state, "undo", !!dispatch);

/** Makes again the edit that was last taken back. */
export const redo: Command = (state, dispatch) => undoOrRedo(state, "redo", !!dispatch);

function undoOrRedo(state: EditorState, way: "undo" | "redo", perform: boolean): boolean {
  const manuscript = key.getState(state)?.manuscript;
  if (!manuscript || manuscript.readOnly) return false;
  if (perform) manuscript[way]();
  return perform || manuscript.status[way === "undo" ? "canUndo" : "canRedo"];
}

function allows(manuscript: Manuscript, tr: Transaction): boolean {
  const anchors = (step: Step) =>
    (step instanceof AddMarkStep || step instanceof RemoveMarkStep) && step.mark.type.name === "comment";
  return manuscript.editable || (!manuscript.readOnly && tr.steps.every(anchors));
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
        arriving: isRemote(tr) ? { isShown: false } : state.arriving,
      }),
    },
    // Another plugin may not answer a co-editor's change with one of its own: every replica would make that edit.
    filterTransaction: (tr, state) =>
      !tr.docChanged || isRemote(tr) || (allows(manuscript, tr) && key.getState(state)!.arriving?.isShown !== false),
    props: {
      editable: () => manuscript.editable,
      decorations: (state) => key.getState(state)!.cursors,
      transformPastedHTML(html, view) {
        const lost = lostInPaste(view.state.schema, html);
        if (lost.length > 0) manuscript.report(`what you pasted has lost: ${lost.join(", ")}`);
        return html;
      },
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

/** Milliseconds without typing after which a new step to undo begins. */
const undoPause = 750;

const bindings = new WeakMap<EditorView, Binding>();

/** Fills a new view now. Otherwise that happens in a microtask, and replaces whatever was put in the view before then. */
export const load = (view: EditorView): void => bindings.get(view)?.load();

/** Turns an offset in the manuscript, such as `Manuscript.away` gives, into a position in a view's document. */
export const positionAt = (view: EditorView, offset: number): number =>
  bindings.get(view)?.layout?.toPosition(offset) ?? 0;

/** Turns a position in a view's document into an offset in the manuscript. */
export const offsetAt = (view: EditorView, position: number): number =>
  bindings.get(view)?.layout?.toOffset(position) ?? 0;

class Binding {
  readonly #view: EditorView;
  readonly #manuscript: Manuscript;
  readonly #codec: Codec;
  readonly #reader: TreeReader;
  readonly #stops: (() => void)[];
  /** The editor's document when it last showed the manuscript; unset until it has been loaded. */
  #layout?: Layout;
  /** The newest transaction that `update` has dealt with. */
  #trail?: Trail;
  /** Set while an edit made here is given to the manuscript, so that it is not shown as a change too. */
  #sending = false;
  #destroyed = false;
  #lastEdit = { time: 0, end: -1 };

  constructor(view: EditorView, manuscript: Manuscript) {
    this.#view = view;
    this.#manuscript = manuscript;
    this.#codec = new Codec(view.state.schema);
    this.#reader = new TreeReader(this.#codec);
    let editable = manuscript.editable;
    this.#stops = [
      keepSwept(manuscript),
      manuscript.on("incoming", () => readSelection(view)),
      manuscript.on("change", (change) => {
        if (!this.#sending) this.#show(change);
      }),
      manuscript.on("peers", () => {
        if (!this.#layout) return;
        view.dispatch(view.state.tr.setMeta(key, { cursors: drawCursors(this.#layout, manuscript.peers) }));
      }),
      manuscript.on("status", () => {
        if (editable === manuscript.editable) return;
        editable = manuscript.editable;
        view.setProps({}); // which makes the view ask again whether it is editable
      }),
    ];
    bindings.set(view, this);
    queueMicrotask(() => this.load()); // a view cannot dispatch while it is being made
  }

  get layout() {
    return this.#layout;
  }

  load() {
    if (!this.#layout) this.#show();
  }

  destroy() {
    this.#destroyed = true;
    for (const stop of this.#stops) stop();
  }

  update(view: EditorView, previous: EditorState) {
    const { state } = view;
    const transactions = this.#newTransactions(key.getState(state)!);
    const layout = this.#layout;
    if (!layout) return;
    const isEdited = state.doc !== layout.doc;
    if (isEdited) {
      // If the transactions do not lead here from that document, the application has swapped the state.
      const first = transactions.findLastIndex((tr) => tr.before === layout.doc);
      const maps = first < 0 ? undefined : transactions.slice(first).flatMap((tr) => tr.mapping.maps);
      this.#store({ lines: this.#manuscript.lines, before: layout, after: state.doc, maps }, previous.selection);
    }
    if (isEdited || (!state.selection.eq(previous.selection) && !transactions.some(isRemote))) {
      const { anchor, head } = view.state.selection;
      this.#manuscript.select(this.#layout!.toOffset(anchor), this.#layout!.toOffset(head));
    }
  }

  #newTransactions({ trail, arriving }: State): Transaction[] {
    const transactions: Transaction[] = [];
    for (let t = trail; t && t !== this.#trail; t = t.previous) transactions.unshift(t.tr);
    this.#trail = trail;
    if (trail) trail.previous = undefined;
    if (arriving) arriving.isShown = true;
    return transactions;
  }

  /** Writes an edit to the manuscript. */
  #store(edit: Edit, selected: Selection) {
    const manuscript = this.#manuscript;
    let cursor: number | undefined;
    if (!manuscript.readOnly) {
      const { patch: plain, refused } = patchFor(this.#codec, this.#reader, edit);
      const author = suggestingAs(this.#view.state);
      const patch = author === undefined ? untracked(edit.lines, plain) : tracked(edit.lines, plain, author);
      if (author !== undefined) cursor = cursorAfter(plain, patch, edit.before.toOffset(selected.from), selected.empty);
      if (patch.length > 0) this.#send(patch, author !== undefined ? plain : patch);
      for (const loss of this.#codec.losses) manuscript.report(`${loss} could not be kept`);
      this.#codec.losses.clear();
      if (refused) manuscript.report("this editor cannot show all that is there, so it has left that as it was");
    }
    // Nearly always this finds nothing to change. The next edit needs a document that is a reading, so it cannot wait.
    this.#show(undefined, cursor);
  }

  /** `plain` is the edit as the writer made it, which is not the patch if it is a suggestion. */
  #send(patch: Delta, plain: Delta) {
    // Typing or erasing in one place, without a pause, is one step to undo.
    const [start, end] = extent(patch);
    const typing = plain.every((op) => !(op.retain && op.attributes) && !op.insert?.includes("\n"));
    const lastEnd = transformPosition(patch, this.#lastEdit.end, true);
    const adjoins = start <= lastEnd && lastEnd <= end;
    const group = typing && adjoins && (this.#view.composing || Date.now() - this.#lastEdit.time < undoPause);
    this.#lastEdit = { time: typing ? Date.now() : 0, end };
    this.#sending = true;
    try {
      if (this.#layout!.reading.hidden.hasLapsed && this.#manuscript.editable) clearLapsed(this.#manuscript);
      void this.#manuscript.edit(patch, { group, types: this.#codec.behaviours });
    } finally {
      this.#sending = false;
    }
  }

  /** Makes the editor show the manuscript. `cursor` is an offset for the cursor. */
  #show(change?: Change, cursor?: number) {
    if (this.#destroyed) return;
    const view = this.#view;
    const { tr, storedMarks } = view.state;
    const before = this.#layout;
    const reading = this.#reader.read(this.#manuscript.lines.all);
    reconcile(
      tr,
      reading.top.map((shown) => shown.node),
    );
    const layout = (this.#layout = new Layout(tr.doc, reading));
    if (reading.overflows && !before?.reading.overflows) {
      this.#manuscript.report(
        "this editor has no room for the end of the manuscript, which it keeps but does not show",
      );
    }
    if (change) this.#lastEdit.end = transformPosition(change.patch, this.#lastEdit.end, true);
    if (before && !tr.docChanged) return;

    if (!before && tr.docChanged) tr.setSelection(Selection.atStart(tr.doc));
    if (before && change) moveSelection(tr, view.state.selection, change, before, layout);
    if (cursor !== undefined) tr.setSelection(Selection.near(tr.doc.resolve(layout.toPosition(cursor)), -1));
    else if (before && !change) keepSelection(tr, view.state.selection);
    if (storedMarks) tr.setStoredMarks(storedMarks);
    tr.setMeta(key, { cursors: drawCursors(layout, this.#manuscript.peers) });
    view.dispatch(tr.setMeta("addToHistory", false).setMeta("preventAutolink", true));
  }
}

/** If only marks and attributes have changed, every position holds, however much the steps have replaced. */
function keepSelection(tr: Transaction, selection: Selection) {
  const { anchor, head } = selection;
  if (!(selection instanceof TextSelection) || tr.doc.content.size !== tr.before.content.size) return;
  tr.setSelection(TextSelection.between(tr.doc.resolve(anchor), tr.doc.resolve(head)));
}

/** Carries the selection over a change. The patch tells more exactly where it belongs than the transaction's steps do. */
function moveSelection(
  tr: Transaction,
  selection: Selection,
  { patch, source }: Change,
  before: Layout,
  after: Layout,
) {
  const resolve = (offset: number) => tr.doc.resolve(after.toPosition(offset));
  if (source === "undo") {
    tr.setSelection(Selection.near(resolve(extent(patch)[1]), -1)).scrollIntoView();
    return;
  }
  const ends = [selection.anchor, selection.head];
  // A block that only a repair has added has no place in the manuscript.
  if (!(selection instanceof TextSelection) || !ends.every((pos) => before.leafAt(pos)?.shown.block)) return;
  const [anchor, head] = ends.map((pos) => {
    const stays = selection.empty || pos > selection.from;
    return resolve(transformPosition(patch, before.toOffset(pos), stays));
  });
  tr.setSelection(TextSelection.between(anchor, head));
}

/** Where a patch's changes start and end, in the text after it. */
function extent(patch: Delta): [start: number, end: number] {
  const start = patch[0]?.retain && !patch[0].attributes ? patch[0].retain : 0;
  return [start, patch.reduce((n, op) => n + (op.delete ? 0 : opLength(op)), 0)];
}
