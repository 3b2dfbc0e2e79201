// Footnotes, as far as verdicts must know of them.

import { opLength, type Attributes } from "../delta.js";
import type { Lines } from "../lines.js";
import { blocksOf, isEndMarker, type Block } from "../prosemirror/blocks.js";
import { opsOf } from "./dropped.js";
import type { Piece } from "./find.js";

/** The id of the note that a character refers to, if it is a reference. */
export const citedBy = (marks?: Attributes) => (marks?.atom === "footnoteReference" ? marks["atom.id"] : undefined);

const containerOf = ({ path }: Block) => path.findLast(({ type }) => type === "footnote")?.id;

/** The id of the note that a block is in, if any. An end marker does not say. */
export const noteAround = (block: Block) => block.marker?.[`in.${containerOf(block)}.id`];

/**
 * Takes the pieces that are being accepted. A note's deletion is turned down if it would leave a reference without one. Words that
 * have been moved out of it still go, since they are only copies.
 */
export function sparingCitedNotes(lines: Lines, pieces: Piece[]): Piece[] {
  const struck = pieces.filter(({ mark }) => mark.kind === "deletion");
  if (!struck.some(({ text, block }) => text === "\n" && containerOf(block))) return pieces;
  const dropped = new Set(struck.map(({ from }) => from));
  const [cited, staying] = [new Set<unknown>(), new Set<unknown>([undefined])];
  const blocks = blocksOf(lines.all);
  let at = 0;
  for (const block of blocks) {
    for (const op of opsOf(block)) {
      if (!dropped.has(at)) cited.add(citedBy(op.attributes));
      if (!dropped.has(at)) staying.add(noteAround(block));
      at += opLength(op);
    }
  }
  const spared = new Set<Block>();
  let open: string | undefined;
  for (const block of blocks) {
    const id = noteAround(block);
    if (cited.has(id) && !staying.has(id)) open = containerOf(block);
    staying.add(id);
    if (block.path.some((step) => step.id === open)) spared.add(block);
    if (!spared.has(block) || (isEndMarker(block) && block.path.at(-1)!.id === open)) open = undefined;
  }
  const kept = (piece: Piece): Piece => ({ ...piece, mark: { ...piece.mark, kind: "insertion" } });
  const copies = new Set(struck.filter(({ mark }) => mark.move).map(({ from }) => from));
  const isSpared = ({ mark, block, from }: Piece) => mark.kind === "deletion" && spared.has(block) && !copies.has(from);
  return pieces.map((piece) => (isSpared(piece) ? kept(piece) : piece));
}
