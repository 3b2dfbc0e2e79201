// Suggesting mode, and how suggestions are drawn.
//
// No command has to know of the mode. The editor makes each edit as usual, and the binding stores it as a suggestion
// (suggestions/track.ts) and then shows the manuscript, in which the deleted text is back.

import { Mark, Schema, type DOMOutputSpec, type MarkSpec, type NodeSpec, type ResolvedPos } from "prosemirror-model";
import { Plugin, PluginKey, TextSelection, type Command, type EditorState, type Transaction } from "prosemirror-state";
import { ReplaceStep } from "prosemirror-transform";
import type { EditorView } from "prosemirror-view";
import { opLength, type Delta } from "../delta.js";
import { kinds, originNow, type Kind, type Origin } from "../suggestions/marks.js";
import { admitAnnotations } from "./annotations.js";
import { colorOf } from "./cursors.js";
import { readSelection } from "./long-text.js";
import { isDrop, isPaste } from "./paste.js";

const key = new PluginKey<string | undefined>("stet-suggesting");

/** The author under whose name an editor's edits are suggested, if they are. */
export const suggestingAs = (state: EditorState): string | undefined => key.getState(state);

/**
 * Starts suggesting under a name, or stops. The editor needs `suggestingPlugin`.
 *
 * Suggesting lets others accept or reject each edit; that gain was not measured. It is off because edits then wait for
 * a verdict. Turn it on for a copy edit. A key took 15.9 ms to paint at the median, against 13.6 to 15.8 without. See
 * journal/tracked-changes.md.
 */
export const suggestAs =
  (author?: string): Command =>
  (state, dispatch) => {
    dispatch?.(state.tr.setMeta(key, { author }));
    return key.get(state) !== undefined;
  };

export function suggestingPlugin(): Plugin {
  return new Plugin<string | undefined>({
    key,
    state: { init: () => undefined, apply: (tr, author) => (tr.getMeta(key) ?? { author }).author },
    appendTransaction: markTyping,
    props: { handleTextInput: prepareTyping, handleDOMEvents: { keydown: skipStruck } },
  });
}

/** Struck text is as good as gone, so Backspace and Delete first take the cursor past it, as far as its block goes. */
function skipStruck(view: EditorView, { key }: KeyboardEvent) {
  if ((key !== "Backspace" && key !== "Delete") || view.composing || suggestingAs(view.state) === undefined) return;
  readSelection(view);
  const { doc, selection, tr } = view.state;
  if (!(selection instanceof TextSelection) || !selection.empty) return;
  let pos = selection.head;
  for (;;) {
    const next = key === "Delete" ? doc.resolve(pos).nodeAfter : doc.resolve(pos).nodeBefore;
    if (!next?.marks.some(({ type }) => type.name === "deletion")) break;
    pos += key === "Delete" ? next.nodeSize : -next.nodeSize;
  }
  if (pos !== selection.head) view.dispatch(tr.setSelection(TextSelection.create(doc, pos)));
}

/**
 * Sets the marks for what is about to be typed. Tiptap drops an input rule if the typed text does not turn out exactly as
 * it has foreseen, which it would not if the marks came afterwards.
 */
function prepareTyping(view: EditorView, from: number, to: number) {
  if (view.composing || from !== to) return;
  const { doc, storedMarks, tr } = view.state;
  const inherited = storedMarks ?? doc.resolve(from).marks();
  const marks = marksForTyping(doc.resolve(from), inherited, suggestingAs(view.state));
  if (!Mark.sameSet(marks, inherited)) view.dispatch(tr.setStoredMarks(marks));
}

/** The marks that the binding gives to text that is typed at some place. */
function marksForTyping($at: ResolvedPos, inherited: readonly Mark[], author?: string): readonly Mark[] {
  const marks = inherited.filter(({ type }) => !kinds.includes(type.name as Kind));
  const { insertion } = $at.doc.type.schema.marks;
  if (author === undefined || !insertion || !$at.parent.type.allowsMarkType(insertion)) return marks;
  const origin = originNow(author);
  const near = [...inherited, ...($at.nodeBefore?.marks ?? [])];
  const own = near.find(({ type, attrs }) => type === insertion && attrs.author === origin.author);
  return (own ?? insertion.create(origin)).addToSet(marks);
}

/**
 * Gives typed text its marks at once. The binding would too, but the view would be updated twice for each key, and a
 * letter that is typed over the same one inside a suggestion would look like no edit at all.
 */
function markTyping([tr, ...others]: readonly Transaction[], _: EditorState, state: EditorState) {
  const [step, ...more] = tr.steps;
  if (others.length + more.length > 0 || tr.getMeta("addToHistory") === false) return null;
  if (isPaste(tr) || isDrop(tr)) return null; // it may bring suggestions of its own
  if (!(step instanceof ReplaceStep) || step.slice.content.childCount !== 1) return null;
  const typed = step.slice.content.firstChild!;
  if (!typed.isText) return null;
  const marks = marksForTyping(state.doc.resolve(step.from), typed.marks, suggestingAs(state));
  if (Mark.sameSet(marks, typed.marks)) return null;
  const [fix, from, to] = [state.tr, step.from, step.from + typed.nodeSize];
  for (const mark of typed.marks) if (!mark.isInSet(marks)) fix.removeMark(from, to, mark);
  for (const mark of marks) if (!mark.isInSet(typed.marks)) fix.addMark(from, to, mark);
  return fix;
}

