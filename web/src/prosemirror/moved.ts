// Works out which of the text that an edit inserts is text that it has moved. match.ts finds whole blocks by their nodes, and
// this file does the rest from the patch.

import { applyFormat, Builder, Reader, textOf, type Attributes, type Delta } from "../delta.js";
import type { Lines } from "../lines.js";
import type { EditOptions } from "../manuscript.js";
import { charactersChanged, type Move } from "../moves.js";
import type { Leaf, PlacedLeaf } from "./layout.js";
import type { Match, Span } from "./match.js";

const marker = "\n";

/** A patch, and what the manuscript must be told besides if it is to move text. */
export type Moving = { patch: Delta } & Pick<EditOptions, "moves" | "clipboard">;

/** Takes an edit's patch with the whole blocks that it moves, and how it was made. */
export function withMoves(
  lines: Lines,
  { patch, moves }: { patch: Delta; moves: Move[] },
  way: Record<"isCut" | "isPasted" | "followsCut" | "isDropped", boolean>,
): Moving {
  if (patch.length === 0) return { patch };
  if (way.isCut) return { patch: withFirstMarker(lines, patch), clipboard: "cut" };
  if (way.isPasted) return { patch: way.followsCut ? withFirstMarker(lines, patch) : patch, clipboard: "paste" };
  return { patch, moves: movesIn(lines, patch, moves, way.isDropped) };
}

export const leavesIn = (leaves: readonly Leaf[], { from, to }: { from: number; to: number }): Leaf[] =>
  leaves.filter(({ pos, node }) => pos + node.nodeSize > from && pos < to);

/**
 * Returns all that a patch moves, given the blocks that are known to have been. What else it deletes is moved too if it
 * inserts just those letters somewhere else, as when words are dragged.
 */
function movesIn(lines: Lines, patch: Delta, blocks: readonly Move[], isDropped: boolean): Move[] {
  const replaces = patch.some((op, i) => op.insert && patch[i + 1]?.delete);
  const mayHaveWords = (isDropped || !replaces) && patch.some((op) => op.delete) && patch.some((op) => op.insert);
  if (blocks.length === 0 && !mayHaveWords) return [];

  const { from: deleted, to: inserted } = charactersChanged(lines, patch);
  const sources = new Map<number, number>();
  const pair = (from: number, to: number) => {
    if (!inserted.has(to) || deleted.get(from) !== inserted.get(to)) return false;
    sources.set(to, from);
    return deleted.delete(from) && inserted.delete(to);
  };
  for (const { from, to, length } of blocks) for (let i = 0; i < length; i++) pair(from + i, to + i);

  const [was, now] = [deleted, inserted].map((side) => [...side].filter(([, char]) => char !== marker));
  if (mayHaveWords && was.length === now.length && was.every(([, char], i) => char === now[i][1])) {
    was.forEach(([from], i) => pair(from, now[i][0]));
    // A marker belongs to the words after it.
    was.forEach(([from], i) => {
      for (let back = 1; pair(from - back, now[i][0] - back);) back++;
    });
  }
  // The markers that follow, such as those that end a row and its last cell.
  for (const [to, from] of [...sources])
    for (let on = 1; deleted.get(from + on) === marker && pair(from + on, to + on);) on++;

  const moves: Move[] = [];
  for (const [to, from] of [...sources].sort(([a], [b]) => a - b)) {
    const last = moves.at(-1);
    if (last && last.from + last.length === from && last.to + last.length === to) last.length++;
    else moves.push({ from, to, length: 1 });
  }
  return moves;
}

/**
 * A cut of several blocks can leave the first behind, empty, and a paste into an empty block goes under that block's marker.
 * Either way the first block's style would not travel with its words. This returns the same patch with that marker replaced.
 */
function withFirstMarker(lines: Lines, patch: Delta): Delta {
  const reader = new Reader(patch);
  const start = patch[0].attributes ? 0 : (patch[0].retain ?? 0);
  const restyled = patch.find((op, i) => i <= 1 && op.retain === 1 && op.attributes && !patch[0].insert);
  const at = restyled ? start : start - 1;
  if (at < 0) return patch;
  reader.read(at + 1);
  const rest = reader.read(Infinity);
  const end = at + 1 + rest.reduce((n, op) => n + (op.delete ?? 0), 0);
  const [first, after] = [lines.slice(at, at + 1)[0], textOf(lines.slice(end, end + 1))];
  const spansBlocks = (textOf(rest) + textOf(lines.slice(at + 1, end))).includes(marker);
  const isEmptied = first?.insert === marker && !first.attributes?.end && (after === marker || after === "");
  if (!isEmptied || !spansBlocks || rest.some((op) => op.retain)) return patch;
  const attributes: Attributes | undefined = applyFormat(first.attributes, restyled?.attributes, "insert");
  return new Builder().concat([{ retain: at }, { insert: marker, attributes }, ...rest, { delete: 1 }]).done();
}

/** Pairs the blocks that a paste has added with those like them among the ones that were cut, in order. */
export function pastedLeaves(cut: readonly Leaf[], matches: readonly Match[]): Map<Leaf, Leaf> {
  const pairs = new Map<Leaf, Leaf>();
  const added = matches.filter(({ old }) => !old).map(({ leaf }) => leaf);
  const isAlike = (a: Leaf, b: Leaf) => a.node.type === b.node.type && a.node.textContent === b.node.textContent;
  let next = 0;
  for (const leaf of added) {
    const i = cut.findIndex((old, i) => i >= next && isAlike(old, leaf));
    if (i < 0) continue;
    pairs.set(leaf, cut[i]);
    next = i + 1;
  }
  return pairs;
}

/**
 * Returns each stretch that an edit takes out of a block, as it is stored, by its text. Words that are moved come from the
 * editor, and would otherwise lose the marks that it does not show.
 */
export function removedStretches(before: readonly PlacedLeaf[], matches: readonly Match[]): Map<string, Delta> {
  const kept = new Map<PlacedLeaf, Span[]>(before.map((leaf) => [leaf, []]));
  for (const { old, text } of matches) {
    if (text === "all") kept.delete(old!);
    else for (const span of text) kept.get(span.from)!.push(span);
  }
  const stretches = new Map<string, Delta>();
  const add = (stretch: Delta) => stretches.set(textOf(stretch), stretch);
  for (const [leaf, spans] of kept) {
    const stored = new Reader(leaf.end > leaf.textStart ? leaf.shown.block!.text : []);
    let done = 0;
    for (const { was, length } of spans) {
      add(stored.read(was - done));
      stored.read(length);
      done = was + length;
    }
    add(stored.read(Infinity));
  }
  return stretches;
}
