// What two sequences of code points have in common.

import { lastWhere } from "./layout.js";

/** Something of some length that was at one place and is now at another. */
export interface Span {
  was: number;
  now: number;
  length: number;
}

export type Range = [from: number, to: number];

export const marker = 10; // "\n"

/** Adds what two ranges share: their common start and end, and between those the blocks that each has exactly once. */
export function compare(a: number[], [i, endI]: Range, b: number[], [j, endJ]: Range, out: Span[], byBlocks = true) {
  const shorter = Math.min(endI - i, endJ - j);
  let [head, tail] = [0, 0];
  while (head < shorter && a[i + head] === b[j + head]) head++;
  while (head + tail < shorter && a[endI - 1 - tail] === b[endJ - 1 - tail]) tail++;
  if (head > 0) out.push({ was: i, now: j, length: head });
  [i, j, endI, endJ] = [i + head, j + head, endI - tail, endJ - tail];
  if (byBlocks && i < endI && j < endJ) compareByBlocks(a, [i, endI], b, [j, endJ], out);
  if (tail > 0) out.push({ was: endI, now: endJ, length: tail });
}

function compareByBlocks(a: number[], [i, endI]: Range, b: number[], [j, endJ]: Range, out: Span[]) {
  const anchors = commonBlocks(uniqueBlocks(a, [i, endI]), uniqueBlocks(b, [j, endJ]));
  for (const [nextI, nextJ] of [...anchors, [endI, endJ]]) {
    compare(a, [i, nextI], b, [j, nextJ], out, false);
    [i, j] = [nextI, nextJ];
  }
}

/** Returns where each block in a range starts, by a hash of its text, or -1 if several have that hash. */
function uniqueBlocks(codes: number[], [from, to]: Range): Map<number, number> {
  const starts = new Map<number, number>();
  for (let start = codes.indexOf(marker, from); start >= 0 && start < to;) {
    let [end, hash] = [start + 1, 0];
    for (; end < to && codes[end] !== marker; end++) hash = (Math.imul(hash, 31) + codes[end]) | 0;
    starts.set(hash, starts.has(hash) ? -1 : start);
    start = end;
  }
  return starts;
}

/** Returns the longest series of blocks that both sides have, in the same order. */
export function commonBlocks(a: Map<number, number>, b: Map<number, number>): [number, number][] {
  type Link = { was: number; now: number; previous?: Link };
  const best: Link[] = []; // for each length, the series that ends earliest in b
  for (const [hash, was] of a) {
    const now = b.get(hash) ?? -1;
    if (was < 0 || now < 0) continue;
    const longest = lastWhere(best, (link) => link.now < now);
    best[longest + 1] = { was, now, previous: best[longest] };
  }
  const series: [number, number][] = [];
  for (let link = best.at(-1); link; link = link.previous) series.push([link.was, link.now]);
  return series.reverse();
}

/** Returns what two wordings of one block share. Words stand in for blocks. */
export function commonWords(was: string, now: string): Span[] {
  const [a, b] = [was, now].map((text) => Array.from(text, (char) => (char === " " ? marker : char.codePointAt(0)!)));
  const spans: Span[] = [];
  compareByBlocks(a, [0, a.length], b, [0, b.length], spans);
  return spans;
}
