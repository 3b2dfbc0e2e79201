// Where each block of a document is, in ProseMirror's positions and in the manuscript's.

import type { Node } from "prosemirror-model";
import { count, indexAt } from "../delta.js";
import { isEndMarker, type Block } from "./blocks.js";
import type { Reading } from "./read.js";
import type { Shown } from "./shown.js";

/** A container at one place in a document. */
export interface Frame {
  readonly node: Node;
  readonly parent?: Frame;
  /** Its index among its parent's children, and the sibling just before it if that is a container too. */
  readonly index: number;
  readonly previous?: Frame;
  /** The containers among its children. */
  readonly frames: Frame[];
  readonly shown?: Shown;
}

/** A block without blocks in it, at one place in a document. */
export interface Leaf {
  readonly node: Node;
  readonly pos: number;
  readonly parent?: Frame;
  /** The index of the top-level node that it is in. */
  readonly top: number;
}

/** A leaf of a document that shows a manuscript. */
export interface PlacedLeaf extends Leaf {
  readonly shown: Shown;
  /** The offset of its marker or of the end marker that its text hangs on; or else of its text, or where that would go. */
  start: number;
  textStart: number;
  end: number;
}

/** Lists the leaves in some top-level nodes, the first of which is at a position. `shown` runs parallel to them. */
export function leavesOf(nodes: readonly Node[], pos: number, shown?: readonly Shown[]): PlacedLeaf[] {
  const leaves: PlacedLeaf[] = [];
  const visit = (nodes: readonly Node[], pos: number, shown?: readonly Shown[], parent?: Frame, top?: number) => {
    let previous: Frame | undefined;
    for (let index = 0; index < nodes.length; index++) {
      const node = nodes[index];
      if (node.isTextblock || node.childCount === 0) {
        leaves.push({
          node,
          pos,
          parent,
          top: top ?? index,
          shown: shown?.[index] as Shown,
          start: 0,
          textStart: 0,
          end: 0,
        });
        previous = undefined;
      } else {
        previous = { node, parent, index, previous, frames: [], shown: shown?.[index] };
        parent?.frames.push(previous);
        visit(node.children, pos + 1, shown?.[index].children, previous, top ?? index);
      }
      pos += node.nodeSize;
    }
  };
  visit(nodes, pos, shown);
  return leaves;
}

/** The containers around a leaf or container, outermost first. */
export function ancestorsOf({ parent }: Leaf | Frame): Frame[] {
  const frames: Frame[] = [];
  for (; parent; parent = parent.parent) frames.push(parent);
  return frames.reverse();
}

/** Returns the index of the last item for which a test holds, given that it holds for all before that; or -1. */
export function lastWhere<T>(items: readonly T[], test: (item: T) => boolean): number {
  let [low, high] = [0, items.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (test(items[middle])) low = middle + 1;
    else high = middle;
  }
  return low - 1;
}

/** The number of characters in a text block before a position in its content. */
export function charactersBefore(block: Node, pos: number): number {
  let n = 0;
  for (const child of block.children) {
    if (pos <= 0) break;
    n += child.isText ? count(child.text!.slice(0, pos)) : 1;
    pos -= child.nodeSize;
  }
  return n;
}

function positionAfter(block: Node, characters: number): number {
  let pos = 0;
  for (const child of block.children) {
    const n = child.isText ? count(child.text!) : 1;
    if (characters < n) return pos + (child.isText ? indexAt(child.text!, characters) : 0);
    characters -= n;
    pos += child.nodeSize;
  }
  return pos;
}

/** A block at one place in a manuscript. */
export interface PlacedBlock {
  readonly block: Block;
  readonly start: number;
  readonly textStart: number;
  readonly end: number;
  /** The leaf that shows its text, or else its marker. End markers have none. */
  leaf?: PlacedLeaf;
}

/** A document that equals a reading of a manuscript. The offsets of its leaves and blocks do not count hidden text. */
export class Layout {
  readonly leaves: readonly PlacedLeaf[];
  readonly blocks: readonly PlacedBlock[];

  constructor(
    readonly doc: Node,
    readonly reading: Reading,
  ) {
    let offset = 0;
    this.blocks = reading.blocks.map((block) => {
      const start = offset;
      const textStart = start + (block.marker ? 1 : 0);
      offset = textStart + block.textLength;
      return { block, start, textStart, end: offset, leaf: undefined };
    });

    // Leaves are in the order of their blocks.
    this.leaves = leavesOf(doc.children, 0, reading.top);
    let [next, end] = [0, 0];
    for (const leaf of this.leaves) {
      const { block, hasMarker, borrowsMarker } = leaf.shown;
      if (!block) {
        leaf.start = leaf.textStart = leaf.end = end;
        continue;
      }
      while (this.blocks[next].block !== block) next++;
      const placed = this.blocks[next];
      placed.leaf = leaf;
      leaf.start = hasMarker || isEndMarker(block) ? placed.start : placed.textStart;
      leaf.textStart = placed.textStart;
      leaf.end = end = leaf.node.isTextblock && !borrowsMarker ? placed.end : placed.textStart;
    }
  }

  /** The leaf that a position is in, or else the last one before it. */
  leafAt(pos: number): PlacedLeaf | undefined {
    return this.leaves[lastWhere(this.leaves, (leaf) => leaf.pos < pos)];
  }

  /** Turns a ProseMirror position into an offset in the manuscript. */
  toOffset(pos: number): number {
    const leaf = this.leafAt(pos);
    return leaf ? this.reading.hidden.toStored(leaf.textStart + charactersBefore(leaf.node, pos - leaf.pos - 1)) : 0;
  }

  /** Turns an offset in the manuscript into a ProseMirror position. */
  toPosition(stored: number): number {
    const offset = this.reading.hidden.toShown(stored);
    let i = lastWhere(this.leaves, (leaf) => leaf.textStart <= offset);
    while (i > 0 && !this.leaves[i].shown.block) i--;
    const leaf = this.leaves[Math.max(i, 0)];
    if (!leaf?.node.isTextblock) return leaf?.pos ?? 0;
    return leaf.pos + 1 + positionAfter(leaf.node, Math.max(0, offset - leaf.textStart));
  }
}
