// Keeps a writer's place while the text changes around it.

import { AllSelection, NodeSelection, Selection, TextSelection, type Transaction } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import type { Change } from "../manuscript.js";
import { followPosition, followRange } from "../moves.js";
import type { Layout } from "./layout.js";
import { followCells, isOfCells, outsideTable } from "./selected-cells.js";

/** If only marks and attributes have changed, every position holds, however much the steps have replaced. */
export function keepSelection(tr: Transaction, selection: Selection) {
  const { anchor, head } = selection;
  if (!(selection instanceof TextSelection) || tr.doc.content.size !== tr.before.content.size) return;
  tr.setSelection(TextSelection.between(tr.doc.resolve(anchor), tr.doc.resolve(head)));
}

/**
 * Carries the selection over a change. The patch tells more exactly where it belongs than the transaction's steps do.
 * A selection may shrink, but takes in no text that was outside it. For what is typed inside it, see chosen.ts.
 */
export function moveSelection(tr: Transaction, view: EditorView, change: Change, before: Layout, after: Layout) {
  const { selection } = view.state;
  const resolve = (offset: number) => tr.doc.resolve(after.toPosition(offset));
  if (change.caret !== undefined) {
    tr.setSelection(Selection.near(resolve(change.caret), -1));
    if (change.source === "undo") tr.scrollIntoView();
    return;
  }
  const $end = resolve(followPosition(change, before.toOffset(selection.to), true));
  const cursor = TextSelection.between($end, $end);
  if (isOfCells(selection)) tr.setSelection(followCells(tr, selection, change, before, after) ?? outsideTable(cursor));
  else if (selection instanceof AllSelection) tr.setSelection(new AllSelection(tr.doc));
  else if (!selection.empty) tr.setSelection(followCharacters(selection, change, before, after) ?? cursor);
  else {
    // A gap between blocks has no place in the manuscript, nor has a block that only a repair has added.
    const hasPlace = selection instanceof TextSelection && before.leafAt(selection.head)?.shown.block;
    if (hasPlace || !tr.selection.empty) tr.setSelection(cursor);
  }
}

/** Selects the longest stretch that has nothing from outside a selection, if any of that is left. */
function followCharacters(selection: Selection, change: Change, before: Layout, after: Layout) {
  const { doc } = after;
  const isBlank = (a: number, b: number) => a === b || !doc.textBetween(Math.min(a, b), Math.max(a, b), "", "leaf");
  const [start, end] = [before.toOffset(selection.from), before.toOffset(selection.to)];
  const others = [...followRange(change, 0, start), ...followRange(change, end, Infinity)];
  const stretches: { from: number; to: number; last: number }[] = [];
  for (const [first, last] of followRange(change, start, end)) {
    const [previous, from, to] = [stretches.at(-1), positionOf(after, first), positionOf(after, last)];
    if (previous && (isBlank(previous.to, from) || others.every(([at]) => at < previous.last || at > first)))
      Object.assign(previous, { to, last });
    else stretches.push({ from, to, last });
  }
  if (stretches.length === 0) return undefined;
  const { from, to } = stretches.reduce((a, b) => (b.to - b.from > a.to - a.from ? b : a));

  const isAllOf = (pos: number, size: number) => isBlank(pos, from) && isBlank(to, pos + size);
  let found: Selection | undefined;
  if (selection instanceof NodeSelection) {
    doc.nodesBetween(from, to, (node, pos) => {
      if (node.type === selection.node.type && isAllOf(pos, node.nodeSize)) found ??= NodeSelection.create(doc, pos);
    });
  }
  const [anchor, head] = selection.anchor > selection.head ? [to, from] : [from, to];
  return found ?? TextSelection.between(doc.resolve(anchor), doc.resolve(head));
}

/** As `toPosition`, but what follows the marker of a block without text, such as a rule, is after that block. */
function positionOf(layout: Layout, offset: number): number {
  const pos = layout.toPosition(offset);
  const leaf = layout.leafAt(pos + 1);
  return offset > 0 && leaf?.pos === pos ? pos + leaf.node.nodeSize : pos;
}

/** Makes a change that may carry the cursor off with its text, and scrolls so that the writer finds it where it was. */
export function keepingCursorHeight(view: EditorView, change: () => void): void {
  const height = () => view.coordsAtPos(view.state.selection.head).top;
  const page = view.dom.ownerDocument;
  const before = view.hasFocus() && view.dom.offsetHeight > 0 ? height() : -1;
  change();
  if (before < 0 || before > page.documentElement.clientHeight) return;
  for (let element: Element | null = view.dom; element; element = element.parentElement) {
    if (element.scrollHeight > element.clientHeight) element.scrollBy({ top: height() - before, behavior: "instant" });
  }
}
