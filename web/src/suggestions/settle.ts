// Accepting and rejecting. To keep text is to take its suggestion off. To drop it is to hide it: see dropped.ts.

import { Builder, compose, diffFormat, Reader, type Attributes, type Delta } from "../delta.js";
import type { Lines } from "../lines.js";
import { blocksOf, isEndMarker, isMarkerMark, type Block } from "../prosemirror/blocks.js";
import { fingerprint, lengthOf, opsOf, remainderOf, type Gap } from "./dropped.js";
import type { Piece } from "./find.js";
import { markerSuggestion, without } from "./marks.js";

export type Verdict = "accept" | "reject";

/** What a verdict does to one block. Offsets count from its start. */
interface Plan {
  block: Block;
  keeps: Piece[];
  drops: Piece[];
  /** The text that will be left of it. */
  textLeft: number;
  restyle?: Attributes;
}

/** Returns the patch that settles some pieces. */
export function settlement(lines: Lines, pieces: Piece[], verdict: Verdict): Delta {
  const plans = plan(lines, pieces, verdict);
  mendJoins(plans);
  const out = new Builder();
  for (const { block, keeps, drops, restyle } of plans) {
    let patch: Delta = restyle ? [{ retain: 1, attributes: restyle }] : [];
    const format = ({ from, to }: Gap, attributes: Attributes) => {
      patch = compose(patch, [{ retain: from }, { retain: to - from, attributes }]);
    };
    // Text that one suggestion keeps and another drops is dropped, with both still on it.
    for (const piece of keeps) if (!drops.some(({ from }) => from === piece.from)) format(piece, piece.mark.removal);
    for (const run of merged(drops)) {
      const reader = new Reader(opsOf(block));
      reader.read(run.from);
      format(run, { dropped: { [`${randomId()}:${fingerprint(reader.read(run.to - run.from))}`]: true } });
    }
    out.concat(patch);
    out.push({ retain: lengthOf(block) - patch.reduce((n, op) => n + op.retain!, 0) });
  }
  return out.done();
}

/** It keeps apart two runs that have the same text and come to stand side by side. */
const randomId = () => Math.random().toString(36).slice(2, 8);

function plan(lines: Lines, pieces: Piece[], verdict: Verdict): Plan[] {
  const todo = pieces.toSorted((a, b) => b.from - a.from);
  const dropped = verdict === "accept" ? "deletion" : "insertion";
  let end = 0;
  return blocksOf(lines.all).map((block) => {
    const start = end;
    end += lengthOf(block);
    const [keeps, drops] = [[] as Piece[], [] as Piece[]];
    while (todo.length > 0 && todo.at(-1)!.from < end) {
      const piece = todo.pop()!;
      (piece.mark.kind === dropped ? drops : keeps).push({ ...piece, from: piece.from - start, to: piece.to - start });
    }
    const textDropped = merged(drops.filter((piece) => !isMarker(piece))).reduce((n, run) => n + run.to - run.from, 0);
    return { block, keeps, drops, textLeft: remainderOf(block).block.textLength - textDropped };
  });
}

const isMarker = (piece: Piece) => piece.text === "\n";

/** Joins ranges, which are in order, where they touch. */
function merged(ranges: Gap[]): Gap[] {
  const out: Gap[] = [];
  for (const { from, to } of ranges) {
    if (out.length > 0 && from <= out.at(-1)!.to) out.at(-1)!.to = to;
    else out.push({ from, to });
  }
  return out;
}

/** Dropping a marker joins what is left of its block to the one before. This sees to the cases in which that is wrong. */
function mendJoins(plans: Plan[]) {
  let previous: { plan: Plan; hasText: boolean } | undefined;
  for (const plan of plans) {
    const marks = plan.drops.filter(isMarker);
    const canJoin = previous && !isEndMarker(previous.plan.block) && cellOf(previous.plan.block) === cellOf(plan.block);
    const staysApart = marks.length > 0 && plan.textLeft > 0 && !canJoin;
    if (staysApart) {
      plan.keeps.push(...marks);
      plan.drops = plan.drops.filter((piece) => !isMarker(piece));
    }
    const opens = remainderOf(plan.block).block.marker && (marks.length === 0 || staysApart);
    if (opens || (!previous && plan.textLeft > 0)) {
      previous = { plan, hasText: plan.textLeft > 0 };
    } else if (previous && plan.textLeft > 0) {
      // If nothing is left of the block before, the words keep their own style.
      const { marker } = previous.plan.block;
      if (marks.length > 0 && marker && !previous.hasText) {
        previous.plan.restyle = diffFormat(styleOf(marker), styleOf(plan.block.marker!));
      }
      previous.hasText = true;
    }
  }
}

const styleOf = (marker: Attributes) => without(marker, (type) => !isMarkerMark(type) || markerSuggestion.test(type));

/** The path to the table cell or footnote that a block is in. Text may not leave it. */
function cellOf({ path }: Block): string {
  const depth = path.findLastIndex(({ type }) => /^(tableCell|tableHeader|footnote)$/.test(type)) + 1;
  return JSON.stringify(path.slice(0, depth));
}
