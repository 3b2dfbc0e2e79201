// A note stands below the block that refers to it. An edit that parts the two brings the note along, and one that would
// leave a reference without its note puts that back.

import type { Node as DocNode } from "prosemirror-model";
import { Plugin, type EditorState, type Transaction } from "prosemirror-state";
import { Mapping, ReplaceStep } from "prosemirror-transform";
import type { EditorView } from "prosemirror-view";
import type { Manuscript } from "../../src/browser.js";
import { isRemote, suggestingAs } from "../../src/prosemirror/index.js";
import { isCut, isDrop, isPaste } from "../../src/prosemirror/paste.js";
import { remember } from "../../src/remember.js";
import { isLive, rememberNotes, withoutStruck } from "./footnote-memory.js";
import { endsAround, idsOf, isNote, isReference, liveReferences, partsOf, type Part } from "./footnote-parts.js";
import { isStruck } from "./footnote-pastes.js";

/** The meta of a transaction that puts notes where they will belong after the next. */
export const placesNotes = "placesNotes";

export function notesStayWithReferences(manuscript?: Manuscript): Plugin {
  const seen = new Map<unknown, DocNode>();
  let view: EditorView;
  return new Plugin({
    view: (made) => ((view = made), {}),
    filterTransaction(tr) {
      if (isRemote(tr) || !dropsNodeForCode(tr)) return true;
      manuscript?.report("code cannot hold a footnote, an image or a mention, so the paragraph was left as it was");
      return false;
    },
    appendTransaction(transactions, old, state) {
      if (transactions.every(isTyping)) return null;
      rememberNotes(seen, old.doc, transactions, state.doc);
      if (transactions.some((tr) => isRemote(tr) || tr.getMeta(placesNotes))) return null;

      const { tr } = state;
      const wereBare = idsOf(bareReferences(old));
      const bare = [...idsOf(bareReferences(state))].filter((id) => seen.has(id) && !wereBare.has(id));
      if (transactions.some(isCut)) {
        if (bare.length > 0 && suggestingAs(state) === undefined)
          manuscript?.report("you have cut a footnote but not its reference; paste it, or undo, to keep the note");
        return null;
      }
      const copyOf = (note: DocNode) => (suggestingAs(state) === undefined ? note : withoutStruck(note));
      if (!transactions.some(isDrop)) for (const id of bare) tr.insert(homeOf(tr.doc, id), copyOf(seen.get(id)!));

      const parted = partedBy(transactions, old.doc, state.doc);
      if (!transactions.some(isPaste)) bringHome(tr, parted, suggestingAs(state) !== undefined);
      if (parted.length > 0) {
        // A paste moves only what was cut, and would copy the note. A suggestion would leave the cursor after it.
        const length = manuscript?.length;
        queueMicrotask(() => {
          // Making a list or a quotation is not tracked, and so suggests no note's move.
          if (suggestingAs(state) !== undefined && manuscript?.length === length && view.state.doc.eq(tr.doc)) return;
          const later = bringHome(view.state.tr, parted).setMeta("appendedTransaction", transactions[0]);
          if (later.docChanged && !view.isDestroyed) view.dispatch(later);
        });
      }
      return tr.docChanged ? tr : null;
    },
  });
}

/** Reports whether a transaction changes nothing but letters within blocks. */
function isTyping({ steps, docs }: Transaction): boolean {
  return steps.every(
    (step, i) =>
      step instanceof ReplaceStep &&
      [step.slice, docs[i].slice(step.from, step.to)].every(({ content }) =>
        content.content.every((node) => node.isText),
      ),
  );
}

/** Before a paragraph becomes code, or is joined to some, ProseMirror deletes each inline node with a step of its own. */
function dropsNodeForCode({ steps, docs, doc, mapping }: Transaction): boolean {
  return steps.some((step, i) => {
    const node = step instanceof ReplaceStep && step.to === step.from + 1 && docs[i].nodeAt(step.from);
    if (!node || !node.isInline || node.isText || node.type.name === "hardBreak") return false;
    return !!doc.resolve(mapping.slice(i + 1).map((step as ReplaceStep).from)).parent.type.spec.code;
  });
}

