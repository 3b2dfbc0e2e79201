// Keeps a writer's place while the text changes around it.

import { Selection, TextSelection, type Transaction } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import type { Change } from "../manuscript.js";
import { followPosition } from "../moves.js";
import type { Layout } from "./layout.js";

/** If only marks and attributes have changed, every position holds, however much the steps have replaced. */
export function keepSelection(tr: Transaction, selection: Selection) {
  const { anchor, head } = selection;
  if (!(selection instanceof TextSelection) || tr.doc.content.size !== tr.before.content.size) return;
  tr.setSelection(TextSelection.between(tr.doc.resolve(anchor), tr.doc.resolve(head)));
}

/** Carries the selection over a change. The patch tells more exactly where it belongs than the transaction's steps do. */
export function moveSelection(tr: Transaction, selection: Selection, change: Change, before: Layout, after: Layout) {
  const resolve = (offset: number) => tr.doc.resolve(after.toPosition(offset));
  if (change.caret !== undefined) {
    tr.setSelection(Selection.near(resolve(change.caret), -1));
    if (change.source === "undo") tr.scrollIntoView();
    return;
  }
  const ends = [selection.anchor, selection.head];
  // A block that only a repair has added has no place in the manuscript.
  if (!(selection instanceof TextSelection) || !ends.every((pos) => before.leafAt(pos)?.shown.block)) return;
  const [anchor, head] = ends.map((pos) => {
    const stays = selection.empty || pos > selection.from;
    return resolve(followPosition(change, before.toOffset(pos), stays));
  });
  tr.setSelection(TextSelection.between(anchor, head));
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
