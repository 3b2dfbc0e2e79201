// An author's insertions and deletions that touch are one suggestion, as a replacement is. A move is not part of that, nor of
// another move, since it has its other half elsewhere:
//
//     [-Two.-][-Three.-]Four.[+Three.+]      a deletion, and the two halves of a move

import { isEndMarker } from "../prosemirror/blocks.js";
import type { Piece } from "./find.js";

/** Each block's words have a move of their own. The ids of those that one action has made are the same up to a dash. */
const actionOf = (move: string) => `moved ${/^\d+\.(\w+)-/.exec(move)?.[1] ?? ""}`;

const isWords = ({ text }: Piece) => text !== "\n" && text !== "";

/** Divides pieces that touch. What lies within a move's words belongs to that. */
export function byAction(pieces: Piece[]): Piece[][] {
  if (!pieces.some(({ mark }) => mark.move)) return [pieces];
  const halfOf = ({ mark }: Piece) => `${mark.kind} ${actionOf(mark.move!)}`;
  const ends = new Map(pieces.filter(({ mark }) => mark.move).map((piece) => [halfOf(piece), piece.to]));
  const movesAt = new Map<number, Piece[]>();
  for (const piece of pieces) if (piece.mark.move) movesAt.set(piece.from, [...(movesAt.get(piece.from) ?? []), piece]);

  const parts: Piece[][] = [[]];
  let [action, end]: [string | undefined, number] = [undefined, 0];
  for (const piece of pieces) {
    const moves = isWords(piece) ? (movesAt.get(piece.from) ?? []) : [];
    if (isWords(piece) && piece.from >= end) {
      const next = moves.length > 0 ? actionOf(moves[0].mark.move!) : "typed";
      if (action !== undefined && next !== action) parts.push(takeOpening(parts.at(-1)!, piece));
      action = next;
    }
    end = Math.max(end, ...moves.map((move) => ends.get(halfOf(move))!));
    parts.at(-1)!.push(piece);
  }
  return withSharedBreaksApart(parts);
}

/** A break that opens the words of several parts belongs to none, or a verdict on one would join the others to the block before. */
function withSharedBreaksApart(parts: Piece[][]): Piece[][] {
  const shared = new Set(
    parts
      .slice(1)
      .flatMap(([first], i) =>
        isWords(first) && parts[i].findLast(isWords)?.block === first.block ? first.block : [],
      ),
  );
  // The breaks of a table or a note are settled with that.
  const isShared = ({ text, block }: Piece) =>
    text === "\n" && shared.has(block) && !block.path.some(({ type }) => type === "table" || type === "footnote");
  return parts.flatMap((part) => [
    ...part.filter(isShared).map((piece) => [piece]),
    part.filter((piece) => !isShared(piece)),
  ]);
}

/** Takes from some pieces the break that opens the block of the next words, if that is suggested as those are. */
function takeOpening(before: Piece[], words: Piece): Piece[] {
  const opens = (piece: Piece) => !isWords(piece) && piece.block === words.block && !isEndMarker(piece.block);
  const first = before.findLastIndex((piece) => !opens(piece)) + 1;
  return before.slice(first).some(({ mark }) => mark.kind === words.mark.kind) ? before.splice(first) : [];
}
