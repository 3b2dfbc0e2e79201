// An update and an edit can cross on their way. If the edit lies in text that the update only passes over, both hold as they
// are, and those stretches merely grow or shrink. Otherwise the page drops the update, and the engine makes another.
//
//     update   retain 10, insert "X", retain 20, delete 2
//     edit     types "ab" at 15
//     taken    retain 10, insert "X", retain 22, delete 2
//
// Backspace may be held in a passage that the update deletes or moves. So an update that comes again is taken less those letters.
//
// The engine is told the new lengths, so it has no copy of these rules.
//
// Where both insert at one place, the order is the engine's to say, for the writer may type at the seam. So the update is
// dropped, unless the edit only adds letters to the stretch before. Those stay by their left neighbour, as a held key needs.

import { Builder, opLength, type Delta } from "./delta.js";
import { setsInlineContent } from "./lines.js";
import type { Change } from "./manuscript.js";
import type { Answer, Update } from "./messages.js";
import type { Move } from "./moves.js";

export interface Crossing {
  patch: Delta;
  moves?: Move[];
}

interface Past extends Pick<Answer, "erasures"> {
  update: Crossing;
  placed: Delta;
}

/** One of an update's retains. `from` is where it starts in the old text, and `to` in the new. */
interface Stretch {
  index: number;
  from: number;
  to: number;
  length: number;
  isPlain: boolean;
  growth: number;
}

function stretchesOf(patch: Delta): Stretch[] {
  const stretches: Stretch[] = [];
  let [from, to] = [0, 0];
  for (const [index, op] of [...patch, { retain: Infinity }].entries()) {
    const length = opLength(op);
    if (op.retain !== undefined) stretches.push({ index, from, to, length, isPlain: !op.attributes, growth: 0 });
    if (op.insert === undefined) from += length;
    if (op.delete === undefined) to += length;
  }
  return stretches;
}

/** Reports whether a patch inserts among the ops that follow, or precede, one of its retains. */
function insertsBeside(patch: Delta, { index }: Stretch, side: 1 | -1): boolean {
  do index += side;
  while (patch[index] && !patch[index].retain && !patch[index].insert);
  return !!patch[index]?.insert;
}

/**
 * Returns an update as it applies after an edit, with the same ops, or nothing if the two touch. `placed` is the edit's
 * typing and deleting where that is after the update, and such of its formatting as is in text that stays.
 */
export function pastEdit(update: Crossing, edit: Delta): Past | undefined {
  const stretches = stretchesOf(update.patch);
  const placed = new Builder();
  let [at, done, i] = [0, 0, 0];
  for (const [k, op] of edit.entries()) {
    const n = op.retain ?? op.delete ?? 0;
    const [start, end] = [at, (at += n)];
    if (op.retain && !op.attributes) continue;
    // The engine merges each value of an inline node by the one that it replaced, so the page must not go back to one that lacks its own.
    const setsToo = (s: Stretch) =>
      s.from < end && start < s.from + s.length && setsInlineContent(update.patch[s.index] ?? {});
    if (op.retain && setsInlineContent(op) && stretches.some(setsToo)) return undefined;
    while (stretches[i].from + stretches[i].length < end || (op.insert && !stretches[i].isPlain)) i++;
    const stretch = stretches[i];
    if (start < stretch.from && op.retain) continue;
    if (start < stretch.from) return undefined;
    if (op.insert) {
      const onlyAddsLetters = !op.insert.startsWith("\n") && !edit[k + 1]?.delete;
      const [isFirst, isLast] = [start === stretch.from, start === stretch.from + stretch.length];
      if (isFirst && insertsBeside(update.patch, stretch, -1)) return undefined;
      if (isLast && !onlyAddsLetters && insertsBeside(update.patch, stretch, 1)) return undefined;
    }
    if (!op.retain) stretch.growth += op.insert ? opLength(op) : -n;
    placed.push({ retain: stretch.to + start - stretch.from - done }).push(op);
    done = stretch.to + end - stretch.from;
  }

  const patch = [...update.patch];
  const grown = stretches.filter(({ growth, index }) => growth !== 0 && index < patch.length);
  for (const { index, length, growth } of grown) patch[index] = { ...patch[index], retain: length + growth };
  const shift = (position: number, side: "from" | "to") =>
    grown.reduce(
      (moved, stretch) => moved + (stretch[side] + stretch.length <= position ? stretch.growth : 0),
      position,
    );
  const moves = update.moves?.map(({ from, to, length }) => ({
    from: shift(from, "from"),
    to: shift(to, "to"),
    length,
  }));
  return { update: { patch, moves }, placed: placed.done() };
}

