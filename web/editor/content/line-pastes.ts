// Pasting whole lines, and items of a list.
//
// A selection of whole lines ends at the start of the next block, so the clipboard ends with an empty copy of that. It stands
// only for a break. ProseMirror would put the words after the cursor in it, and so give them that block's style.

import { Extension } from "@tiptap/core";
import { Slice, type Fragment, type Node, type ResolvedPos } from "prosemirror-model";
import { Plugin, Selection, TextSelection, type Transaction } from "prosemirror-state";

export const LinePastes = Extension.create({
  name: "linePastes",
  priority: 50, // after those for notes, images and cells
  addProseMirrorPlugins: () => [
    new Plugin({
      props: {
        handlePaste({ state, dispatch }, _event, copied) {
          const slice = withoutOuterLists(copied);
          if (!(state.selection instanceof TextSelection) || slice.openEnd === 0) return false;
          const tr = state.tr.deleteSelection();
          const { $from } = tr.selection;
          if (!$from.parent.isTextblock || $from.parent.type.spec.code) return false;
          const lines = withoutLastBreak(slice.content);
          if (lines?.size) pasteLines(tr, lines, slice);
          else if (areItemsFor($from, slice.content)) pasteAt(tr, $from.pos, slice);
          else return false;
          dispatch(tr.scrollIntoView().setMeta("paste", true).setMeta("uiEvent", "paste"));
          return true;
        },
      },
    }),
  ],
});

/** If some blocks end with an empty one, returns the others. */
function withoutLastBreak(blocks: Fragment): Fragment | undefined {
  const last = blocks.lastChild;
  if (!last || last.isLeaf || last.type.spec.isolating) return undefined;
  const inner = last.isTextblock ? last.content : withoutLastBreak(last.content);
  if (inner?.size === 0) return blocks.cut(0, blocks.size - last.nodeSize);
  return inner && !last.isTextblock ? blocks.replaceChild(blocks.childCount - 1, last.copy(inner)) : undefined;
}

const isItem = (node?: Node | null) => node?.type.name === "listItem" || node?.type.name === "taskItem";

/** Items of a nested list are copied within the items around that. */
function withoutOuterLists(slice: Slice): Slice {
  const only = (content?: Fragment) => (content?.childCount === 1 ? content.firstChild! : undefined);
  const item = only(only(slice.content)?.content);
  if (!isItem(item) || !isItem(only(item!.content)?.firstChild) || Math.min(slice.openStart, slice.openEnd) < 3)
    return slice;
  return withoutOuterLists(new Slice(item!.content, slice.openStart - 2, slice.openEnd - 2));
}

/** Reports whether some blocks are one list, and a position is in an item like its own. */
function areItemsFor($at: ResolvedPos, blocks: Fragment): boolean {
  const first = blocks.childCount === 1 ? blocks.firstChild!.firstChild : null;
  return isItem(first) && $at.depth > 1 && $at.node(-1).type === first!.type;
}

/** An item may start with a list, so ProseMirror's own paste would nest the items that are meant to stand beside it. */
function pasteAt(tr: Transaction, at: number, slice: Slice) {
  const after = tr.doc.content.size - tr.selection.from;
  if (areItemsFor(tr.doc.resolve(at), slice.content)) tr.replace(at, at, slice);
  else tr.replaceRange(at, at, slice);
  tr.setSelection(Selection.near(tr.doc.resolve(tr.doc.content.size - after), -1));
}

function pasteLines(tr: Transaction, lines: Fragment, copied: Slice) {
  const { $from } = tr.selection;
  const areItems = areItemsFor($from, lines);
  if ($from.parentOffset > 0 || (areItems && $from.index(-1) > 0)) {
    const rest = $from.pos === $from.end() ? { type: tr.doc.type.schema.nodes.paragraph } : null;
    tr.split($from.pos, areItems ? 2 : 1, areItems ? [null, rest] : [rest]);
    pasteAt(tr, $from.pos, new Slice(lines, copied.openStart, Slice.maxOpen(lines, false).openEnd));
  } else if (areItems) tr.insert($from.before(-1), lines.firstChild!.content);
  else {
    const isInOwnKind = lines.childCount === 1 && lines.firstChild!.type === $from.node(-1).type;
    tr.insert($from.before(), isInOwnKind ? lines.firstChild!.content : lines);
  }
}
