// A program that suggests "\n" means what Enter does in an editor, and need not know which containers it is in.

import { Builder, type Attributes, type Delta } from "../delta.js";
import type { Lines } from "../lines.js";
import { blocksOf, formatPath, isEndMarker, type Block, type Step } from "../prosemirror/blocks.js";
import { splitAtMarkers } from "./marks.js";

/** Puts each new marker that names no containers in those that it would otherwise cut in two. */
export function withinContainers(lines: Lines, patch: Delta): Delta {
  if (!patch.some((op) => op.insert?.includes("\n"))) return patch;
  const blocks = blocksOf(lines.all);
  const out = new Builder();
  let [at, i, end] = [0, -1, 0];
  for (const op of patch) {
    at += op.retain ?? op.delete ?? 0;
    for (; end < at && i + 1 < blocks.length; end += blocks[i].textLength + (blocks[i].marker ? 1 : 0)) i++;
    const marks = op.insert && i >= 0 && containerMarks(blocks[i], pathAt(blocks[i], at === end, blocks[i + 1]));
    if (!marks) out.push(op);
    for (const part of marks ? splitAtMarkers([op]) : []) {
      const isBare = part.insert === "\n" && !part.attributes?.in;
      out.push(isBare ? { ...part, attributes: { ...marks, ...part.attributes } } : part);
    }
  }
  return out.done();
}

/** The containers that have something on both sides of a place in a block. */
function pathAt(block: Block, isAtEnd: boolean, next?: Block): readonly Step[] {
  const path = isEndMarker(block) ? block.path.slice(0, -1) : block.path;
  const parting = isAtEnd ? path.findIndex((step, depth) => step.id !== next?.path[depth]?.id) : -1;
  return parting < 0 ? path : path.slice(0, parting);
}

function containerMarks({ marker = {} }: Block, path: readonly Step[]): Attributes | undefined {
  if (path.length === 0) return undefined;
  const isOfPath = (type: string) => path.some(({ id }) => type.startsWith(`in.${id}.`));
  return { ...Object.fromEntries(Object.entries(marker).filter(([type]) => isOfPath(type))), in: formatPath(path) };
}
