// Accepting and rejecting. To keep text is to take its suggestion off. To drop it is to delete it, in an edit
// that is flagged as a verdict. The engine only hides such text, and a co-editor who keeps it meanwhile brings it back.

import { applyFormat, Builder, compose, diffFormat, length, type Attributes, type Delta } from "../delta.js";
import type { Lines } from "../lines.js";
import { blocksOf, type Block } from "../prosemirror/blocks.js";
import { lengthOf, remainderOf, type Gap } from "./dropped.js";
import type { Piece } from "./find.js";
import { kinds, markerSuggestion, namesOf, spell, suggestionsOn, without } from "./marks.js";
import { cellOf, originalStyle, restyleOn, styleOf } from "./restyle.js";

export type Verdict = "accept" | "reject";

/** What a verdict does to one block. Offsets count from its start. */
interface Plan {
  block: Block;
  keeps: Piece[];
  drops: Piece[];
  /** The text that will be left of it. */
  textLeft: number;
  /** The style that it will have, if its marker stays. */
  style?: Attributes;
  /** Set if all of it is dropped, though its marker was not suggested. */
  givesWay?: boolean;
  /** The suggestions that its marker takes over from one that has given way to it. */
  inherits?: Attributes;
}

/** Returns the patch that settles some pieces. */
export function settlement(lines: Lines, pieces: Piece[], verdict: Verdict): Delta {
  const plans = plan(lines, pieces, verdict);
  mendJoins(plans);
  const out = new Builder();
  for (const { block, keeps, drops, style, givesWay, inherits } of plans) {
    let patch: Delta = [];
    const format = ({ from, to }: Gap, attributes?: Attributes) => {
      patch = compose(patch, [{ retain: from }, { retain: to - from, attributes }]);
    };
    const runs = givesWay ? [{ from: 0, to: lengthOf(block) }] : merged(drops);
    // Text that one suggestion keeps and another drops is dropped, with both still on it.
    for (const piece of keeps)
      if (!runs.some(({ from, to }) => from <= piece.from && piece.from < to)) format(piece, piece.mark.removal);
    const restyle = keeps.length > 0 && applyFormat(diffFormat(styleOf(block.marker), style), inherits, "retain");
    if (restyle && runs[0]?.from !== 0) format({ from: 0, to: 1 }, restyle);
    const strays = pieces.length > 0 && runs[0]?.from !== 0 && strayMarks(block);
    if (strays) format({ from: 0, to: 1 }, strays);
    for (const { from, to } of runs.toReversed()) patch = compose(patch, [{ retain: from }, { delete: to - from }]);
    out.concat(patch).push({ retain: lengthOf(block) - length(patch) });
  }
  return out.done();
}

/** The mark of suggested text means nothing on a marker. It gets there when a co-editor splits the paragraph meanwhile. */
function strayMarks({ marker }: Block): Attributes | undefined {
  const removals = kinds
    .filter((kind) => namesOf(marker, kind).length > 0)
    .map((kind) => [kind, Object.fromEntries(namesOf(marker, kind).map((name) => [name, null]))]);
  return removals.length > 0 ? Object.fromEntries(removals) : undefined;
}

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
    const isRestored = verdict === "reject" && keeps.some(({ mark }) => mark.kind === "restyle");
    const style = isRestored ? originalStyle(block.marker) : styleOf(block.marker);
    return { block, keeps, drops, style, textLeft: remainderOf(block).block.textLength - textDropped };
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
    let opens = marks.length === 0 && !!remainderOf(plan.block).block.marker;
    if (marks.length > 0 && plan.textLeft > 0) {
      const mustJoin = restyleOn(plan.block.marker)?.joins && previous?.plan.style?.end !== true;
      opens = !previous || !(mustJoin || canJoin(previous.plan, previous.hasText, plan));
      // If nothing is left of the block before, that one goes, and the words keep their own style. Nothing is restyled, so
      // both blocks are as they were if a co-editor keeps the first.
      if (!opens && !mustJoin && !previous!.hasText && diffFormat(previous!.plan.style, plan.style)) {
        opens = previous!.plan.givesWay = true;
        plan.inherits = unsettledOnMarker(previous!.plan);
      }
      if (opens) {
        if (previous && cellOf(previous.plan.style) !== cellOf(plan.style)) plan.inherits ??= suggestionOnRest(plan);
        plan.keeps.push(...marks);
        plan.drops = plan.drops.filter((piece) => !isMarker(piece));
      }
    }
    if (opens || (!previous && plan.textLeft > 0)) previous = { plan, hasText: plan.textLeft > 0 };
    else if (previous && plan.textLeft > 0) previous.hasText = true;
  }
}

/** There is no schema here, so a block with no text takes some only if its type is known to hold it. A rule does not. */
function canJoin({ style = {} }: Plan, hasText: boolean, later: Plan): boolean {
  const holdsText = hasText || /^(paragraph|heading|codeBlock)$/.test(String(style.block ?? "paragraph"));
  const isSameType = style.block === later.style?.block;
  return style.end !== true && (holdsText || isSameType) && cellOf(style) === cellOf(later.style);
}

/** If a cell stays only for words that another has suggested, its marker becomes part of that suggestion. */
function suggestionOnRest({ block, keeps, drops }: Plan): Attributes | undefined {
  const { kind } = drops.find(isMarker)!.mark;
  const has = (pieces: Piece[], at: number) => pieces.some(({ from, to }) => from < at && at <= to);
  let at = 1;
  const open = block.text.flatMap((op) => {
    at += length([op]);
    return has(drops, at) ? [] : [!has(keeps, at) && suggestionsOn(op).find((mark) => mark.kind === kind)];
  });
  return open[0] && open.every(Boolean)
    ? { [`block.${kind}`]: `json:${spell({ ...open[0], move: undefined })}` }
    : undefined;
}

function unsettledOnMarker({ block, keeps }: Plan): Attributes | undefined {
  const isSettled = (type: string) => keeps.some(({ mark }) => type in mark.removal);
  return without(block.marker, (type) => !type.startsWith("block.") || !markerSuggestion.test(type) || isSettled(type));
}
