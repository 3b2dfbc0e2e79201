// Releases 1.0 and 1.1 stored a verdict that drops text as the mark `dropped`, with a fingerprint of the words and the
// suggestions on them. That text does not show for as long as the fingerprint fits.
//
// The first writer to catch up turns those marks into Hides (internal/replica/verdicts.go). This file is for until then: a
// laptop that is still offline, or a book that nobody has done more than read. blocks/dropped.go is its twin in Go.

import { Builder, count, Reader, type Delta, type Op } from "../delta.js";
import { hash } from "../hash.js";
import type { Block } from "../prosemirror/blocks.js";
import { remember } from "../remember.js";
import { kinds, markerSuggestion, namesOf } from "./marks.js";

/** A range of offsets. */
export interface Gap {
  from: number;
  to: number;
}

/** A block's marker, if it has one, and its text. */
export const opsOf = ({ marker, text }: Block): Delta =>
  marker ? [{ insert: "\n", attributes: marker }, ...text] : text;

export const lengthOf = (block: Block): number => block.textLength + (block.marker ? 1 : 0);

/** Two rounds of FNV-1a over the code points of some text, and of its suggestions wherever those change. */
function fingerprint(ops: Delta): string {
  let [described, last] = ["", ""];
  for (const op of ops) {
    const suggestions = spellSuggestions(op);
    if (suggestions !== last) described += `\0${suggestions}\0`;
    described += op.insert;
    last = suggestions;
  }
  return hash(described);
}

function spellSuggestions({ insert, attributes = {} }: Op): string {
  if (insert !== "\n")
    return kinds
      .toSorted()
      .flatMap((kind) =>
        namesOf(attributes, kind)
          .toSorted(byCodePoints)
          .map((name) => kind + name),
      )
      .join("");
  const types = Object.keys(attributes).filter((type) => markerSuggestion.test(type));
  return types
    .sort()
    .map((type) => type + (typeof attributes[type] === "string" ? attributes[type] : ""))
    .join("");
}

/** Go's order of strings. JavaScript's own puts an emoji before U+FF21. */
function byCodePoints(a: string, b: string): number {
  let i = 0;
  while (i < a.length && a[i] === b[i]) i++;
  return (a.codePointAt(i) ?? -1) - (b.codePointAt(i) ?? -1);
}

/** Neighbouring characters of one block that have the same name in `dropped`. */
interface Run extends Gap {
  name: string;
  /** Whether the name is `ID:FINGERPRINT` and the fingerprint fits. */
  hides: boolean;
}

const runs = new WeakMap<Block, Run[]>();

/** A block's runs in the order of their starts, with offsets from its own start. */
function runsIn(block: Block): Run[] {
  if (!block.hasDropped) return [];
  return remember(runs, block, () => {
    const found: (Gap & { name: string; ops: Delta })[] = [];
    let at = 0;
    for (const op of opsOf(block)) {
      const end = at + count(op.insert!);
      for (const name of namesOf(op.attributes, "dropped")) {
        let run = found.findLast((run) => run.name === name && run.to === at);
        if (!run) found.push((run = { name, from: at, to: at, ops: [] }));
        run.ops.push(op);
        run.to = end;
      }
      at = end;
    }
    return found.map(({ ops, ...run }) => ({ ...run, hides: run.name.endsWith(`:${fingerprint(ops)}`) }));
  });
}

/** What is left of one block. If its marker is hidden, it has none. */
interface Remainder {
  block: Block;
  gaps: Gap[];
}

const remainders = new WeakMap<Block, Remainder>();

export function remainderOf(block: Block): Remainder {
  return remember(remainders, block, () => {
    const gaps: Gap[] = [];
    for (const { from, to, hides } of runsIn(block)) {
      const last = gaps.at(-1);
      if (hides && last && from <= last.to) last.to = Math.max(last.to, to);
      else if (hides) gaps.push({ from, to });
    }
    if (gaps.length === 0) return { block, gaps };

    const reader = new Reader(opsOf(block));
    const ops: Delta = [];
    let [at, left] = [0, lengthOf(block)];
    for (const { from, to } of gaps) {
      ops.push(...reader.read(from - at));
      reader.read(to - from);
      left -= to - from;
      at = to;
    }
    ops.push(...reader.read(Infinity));
    const hasMarker = !!block.marker && gaps[0].from > 0;
    const text = new Builder().concat(ops.slice(hasMarker ? 1 : 0)).done();
    if (hasMarker) return { block: { ...block, text, textLength: left - 1 }, gaps };
    return { block: { path: [], text, textLength: left }, gaps };
  });
}

const joins = new WeakMap<Block, { head: Block; joined: Block }>();

function join(head: Block, tail: Block): Block {
  const known = joins.get(tail);
  if (known?.head === head) return known.joined;
  const text = new Builder().concat(head.text).concat(tail.text).done();
  const joined = { ...head, text, textLength: head.textLength + tail.textLength };
  joins.set(tail, { head, joined });
  return joined;
}

/** Returns the blocks as they read, and what is hidden. A block that reads as it did last time is the same object. */
export function hideDropped(stored: readonly Block[]): { blocks: readonly Block[]; hidden: Hidden } {
  if (!stored.some((block) => block.hasDropped)) return { blocks: stored, hidden: new Hidden([]) };
  const blocks: Block[] = [];
  const all: Gap[] = [];
  let start = 0;
  for (const whole of stored) {
    const { block, gaps } = remainderOf(whole);
    for (const { from, to } of gaps) all.push({ from: start + from, to: start + to });
    start += lengthOf(whole);
    if (block.marker) blocks.push(block);
    else if (block.textLength > 0) blocks.push(blocks.length > 0 ? join(blocks.pop()!, block) : block);
  }
  return { blocks, hidden: new Hidden(all) };
}

/** Translates between offsets in a manuscript, and in what shows of it. */
export class Hidden {
  constructor(readonly gaps: readonly Gap[]) {}

  toShown(offset: number): number {
    let shown = offset;
    for (const { from, to } of this.gaps) {
      if (from >= offset) break;
      shown -= Math.min(to, offset) - from;
    }
    return shown;
  }

  /** Where text is hidden, this gives the offset before it. */
  toStored(shown: number): number {
    let offset = shown;
    for (const { from, to } of this.gaps) {
      if (from >= offset) break;
      offset += to - from;
    }
    return offset;
  }

  /** Turns a patch to what shows into one to the manuscript, which leaves hidden text alone. */
  widen(patch: Delta): Delta {
    if (this.gaps.length === 0) return patch;
    const [reader, out] = [new Reader(patch), new Builder()];
    let [at, next] = [0, 0];
    while (!reader.done) {
      const gap = this.gaps[next] ?? { from: Infinity };
      if (reader.op.insert) out.push(reader.take());
      else if (at === gap.from) {
        out.push({ retain: gap.to - gap.from });
        at = gap.to;
        next++;
      } else {
        const n = Math.min(reader.left, gap.from - at);
        out.push(reader.take(n));
        at += n;
      }
    }
    return out.done();
  }
}