type Erasure = NonNullable<Answer["erasures"]>[number];

/** Finds the op that deletes all of some characters of the old text, or that inserts all of some of the new. */
function erasureIn(patch: Delta, kind: "delete" | "insert", offset: number, n: number): Erasure | undefined {
  for (const [index, op] of patch.entries()) {
    const length = op.retain ?? (op[kind] ? opLength(op) : 0);
    if (offset < length) return op[kind] && offset + n <= length ? { op: index, offset, n } : undefined;
    offset -= length;
  }
  return undefined;
}

/** Does as `pastEdit` for an edit that only deletes some of what the update deletes or moves. */
export function pastErasure(update: Crossing, edit: Delta): Past | undefined {
  const [at, n] = [edit[0].retain ?? 0, edit.at(-1)!.delete];
  if (!n || edit.length > (at > 0 ? 2 : 1) || edit[0].attributes) return undefined;
  const move = update.moves?.find(({ from, length }) => from < at + n && at < from + length);
  if (move && (at < move.from || at + n > move.from + move.length)) return undefined;
  const arrival = move ? move.to + at - move.from : Infinity;
  const [deleted, inserted] = [erasureIn(update.patch, "delete", at, n), erasureIn(update.patch, "insert", arrival, n)];
  if (!deleted || (move && !inserted)) return undefined;

  const patch = update.patch.with(deleted.op, { delete: update.patch[deleted.op].delete! - n });
  if (inserted) {
    const op = patch[inserted.op];
    patch[inserted.op] = { ...op, insert: [...op.insert!].toSpliced(inserted.offset, n).join("") };
  }
  const moves = update.moves
    ?.map((each) => ({
      from: each.from - (each.from > at ? n : 0),
      to: each.to - (each.to > arrival ? n : 0),
      length: each.length - (each === move ? n : 0),
    }))
    .filter(({ length }) => length > 0);
  const placed = new Builder().concat(inserted ? [{ retain: arrival }, { delete: n }] : []).done();
  return { update: { patch, moves }, placed, erasures: inserted ? [deleted, inserted] : [deleted] };
}

/**
 * Returns what an update changes in a page that has made some edits since, and so many selects in all; or nothing if it must be
 * dropped. `retains` and `erasures` are for the answer, and `placed` are the edits after the update.
 */
export function fit(
  update: Update,
  edits: readonly { patch: Delta }[],
  selects: number,
): ({ change: Change; placed: Delta[] } & Pick<Answer, "retains" | "erasures">) | undefined {
  let fitted: Crossing = update;
  const placed: Delta[] = [];
  const erasures: Erasure[] = [];
  for (const { patch } of edits) {
    let past = patch.length > 0 ? pastEdit(fitted, patch) : { update: fitted, placed: patch };
    if (update.again) past ??= pastErasure(fitted, patch);
    if (!past) return undefined;
    erasures.push(...(past.erasures ?? []));
    fitted = past.update;
    placed.push(past.placed);
  }
  const change: Change = { patch: update.patch, source: update.undo ? "undo" : "remote" };
  if (fitted.moves) change.moves = fitted.moves;
  if (fitted !== update) {
    change.patch = new Builder().concat(fitted.patch).done();
    return { change, retains: fitted.patch.flatMap((op) => op.retain ?? []), erasures, placed };
  }
  if (update.caret !== undefined && (update.undo || update.selects === selects)) change.caret = update.caret;
  return { change, placed };
}
