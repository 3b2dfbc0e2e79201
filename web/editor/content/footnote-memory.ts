// The notes as this page last saw them, for a reference that is pasted after its note has gone.

import type { Node as DocNode } from "prosemirror-model";
import type { Transaction } from "prosemirror-state";
import { Transform } from "prosemirror-transform";
import { outlasting } from "../../src/prosemirror/follow.js";
import { idsOf, isNote, partsOf, type Part } from "./footnote-parts.js";
import { isStruck } from "./footnote-pastes.js";

export const isLive = (note: DocNode) => !isStruck(note) && !note.firstChild!.attrs.deletion;

const liveNotes = (doc: DocNode) => partsOf(doc).filter((part) => isNote(part) && isLive(part.node));

/** Notes down the notes of a document. Of those that some transactions take away, it keeps only the words that go with them. */
export function rememberNotes(
  seen: Map<unknown, DocNode>,
  before: DocNode,
  transactions: readonly Transaction[],
  after: DocNode,
): void {
  const staying = idsOf(liveNotes(after));
  for (const note of liveNotes(before)) {
    const { id } = note.node.attrs;
    seen.set(id, staying.has(id) ? note.node : withoutSurvivors(note, transactions, after));
  }
}

/** A co-editor's words can outlive the note that they were typed in, and would be there twice if they came back with it. */
function withoutSurvivors({ node: note, pos }: Part, transactions: readonly Transaction[], after: DocNode): DocNode {
  const survives = (from: number, to: number) =>
    outlasting(transactions, [pos + 1 + from, pos + 1 + to]).some(([start, end]) => hasUnstruck(after, start, end));
  if (!survives(0, note.content.size)) return note;
  const survivors: [number, number][] = [];
  note.descendants((node, at) => {
    const sizes = node.isText ? [...node.text!].map((letter) => letter.length) : node.isInline ? [node.nodeSize] : [];
    for (const size of sizes) if (survives(at, (at += size))) survivors.push([at - size, at]);
    return !node.isInline;
  });
  return survivors.reduceRight((tr, [from, to]) => tr.delete(from, to), new Transform(note)).doc;
}

/** For a note that is suggested anew. Its struck words stay where they are, and a copy would propose them again. */
export function withoutStruck(note: DocNode): DocNode {
  const struck: [number, number][] = [];
  note.descendants(({ isInline, marks, nodeSize }, at) => {
    if (isInline && marks.some(({ type }) => type.name === "deletion")) struck.push([at, at + nodeSize]);
    return !isInline;
  });
  return struck.reduceRight((tr, [from, to]) => tr.delete(from, to), new Transform(note)).doc;
}

function hasUnstruck(doc: DocNode, from: number, to: number): boolean {
  let found = false;
  doc.nodesBetween(from, to, ({ isInline, marks }) => {
    found ||= isInline && !marks.some(({ type }) => type.name === "deletion");
    return !found;
  });
  return found;
}
