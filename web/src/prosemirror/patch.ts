// Builds a patch by going through the manuscript once, and saying what to keep and what to insert. What is passed over
// is deleted, unless the editor could not show it.

import { applyFormat, Builder, commonFormat, count, opLength, Reader } from "../delta.js";
import type { Attributes, Delta, Op } from "../delta.js";
import type { Move } from "../moves.js";
import { without } from "../suggestions/marks.js";
import { formatPath, isEndMarker, isMarkerMark } from "./blocks.js";
import { placeholder, type Codec } from "./codec.js";
import { lastWhere, type Layout, type PlacedBlock, type PlacedLeaf } from "./layout.js";

/** The marks of some types, less those that describe a block or an inline node. */
function inlineMarks(marks: Attributes = {}, isWanted: (type: string) => boolean): Attributes | undefined {
  const isInline = (type: string) => !isMarkerMark(type) && !/^atom(\.|$)/.test(type);
  const wanted = Object.entries(marks).filter(([type]) => isInline(type) && isWanted(type));
  return wanted.length > 0 ? Object.fromEntries(wanted) : undefined;
}

export class PatchBuilder {
  /** The offset in the old text up to which the patch is written. */
  at: number;
  /** Whether any marker is added, changed or deleted. */
  changesBlocks = false;
  /** Whether something was kept that the edit deleted. */
  refused = false;

  /** The blocks that it inserts again in another place. */
  readonly moves: Move[] = [];

  readonly #codec: Codec;
  readonly #blocks: readonly PlacedBlock[];
  readonly #out = new Builder();
  /** The length of the new text so far. */
  #length = 0;
  #surroundings?: { at: number; marks?: Attributes };

  constructor(codec: Codec, layout: Layout, start: number) {
    this.#codec = codec;
    this.#blocks = layout.blocks;
    this.#push({ retain: start });
    this.at = start;
  }