function bareReferences(state: EditorState): Part[] {
  const author = suggestingAs(state);
  const stays = (part: Part) => isNote(part) && !(author !== undefined && isStruck(part.node, author));
  const notes = idsOf(partsOf(state.doc).filter(stays));
  return liveReferences(state.doc).filter(({ node }) => !notes.has(node.attrs.id));
}

/** The ids of the notes that have a reference, but follow no block with one. Other notes may lie between. */
function straysIn(doc: DocNode): Set<unknown> {
  const ends = new Map<unknown, number[]>();
  for (const part of liveReferences(doc)) remember(ends, part.node.attrs.id, () => []).push(...endsAround(part));
  const runStarts = new Map<number, number>();
  const notes = partsOf(doc).filter(isNote);
  for (const { node, pos } of notes) {
    const start = runStarts.get(pos) ?? pos;
    runStarts.set(pos + node.nodeSize, start);
    if (!isLive(node)) continue;
    if (ends.get(node.attrs.id)?.some((end) => start <= end && end <= pos + node.nodeSize)) ends.delete(node.attrs.id);
  }
  return idsOf(notes.filter(({ node }) => isLive(node) && ends.has(node.attrs.id)));
}

/** A note stays where a writer has pasted it, or a file has put it, until it or its reference is moved again. */
function partedBy(transactions: readonly Transaction[], before: DocNode, after: DocNode): unknown[] {
  const strays = [...straysIn(after)];
  if (strays.length === 0) return [];
  const back = new Mapping(transactions.flatMap((tr) => tr.mapping.maps)).invert();
  const hasArrived = ({ pos }: Part) => back.mapResult(pos, 1).deletedAfter;
  const arrived = idsOf(partsOf(after).filter(hasArrived));
  const [had, wereStray] = [idsOf(partsOf(before).filter(isNote)), straysIn(before)];
  if (transactions.some((tr) => isPaste(tr) || isDrop(tr)))
    for (const { node } of partsOf(after).filter(isNote).filter(hasArrived)) had.delete(node.attrs.id);
  return strays.filter((id) => had.has(id) && (arrived.has(id) || !wereStray.has(id)));
}

/** Where a note belongs: after the top-level block that has a position, and after the notes of earlier references. */
export function placeForNote(doc: DocNode, reference: number): number {
  const $reference = doc.resolve(reference);
  const earlier = idsOf(partsOf(doc).filter((part) => isReference(part) && part.pos < reference));
  let at = $reference.after(1);
  for (let node; (node = doc.nodeAt(at))?.type.name === "footnote" && earlier.has(node!.attrs.id);)
    at += node!.nodeSize;
  return at;
}

const homeOf = (doc: DocNode, id: unknown) =>
  placeForNote(doc, liveReferences(doc).find(({ node }) => node.attrs.id === id)!.pos);

/** Within a suggested edit, a note is taken only past a new, empty paragraph, which is no move. */
function bringHome(tr: Transaction, ids: unknown[], isSuggested = false): Transaction {
  for (const id of ids) {
    if (!straysIn(tr.doc).has(id)) continue;
    const { node, pos } = partsOf(tr.doc).findLast(
      (part) => isNote(part) && part.node.attrs.id === id && isLive(part.node),
    )!;
    const home = homeOf(tr.doc, id);
    const passed = tr.doc.slice(Math.min(home, pos), Math.max(home, pos)).content.content;
    if (isSuggested && !(passed.length === 1 && passed[0].isTextblock && passed[0].childCount === 0)) continue;
    const [from, to] = [pos, pos + node.nodeSize].map((at) => at + (home <= pos ? node.nodeSize : 0));
    tr.insert(home, node).deleteRange(from, to);
  }
  return tr;
}
