// What becomes of footnotes that are pasted or dropped. There are three rules:
//
// - An id holds only in its own book. What comes from another book gets other ids.
// - A note stays one only if a reference needs it. Of any other note, only the content is pasted.
// - A copy of a note takes a new id, with the references that come with it. A note that is moved keeps its id.

import { Fragment, NodeRange, Slice, type Attrs, type Node as DocNode } from "prosemirror-model";
import { Plugin, Selection, type EditorState, type Transaction } from "prosemirror-state";
import { Mapping } from "prosemirror-transform";
import type { EditorView } from "prosemirror-view";
import type { Manuscript } from "../src/browser.js";
import { hash } from "../src/prosemirror/codec.js";
import { suggestingAs } from "../src/prosemirror/index.js";
import { isDrop, isPaste } from "../src/prosemirror/paste.js";
import { partsOf, type Part } from "./footnote-parts.js";
import { newId } from "./threads.js";

export function footnotePastes(manuscript?: Manuscript): Plugin {
  const here = hash(manuscript?.name ?? "");
  const isForeign = ({ book }: Attrs) => typeof book === "string" && book !== here;
  // The new id is always the same, so a reference and its note may be brought over one at a time.
  const idHere = (attrs: Attrs) => (isForeign(attrs) ? hash(`${attrs.book} ${attrs.id}`) : attrs.id);

  return new Plugin({
    props: {
      transformCopied: (slice) => withAttributes(slice, ({ id }) => ({ id, book: here })),
      transformPasted(copied, view) {
        const { state } = view;
        const parts = partsIn(copied, state);
        if (parts.length === 0) return copied;
        const slice = withAttributes(copied, (attrs) => ({ id: idHere(attrs), book: null }));
        const notes = idsOf([...partsOf(state.doc), ...partsIn(slice, state)].filter(isNote));
        if (parts.some(({ node }) => isForeign(node.attrs) && !notes.has(idHere(node.attrs)))) {
          manuscript?.report("a footnote's reference was pasted from another book without its note");
        }
        return !view.dragging && isSelected(slice, state) ? slice : withNeededNotes(slice, view);
      },
      // A passage may start or end inside a note. Cutting it and fitting it in again would not give the same notes.
      handlePaste({ state, dispatch }, _event, slice) {
        if (!partsIn(slice, state).some(isNote) || !isSelected(slice, state)) return false;
        dispatch(state.tr.setSelection(Selection.near(state.selection.$to, -1)));
        return true;
      },
    },
    appendTransaction: (transactions, old, state) =>
      transactions.some((tr) => isPaste(tr) || isDrop(tr)) ? separateCopies(transactions, old, state) : null,
  });
}

const isNote = ({ node }: Part) => node.isBlock;
const isReference = ({ node }: Part) => node.isInline;
const idsOf = (parts: Part[]) => new Set(parts.map(({ node }) => node.attrs.id));
const partsIn = (slice: Slice, { doc }: EditorState) => partsOf(doc.copy(slice.content));
const isSelected = (slice: Slice, { selection }: EditorState) => slice.eq(selection.content());

/** Changes the attributes of each note and reference. */
function withAttributes({ content, openStart, openEnd }: Slice, change: (attrs: Attrs) => Attrs): Slice {
  const changed = (node: DocNode): DocNode => {
    const children = Fragment.from(node.children.map(changed));
    if (node.type.name.startsWith("footnote")) return node.type.create(change(node.attrs), children, node.marks);
    return node.isLeaf ? node : node.copy(children);
  };
  return new Slice(Fragment.from(content.content.map(changed)), openStart, openEnd);
}

/**
 * A reference needs a pasted note if it comes with it, or has lost its note. It also needs a whole copy of a note that is
 * about to go: one that this edit replaces or moves. A suggestion takes no note away, since it may be rejected.
 */
function withNeededNotes(slice: Slice, { state, dragging }: EditorView): Slice {
  const arriving = idsOf(partsIn(slice, state).filter(isReference));
  const selectionStays = suggestingAs(state) !== undefined || (dragging && !dragging.move);
  const left = partsOf(selectionStays ? state.doc : state.tr.deleteSelection().doc);
  // A drag is a cut and a paste. But what is on the clipboard need not have come from the selection.
  const originals = (dragging ? left : partsOf(state.doc)).filter(isNote);
  const waiting = idsOf(left.filter(isReference));
  for (const id of idsOf(left.filter(isNote))) waiting.delete(id);

  return keepingNotes(slice, (copy, openEnds) => {
    const { id } = copy.attrs;
    if (arriving.has(id) || (dragging?.move && openEnds === 0)) return true;
    if (!waiting.has(id)) return false;
    const original = originals.find(({ node }) => node.attrs.id === id);
    // What was copied from within a note is words, even if it is all of them.
    return !original || openEnds === 0 || (openEnds === 1 && copy.textContent === original.node.textContent);
  });
}

/** Replaces each note that does not stay by its content. One that stays is closed, so that it takes in nothing around the cursor. */
function keepingNotes(slice: Slice, stays: (note: DocNode, openEnds: number) => boolean): Slice {
  let { openStart, openEnd } = slice;
  const nodes = slice.content.content.flatMap((node, i) => {
    if (node.isTextblock || node.isLeaf) return node;
    const isOpenAtStart = i === 0 && slice.openStart > 0;
    const isOpenAtEnd = i === slice.content.childCount - 1 && slice.openEnd > 0;
    const content = new Slice(node.content, isOpenAtStart ? openStart - 1 : 0, isOpenAtEnd ? openEnd - 1 : 0);
    const inner = keepingNotes(content, stays);
    const isFootnote = node.type.name === "footnote";
    const isKept = !isFootnote || stays(node, Number(isOpenAtStart) + Number(isOpenAtEnd));
    const depth = (within: number) => (!isFootnote ? within + 1 : isKept ? 0 : within);
    if (isOpenAtStart) openStart = depth(inner.openStart);
    if (isOpenAtEnd) openEnd = depth(inner.openEnd);
    return isKept ? node.copy(inner.content) : inner.content.content;
  });
  return new Slice(Fragment.from(nodes), openStart, openEnd);
}

/** Deals with each note that a paste or drop has added under the id of another. */
function separateCopies(transactions: readonly Transaction[], old: EditorState, state: EditorState) {
  const back = new Mapping(transactions.flatMap((made) => made.mapping.maps)).invert();
  const isNew = ({ pos }: Part) => back.mapResult(pos, 1).deletedAfter;
  const { tr } = state;
  const parts = partsOf(state.doc);
  const [added, others] = [parts.filter(isNew), parts.filter((part) => !isNew(part))];
  const unneeded: Part[] = [];

  for (const id of idsOf(added.filter(isNote))) {
    const hasId = ({ node }: Part) => node.attrs.id === id;
    const copies = added.filter(hasId);
    if (!others.filter(isNote).some(hasId)) continue;
    const count = (among: Part[]) => among.filter(isNote).filter(hasId).length;
    if (copies.some(isReference)) {
      const fresh = newId();
      for (const { pos } of copies) tr.setNodeAttribute(pos, "id", fresh);
    } else if (count(parts) > count(partsOf(old.doc))) {
      unneeded.push(...copies);
    }
  }
  // The original was expected to go, but has stayed, as when a drag turns into a copy on its way.
  for (const { pos } of unneeded.sort((a, b) => b.pos - a.pos)) {
    const $start = tr.doc.resolve(pos + 1);
    tr.lift(new NodeRange($start, tr.doc.resolve($start.end()), $start.depth), $start.depth - 1);
  }
  return tr.docChanged ? tr : null;
}
