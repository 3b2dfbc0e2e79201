// A selection is a set of characters. ProseMirror has only a range, which takes in what co-editors type inside it. That is
// copied and moved with the rest. But it is not deleted with it, just as if the deletion had been made before it came.

import { Builder, opLength, textOf, type Delta } from "../delta.js";
import type { Lines } from "../lines.js";
import { followRange, type Move } from "../moves.js";

export type Stretch = [from: number, to: number];

/** The characters that a writer has selected. */
export interface Chosen {
  stretches: Stretch[];
  /** Those deleted since, which an undo may bring back: as if it was deleted forwards, and as if backwards. */
  gone: string[];
}

/** Follows them through a change to some lines. */
export function followChosen(
  { stretches: chosen, gone }: Chosen,
  lines: Lines,
  change: { patch: Delta; moves?: Move[] },
): Chosen {
  let [at, deleted] = [0, ""];
  for (const op of change.patch) {
    const start = at;
    at += op.retain ?? op.delete ?? 0;
    for (const [from, to] of op.delete ? chosen : [])
      if (from < at && start < to) deleted += textOf(lines.slice(Math.max(from, start), Math.min(to, at)));
  }
  const joined: Stretch[] = [];
  for (const [from, to] of chosen.flatMap((stretch) => followRange(change, ...stretch)).sort(([a], [b]) => a - b)) {
    if (joined.at(-1)?.[1] === from) joined.at(-1)![1] = to;
    else joined.push([from, to]);
  }
  return { stretches: joined, gone: [(gone[0] ?? "") + deleted, deleted + (gone[1] ?? "")] };
}

/**
 * If a patch deletes words in a range that were not chosen, this returns one that spares those, and the offset for the cursor.
 * A paragraph break alone is not spared, nor what a command inserts again as it rebuilds some blocks.
 */
export function sparingOthers(
  lines: Lines,
  patch: Delta,
  [start, end]: Stretch,
  { stretches: chosen, gone }: Chosen,
  isPasted: boolean,
) {
  if (!deletesOnlyUpTo(lines, patch, end)) return undefined;
  const inserted = isPasted ? "" : textOf(patch);
  const isRebuilt = (words: string) => words.split(/[\n\u2028]/).every((line) => inserted.includes(line));
  const isNew = (words: string) => /[^\n]/.test(words) && !gone.some((text) => text.includes(words));
  const others = [...chosen, [end]]
    .map(([to], i): Stretch => [Math.max(start, chosen[i - 1]?.[1] ?? 0), Math.min(end, to)])
    .filter(([from, to]) => from < to && isNew(textOf(lines.slice(from, to))));
  const out = new Builder();
  let [was, now, isSpared] = [0, 0, false];
  let cursor: number | undefined;
  for (const op of patch) {
    const next = was + (op.retain ?? op.delete ?? 0);
    if (op.delete) {
      cursor ??= now;
      for (const [from, to] of others) {
        const [first, last] = [Math.max(from, was), Math.min(to, next)];
        if (first >= last || isRebuilt(textOf(lines.slice(first, last)))) continue;
        out.push({ delete: first - was }).push({ retain: last - first });
        [was, now, isSpared] = [last, now + last - first, true];
      }
      out.push({ delete: next - was });
    } else {
      out.push(op);
      now += opLength(op);
      if (op.insert) cursor = now;
    }
    was = next;
  }
  return isSpared ? { patch: out.done(), cursor } : undefined;
}

/** A command that deletes the cell or note around the selection leaves no place for spared words. */
function deletesOnlyUpTo(lines: Lines, patch: Delta, end: number): boolean {
  let at = 0;
  return patch.every((op) => {
    at += op.retain ?? op.delete ?? 0;
    return (
      !op.delete || at <= end || !lines.slice(Math.max(end, at - op.delete), at).some((part) => part.attributes?.end)
    );
  });
}
