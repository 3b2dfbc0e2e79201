// Where characters are after a transaction. One that shows a co-editor's change may replace a whole block to restyle it, so its
// own mapping takes the block's words for deleted.

import type { Transaction } from "prosemirror-state";
import type { Change } from "../manuscript.js";
import { followRange } from "../moves.js";
import type { Layout } from "./layout.js";

type Range = [from: number, to: number];

const shown = new WeakMap<Transaction, { change: Change; before: Layout; after: Layout }>();

/** Notes which change of the manuscript a transaction shows. */
export const noteShown = (tr: Transaction, change: Change, before: Layout, after: Layout): void =>
  void shown.set(tr, { change, before, after });

/** Returns ranges of the last document that hold all that is left of a range of the first. */
export const outlasting = (transactions: readonly Transaction[], range: Range): Range[] =>
  transactions.reduce((ranges, tr) => ranges.flatMap((range) => follow(tr, range)), [range]);

function follow(tr: Transaction, [from, to]: Range): Range[] {
  const { change, before, after } = shown.get(tr) ?? {};
  const ranges: Range[] =
    change && before && after
      ? followRange(change, before.toOffset(from), before.toOffset(to)).map(([start, end]) => [
          after.toPosition(start),
          after.toPosition(end),
        ])
      : [[tr.mapping.map(from, 1), tr.mapping.map(to, -1)]];
  return ranges.filter(([start, end]) => start < end);
}
