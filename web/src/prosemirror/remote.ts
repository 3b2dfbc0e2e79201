// From the manuscript to a change in the editor.

import { Fragment, type Node } from "prosemirror-model";
import { ReplaceStep, type Transform } from "prosemirror-transform";

// For a block in the editor, the rendered one that it was last found to equal.
const twins = new WeakMap<Node, Node>();

function same(shown: Node, wanted: Node): boolean {
  if (shown === wanted || twins.get(shown) === wanted) return true;
  const isSame = shown.isTextblock
    ? shown.eq(wanted)
    : shown.sameMarkup(wanted) &&
      shown.childCount === wanted.childCount &&
      shown.children.every((child, i) => same(child, wanted.child(i)));
  if (isSame) twins.set(shown, wanted);
  return isSame;
}

/** Adds the steps that make the document's content these nodes, and leaves alone as much as it can. */
export function reconcile(tr: Transform, wanted: readonly Node[]) {
  const shown = tr.doc.children;
  // Steps are made from the end backwards, so that positions before them hold.
  let [i, j, pos] = [shown.length, wanted.length, tr.doc.content.size];
  let index: Map<Node, number> | undefined;
  while (i > 0 || j > 0) {
    if (i > 0 && j > 0 && same(shown[i - 1], wanted[j - 1])) {
      pos -= shown[--i].nodeSize;
      j--;
      continue;
    }
    // The stretch that differs reaches back to a block that is still wanted.
    let [i0, j0] = [i - 1, j - 1];
    if (i0 < 1 || j0 < 1 || !same(shown[i0 - 1], wanted[j0 - 1])) {
      index ??= new Map(wanted.map((node, k) => [node, k]));
      for (i0 = i; i0 > 0; i0--) {
        j0 = (index.get(twins.get(shown[i0 - 1]) ?? shown[i0 - 1]) ?? j) + 1;
        if (j0 <= j) break;
      }
      if (i0 === 0) j0 = 0;
    }
    const old = Fragment.from(shown.slice(i0, i));
    pos -= old.size;
    replace(tr, pos, old, Fragment.from(wanted.slice(j0, j)));
    [i, j] = [i0, j0];
  }
}

function replace(tr: Transform, pos: number, old: Fragment, content: Fragment) {
  const start = old.findDiffStart(content);
  if (start === null) return;
  const end = old.findDiffEnd(content)!;
  const overlap = Math.max(0, start - Math.min(end.a, end.b));
  const holder = tr.doc.copy(content);
  const step = new ReplaceStep(pos + start, pos + end.a + overlap, holder.slice(start, end.b + overlap));
  const result = step.apply(tr.doc).doc;
  if (result?.content.cut(pos, pos + content.size).eq(content)) tr.step(step);
  else tr.step(new ReplaceStep(pos, pos + old.size, holder.slice(0)));
}
