// Keeps a selection of a table's cells on those cells. It needs no import of prosemirror-tables, which an editor may lack.

import type { ResolvedPos } from "prosemirror-model";
import { Selection, type SelectionRange, type Transaction } from "prosemirror-state";
import type { Change } from "../manuscript.js";
import { followRange } from "../moves.js";
import { ancestorsOf, lastWhere, type Frame, type Layout } from "./layout.js";
import { isCell } from "./tables.js";

type OfCells = Selection & Record<"$anchorCell" | "$headCell", ResolvedPos>;

export const isOfCells = (selection: Selection): selection is OfCells => "$anchorCell" in selection;

/** Selects the same cells after a change. If they are a rectangle no longer, it selects one of them that has the first. */
export function followCells(tr: Transaction, selection: OfCells, change: Change, before: Layout, after: Layout) {
  const places = new Map<number, number>();
  for (const range of selection.ranges) {
    const pos = followCell(tr, range, change, before, after);
    if (pos !== undefined) places.set(range.$from.before(), pos);
  }
  const cells = new Set([...places.values()].sort((a, b) => a - b));
  const rectangle = (anchor?: number, head?: number) => {
    if (!anchor || !head || tr.doc.resolve(anchor).start(-1) !== tr.doc.resolve(head).start(-1)) return undefined;
    const made = Selection.fromJSON(tr.doc, { type: "cell", anchor, head });
    return made.ranges.every(({ $from }) => cells.has($from.before())) ? made : undefined;
  };
  let found = rectangle(places.get(selection.$anchorCell.pos), places.get(selection.$headCell.pos));
  if (found?.ranges.length === cells.size) return found;

  const rows: number[][] = [];
  for (const pos of cells) {
    const row = rows.at(-1);
    if (row && pos < tr.doc.resolve(row[0]).end()) row.push(pos);
    else rows.push([pos]);
  }
  const growsTo = (head?: number) => {
    const larger = rectangle(rows[0]?.[0], head);
    found = larger ?? found;
    return !!larger;
  };
  let [width, height] = [0, 1];
  while (growsTo(rows[0]?.[width])) width++;
  while (growsTo(rows[height]?.[width - 1])) height++;
  return found;
}

/** A cell is where one of its markers is, unless that has been moved to another row or column. */
function followCell(tr: Transaction, { $from, $to }: SelectionRange, change: Change, before: Layout, after: Layout) {
  const [first, end] = [$from, $to].map(({ pos }) => lastWhere(before.leaves, (leaf) => leaf.pos < pos) + 1);
  const leaves = before.leaves.slice(first, end).filter(({ shown }) => shown.hasMarker && !shown.borrowsMarker);
  if (leaves.length === 0) {
    // Only a repair has added it.
    const { pos, deleted } = tr.mapping.mapResult($from.before());
    return !deleted && tr.doc.nodeAt(pos)?.eq($from.parent) ? pos : undefined;
  }
  for (const leaf of leaves) {
    const marker = before.reading.hidden.toStored(leaf.start);
    const [kept] = followRange(change, marker, marker + 1);
    const now = kept && after.leafAt(after.toPosition(kept[1]) + 1);
    if (!now) continue;
    const name = nameOf(ancestorsOf(leaf)[$from.depth - 1]);
    const depth = ancestorsOf(now).findLastIndex((frame) => isCell(frame.node) && nameOf(frame) === name) + 1;
    if (depth > 0) return tr.doc.resolve(now.pos).before(depth);
  }
  return undefined;
}

const nameOf = (cell: Frame) => [cell.parent?.parent, cell.parent, cell].map((frame) => frame?.shown?.step?.id).join();

/** Takes a cursor out of its table, where a command that was meant for other cells would apply to its own. */
export function outsideTable(cursor: Selection): Selection {
  const { $head } = cursor;
  for (let depth = 1; depth < $head.depth; depth++) {
    if ($head.node(depth).type.spec.tableRole !== "table") continue;
    const beside = (pos: number, direction: number) => Selection.findFrom($head.doc.resolve(pos), direction, true);
    return beside($head.before(depth), -1) ?? beside($head.after(depth), 1) ?? cursor;
  }
  return cursor;
}
