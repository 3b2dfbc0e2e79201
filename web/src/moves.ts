// Text that a patch moves. The patch itself only deletes and inserts, so it is right for those who ignore the moves.

import { opLength, textOf, transformPosition, type Delta } from "./delta.js";
import type { Lines } from "./lines.js";

/** The `length` characters that a patch deletes at `from`, in the old text, are those that it inserts at `to`, in the new. */
export interface Move {
  from: number;
  to: number;
  length: number;
}

/**
 * Where a position is after a change. If `stay` is set it keeps to the character on its left, as a cursor does, and
 * otherwise to the one on its right, as the start of a range does.
 */
export function followPosition(change: { patch: Delta; moves?: Move[] }, position: number, stay: boolean): number {
  const character = stay ? position - 1 : position;
  const move = change.moves?.find(({ from, length }) => from <= character && character < from + length);
  return move ? move.to + position - move.from : transformPosition(change.patch, position, stay);
}

/** Where those characters of a range are that outlast a change, as stretches in their new order. */
export function followRange(change: { patch: Delta; moves?: Move[] }, start: number, end: number): [number, number][] {
  const kept = [...(change.moves ?? [])];
  let [from, to] = [0, 0];
  for (const op of change.patch) {
    if (op.retain) kept.push({ from, to, length: op.retain });
    if (!op.insert) from += opLength(op);
    if (!op.delete) to += opLength(op);
  }
  return [...kept, { from, to, length: Infinity }]
    .map(({ from, to, length }): [number, number] => [
      to + Math.max(start - from, 0),
      to + Math.min(end - from, length),
    ])
    .filter(([first, last]) => first < last)
    .sort(([a], [b]) => a - b);
}

/** Returns the change that puts some text before a position. It is empty if that is where the text is. */
export function moving(lines: Lines, at: number, length: number, to: number): { patch: Delta; moves: Move[] } {
  const size = lines.length;
  if (![at, length, to].every((n) => Number.isInteger(n) && n >= 0) || at + length > size || to > size)
    throw new RangeError(`stet: cannot move ${length} characters from ${at} to ${to} in a text of ${size}`);
  if (length === 0 || (at <= to && to <= at + length)) return { patch: [], moves: [] };
  const passage = lines.slice(at, at + length);
  return to < at
    ? {
        patch: [{ retain: to }, ...passage, { retain: at - to }, { delete: length }],
        moves: [{ from: at, to, length }],
      }
    : {
        patch: [{ retain: at }, { delete: length }, { retain: to - at - length }, ...passage],
        moves: [{ from: at, to: to - length, length }],
      };
}

/** What a patch deletes, by position in the old text, and what it inserts, by position in the new. */
export function charactersChanged(lines: Lines, patch: Delta): Record<"from" | "to", Map<number, string>> {
  const changed = { from: new Map<number, string>(), to: new Map<number, string>() };
  const note = (side: Map<number, string>, at: number, text: string) => {
    for (const char of text) side.set(at++, char);
  };
  let [from, to] = [0, 0];
  for (const op of patch) {
    if (op.delete) note(changed.from, from, textOf(lines.slice(from, from + op.delete)));
    if (op.insert) note(changed.to, to, op.insert);
    if (!op.insert) from += opLength(op);
    if (!op.delete) to += opLength(op);
  }
  return changed;
}

/** Returns a copy of some moves, or throws unless each pairs its own part of what a patch deletes with the same text. */
export function checkedMoves(lines: Lines, patch: Delta, moves: readonly Move[]): Move[] {
  const changed = charactersChanged(lines, patch);
  return moves.map(({ from, to, length }) => {
    let fits = Number.isInteger(length) && length > 0;
    for (let i = 0; fits && i < length; i++) {
      fits = changed.from.get(from + i) === changed.to.get(to + i) && changed.from.delete(from + i);
      changed.to.delete(to + i);
    }
    if (!fits)
      throw new RangeError(`stet: the patch does not delete ${length} characters at ${from} and insert them at ${to}`);
    return { from, to, length };
  });
}