/**
 * Where the cursor belongs after an edit whose deletions are only suggested: before what Backspace has struck out, and
 * otherwise after the change. It returns nothing if no deleted text has stayed, as the editor's own cursor is then right.
 */
export function cursorAfter(plain: Delta, stored: Delta, selected: number, wasEmpty: boolean): number | undefined {
  const total = (patch: Delta, size: (op: Delta[number]) => number) => patch.reduce((n, op) => n + size(op), 0);
  const reallyDeleted = total(stored, (op) => op.delete ?? 0);
  if (reallyDeleted === total(plain, (op) => op.delete ?? 0)) return undefined;
  const start = total(
    plain.slice(
      0,
      plain.findIndex((op) => !op.retain),
    ),
    opLength,
  );
  const isBackwards = wasEmpty && start < selected && !plain.some((op) => op.insert);
  if (isBackwards) return start;
  return total(plain.slice(0, plain.findLastIndex((op) => !op.retain) + 1), opLength) - reallyDeleted;
}

// Any writer can put any value in a mark.
function originIn(value: unknown): Origin {
  const { author, time } = value as Record<string, unknown>;
  return { author: typeof author === "string" ? author : "Unknown", time: typeof time === "string" ? time : undefined };
}

const markSpec = (tag: string): MarkSpec => ({
  attrs: { author: { default: null }, time: { default: null } },
  excludes: "",
  inclusive: false,
  // It must come before the rule by which a schema reads any <del> as a format.
  parseDOM: [
    {
      tag: `${tag}[data-author]`,
      priority: 100,
      getAttrs: (dom) => ({ author: dom.getAttribute("data-author"), time: dom.getAttribute("datetime") }),
    },
  ],
  toDOM({ attrs }) {
    const { author: name, time } = originIn(attrs);
    return [tag, { "data-author": name, datetime: time, title: name, style: `color: ${colorOf({ name })}` }, 0];
  },
});

export const suggestionMarks = { insertion: markSpec("ins"), deletion: markSpec("del") };

/** For a block or row that is suggested: `data-insertion="Ann"`, and her colour as `--insertion`. */
export function suggestionAttributes(kind: string, origin: unknown): Record<string, string> {
  if (!origin) return {};
  const { author: name, time } = originIn(origin);
  return {
    [`data-${kind}`]: name,
    ...(time && { [`data-${kind}-time`]: time }),
    style: `--${kind}: ${colorOf({ name })}`,
  };
}

/** Reads what `suggestionAttributes` has drawn. */
export function suggestionOn(dom: HTMLElement, kind: string): Origin | null {
  const [author, time] = [dom.getAttribute(`data-${kind}`), dom.getAttribute(`data-${kind}-time`)];
  return author === null ? null : { author, ...(time && { time }) };
}

/** Returns a schema that also shows suggestions, as `<ins>` and `<del>`, and as attributes of blocks and rows. */
export function withSuggestions(schema: Schema): Schema {
  let { nodes } = schema.spec;
  for (const type of Object.values(schema.nodes)) {
    const opensWithMarker = type.isTextblock || (type.isBlock && type.isLeaf);
    if (opensWithMarker || type.spec.tableRole === "row")
      nodes = nodes.update(type.name, showingSuggestions(type.spec));
  }
  return admitAnnotations(new Schema({ ...schema.spec, nodes, marks: schema.spec.marks.append(suggestionMarks) }));
}

function showingSuggestions(spec: NodeSpec): NodeSpec {
  const toDOM: NodeSpec["toDOM"] = (node) => {
    const drawn = spec.toDOM!(node);
    if (!Array.isArray(drawn)) return drawn;
    const [tag, ...rest] = drawn;
    const attributes = rest[0]?.constructor === Object ? { ...rest.shift() } : {};
    for (const kind of kinds) {
      const { style, ...added } = suggestionAttributes(kind, node.attrs[kind]);
      if (style) Object.assign(attributes, added, { style: `${style}; ${attributes.style ?? ""}` });
    }
    return [tag, attributes, ...rest] as DOMOutputSpec;
  };
  return {
    ...spec,
    attrs: { ...spec.attrs, insertion: { default: null }, deletion: { default: null } },
    toDOM: spec.toDOM && toDOM,
    parseDOM: spec.parseDOM?.map((rule) => ({
      ...rule,
      getAttrs(dom) {
        const attrs = rule.getAttrs ? rule.getAttrs(dom) : rule.attrs;
        return (
          attrs !== false && { ...attrs, ...Object.fromEntries(kinds.map((kind) => [kind, suggestionOn(dom, kind)])) }
        );
      },
    })),
  };
}