  #push(op: Op) {
    this.#out.push(op);
    if (op.delete === undefined) this.#length += opLength(op);
  }

  keepText(offset: number, length: number, change?: Attributes) {
    this.passTo(offset);
    this.#push({ retain: length, attributes: change });
    this.at += length;
  }

  /**
   * Formatting that spans several blocks leaves out the markers between them, and so takes a mark for each block. One mark
   * would be smaller, but would also cover a paragraph that a co-editor is adding there.
   */
  keepMarker(offset: number, change?: Attributes) {
    this.passTo(offset);
    this.#push({ retain: 1, attributes: change });
    this.changesBlocks ||= change !== undefined;
    this.at++;
  }

  // New characters must not punch holes in marks that the editor does not show on them. Each hole would cost a mark, and
  // keep a co-editor's text out of the range.

  /** With `original`, the text has been moved from there, and keeps the hidden marks that it had instead. */
  insertText(text: Delta, original?: Delta) {
    const reader = new Reader(text);
    const source = new Reader(original ?? []);
    while (!reader.done) {
      const n = Math.min(reader.left, source.left);
      const { insert, attributes } = reader.take(n);
      const inherited = original ? source.take(n).attributes : this.#marksAround();
      const hidden = inlineMarks(inherited, (type) => !this.#codec.showsMark(type));
      this.#push({ insert, attributes: applyFormat(attributes, hidden, "insert") });
    }
  }

  insertMarker(marks: Attributes) {
    const inherited = inlineMarks(this.#marksAround(), () => true);
    this.#push({ insert: "\n", attributes: applyFormat(inherited, marks, "insert") });
    this.changesBlocks = true;
  }

  /** Inserts a block as it is stored, but in other containers. */
  insertMoved({ shown, start, textStart, end }: PlacedLeaf, containers: Attributes) {
    const { marker, text } = shown.block!;
    this.moves.push({ from: start, to: this.#length, length: end - start });
    const attributes = { ...without(marker, (type) => /^in(\.|$)/.test(type)), ...containers };
    this.#push({ insert: "\n", attributes: Object.keys(attributes).length > 0 ? attributes : undefined });
    for (const op of end > textStart ? text : []) this.#push(op);
    this.changesBlocks = true;
  }

  /** The marks that the characters on both sides have. */
  #marksAround(): Attributes | undefined {
    if (this.#surroundings?.at !== this.at) {
      this.#surroundings = { at: this.at, marks: commonFormat(this.#marksAt(this.at - 1), this.#marksAt(this.at)) };
    }
    return this.#surroundings.marks;
  }

  #marksAt(offset: number): Attributes | undefined {
    const placed = this.#blocks[this.#indexAt(offset)];
    if (!placed) return undefined;
    if (offset < placed.textStart) return placed.block.marker;
    const reader = new Reader(placed.block.text);
    reader.read(offset - placed.textStart);
    return reader.op.attributes;
  }

  #indexAt(offset: number): number {
    return lastWhere(this.#blocks, (placed) => placed.start <= offset);
  }

  /** The end markers that have not been passed, up to an offset. */
  *endMarkersBefore(limit: number): Iterable<PlacedBlock> {
    for (let i = Math.max(0, this.#indexAt(this.at)); this.#blocks[i]?.start < limit; i++) {
      if (this.#blocks[i].start >= this.at && isEndMarker(this.#blocks[i].block)) yield this.#blocks[i];
    }
  }

  /** Deletes up to a leaf that stays. If its text hangs on an end marker, so does that. */
  passToLeaf(leaf: PlacedLeaf) {
    const { block } = leaf.shown;
    if (block && isEndMarker(block) && this.at <= leaf.start) this.keepMarker(leaf.start);
    else this.passTo(leaf.start);
  }

  /** Deletes up to an offset. */
  passTo(offset: number) {
    if (offset <= this.at) return;
    const first = this.#indexAt(this.at);
    const passed = this.#blocks.slice(first, this.#indexAt(offset - 1) + 1);
    const deleted = passed.map(
      (placed, i) => this.at < placed.textStart && this.#mayDeleteMarker(placed, this.#blocks[first + i - 1]),
    );
    const deletesBlocks = deleted.includes(true);
    this.changesBlocks ||= deletesBlocks;
    passed.forEach((placed, i) => {
      if (this.at < placed.textStart) {
        // End markers go with the blocks around them.
        const goes = deleted[i] || (deletesBlocks && isEndMarker(placed.block) && this.#knowsAll(placed));
        this.#push(goes ? { delete: 1 } : { retain: 1 });
        this.at++;
      }
      this.#deleteText(placed, Math.min(offset, placed.end));
    });
  }

  #knowsAll({ block }: PlacedBlock): boolean {
    return block.path.every((step) => this.#codec.containerType(step.type));
  }

  /** A marker stays if its type is not shown, or if it is the first in a container that is not. */
  #mayDeleteMarker(placed: PlacedBlock, previous: PlacedBlock | undefined): boolean {
    if (!placed.leaf) return false;
    if (isEndMarker(placed.block)) return this.#knowsAll(placed);
    const { path } = placed.block;
    const depth = path.findLastIndex((step) => !this.#codec.containerType(step.type)) + 1;
    const opensHidden = formatPath(path.slice(0, depth)) !== formatPath(previous?.block.path.slice(0, depth) ?? []);
    const stays = opensHidden || !!placed.leaf.shown.standsIn;
    this.refused ||= stays;
    return !stays;
  }

  #deleteText({ block, leaf, textStart }: PlacedBlock, end: number) {
    const hiddenAtoms = leaf?.shown.hiddenAtoms;
    if (!hiddenAtoms) this.#push(leaf ? { delete: end - this.at } : { retain: end - this.at });
    else {
      const reader = new Reader(block.text);
      reader.read(this.at - textStart);
      for (const { insert, attributes } of reader.read(end - this.at)) {
        for (const part of insert!.split(/(\ufffc)/)) {
          const stays = part === placeholder && hiddenAtoms.has(attributes!);
          this.#push(stays ? { retain: 1 } : { delete: count(part) });
          this.refused ||= stays;
        }
      }
    }
    this.at = end;
  }

  done(): Delta {
    return this.#out.done();
  }
}
