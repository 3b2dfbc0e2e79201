// A manuscript as a list of blocks, and those grouped into containers. No schema is involved. See docs/blocks.md.

import { sameFormat, type Attributes, type Delta } from "../delta.js";
import type { Line } from "../lines.js";

/** One container in a marker's path. */
export interface Step {
  readonly type: string;
  readonly id: string;
}

/** A marker and the text up to the next one. The same object stands for it until either changes. */
export interface Block {
  /** The marks on its marker. Only the first block of a manuscript can lack one. */
  readonly marker?: Attributes;
  readonly path: readonly Step[];
  readonly text: Delta;
  readonly textLength: number;
}

/** The blocks that one container holds. */
export interface Group {
  readonly step: Step;
  /** Its first marker, which gives its attributes. */
  readonly marker: Attributes;
  readonly children: Item[];
}

/** A block to be shown. With `textOnly`, its text is shown as a paragraph that has no marker of its own. */
export interface Entry {
  readonly block: Block;
  readonly textOnly?: boolean;
}

export type Item = Group | Entry;

export const isGroup = (item: Item): item is Group => "step" in item;

export const isEndMarker = (block: Block): boolean => block.marker?.end === true;

/** Reports whether a type of mark belongs on a marker, rather than on text. */
export const isMarkerMark = (type: string): boolean => /^(block|in|end)(\.|$)/.test(type);

const maxDepth = 64;

export function parsePath(path: unknown): Step[] {
  if (typeof path !== "string") return [];
  const steps: Step[] = [];
  for (const part of path.split("/")) {
    const [, type, id] = /^([^:]+):([A-Za-z0-9]+)$/.exec(part) ?? [];
    if (!type || steps.length === maxDepth) continue;
    try {
      steps.push({ type: decodeURIComponent(type), id });
    } catch {
      // A step that is not properly encoded is skipped like any other malformed one.
    }
  }
  return steps;
}

export const formatPath = (path: readonly Step[]): string =>
  path.map(({ type, id }) => `${encodeURIComponent(type)}:${id}`).join("/");

const sameStep = (a?: Step, b?: Step) => a?.id === b?.id && a?.type === b?.type;

// A line ends with its "\n", so a block is the last character of one line and the rest of the next.
const blockOfLine = new WeakMap<Line, Block>();
const emptyBlockAfter = new WeakMap<Line, Block>();

export function blocksOf(lines: readonly Line[]): Block[] {
  const blocks: Block[] = [];
  let marker: Attributes | undefined;
  for (const line of lines) {
    let block = blockOfLine.get(line);
    if (!block || !sameMarker(block.marker, marker)) {
      block = makeBlock(marker, line);
      blockOfLine.set(line, block);
    }
    if (marker || block.textLength > 0) blocks.push(block);
    marker = line.style;
  }
  if (marker) {
    const last = lines.at(-1)!;
    if (!emptyBlockAfter.has(last)) emptyBlockAfter.set(last, makeBlock(marker, { ops: [], length: 0 }));
    blocks.push(emptyBlockAfter.get(last)!);
  }
  return blocks;
}

const sameMarker = (a?: Attributes, b?: Attributes) => a === b || (!!a && !!b && sameFormat(a, b));

function makeBlock(marker: Attributes | undefined, line: Line): Block {
  const path = parsePath(marker?.in);
  if (!line.style) return { marker, path, text: line.ops, textLength: line.length };
  const text = line.ops.slice(0, -1);
  const last = line.ops.at(-1)!;
  if (last.insert !== "\n") text.push({ ...last, insert: last.insert!.slice(0, -1) });
  return { marker, path, text, textLength: line.length - 1 };
}

const entries = new WeakMap<Block, Entry>();
const groups = new WeakMap<Block, { blocks: Block[]; group: Group }>();

/** The containers that a block is shown in. The text after an end marker is outside the container that it ends. */
const shownPath = (block: Block) => (isEndMarker(block) ? block.path.slice(0, -1) : block.path);

/** Returns the top-level items. One whose blocks have not changed is the very same object as last time. */
export function itemsOf(all: readonly Block[]): Item[] {
  const blocks = all.filter((block) => block.textLength > 0 || !isEndMarker(block));
  const items: Item[] = [];
  for (let from = 0, to = 1; from < blocks.length; from = to++) {
    const outermost = shownPath(blocks[from])[0];
    if (!outermost) {
      items.push(entryFor(blocks[from]));
      continue;
    }
    while (to < blocks.length && sameStep(shownPath(blocks[to])[0], outermost)) to++;
    items.push(groupFor(blocks.slice(from, to)));
  }
  return items;
}

function entryFor(block: Block): Entry {
  let entry = entries.get(block);
  if (!entry) entries.set(block, (entry = { block, textOnly: isEndMarker(block) || !block.marker }));
  return entry;
}

/** Nests blocks that all have the same outermost container. */
function groupFor(blocks: Block[]): Group {
  const known = groups.get(blocks[0]);
  if (known?.blocks.length === blocks.length && known.blocks.every((block, i) => block === blocks[i])) {
    return known.group;
  }
  const open: Group[] = [];
  for (const block of blocks) {
    const path = shownPath(block);
    let shared = 0;
    while (shared < open.length && sameStep(open[shared].step, path[shared])) shared++;
    open.length = shared;
    for (const step of path.slice(shared)) {
      const group: Group = { step, marker: block.marker!, children: [] };
      open.at(-1)?.children.push(group);
      open.push(group);
    }
    open.at(-1)!.children.push(entryFor(block));
  }
  groups.set(blocks[0], { blocks, group: open[0] });
  return open[0];
}
