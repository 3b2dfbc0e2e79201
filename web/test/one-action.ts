// Which suggestions one verdict settles, by docs/features.md. It is for referees, and shares no code with src/suggestions/ties.ts.

import type { Piece, Suggestion } from "../src/suggestions/find.js";

const wordsOf = ({ block }: Piece) => block.text.map(({ insert }) => insert).join("");

const isWholeParagraph = ({ block, mark, text }: Piece) =>
  /[^\n]/.test(text) && !mark.move && block.text.every(({ attributes }) => attributes?.[mark.kind]);

function columnEndedBy({ block: { marker, path }, mark, text }: Piece) {
  const endsCell = text === "\n" && marker?.end && ["tableCell", "tableHeader"].includes(path.at(-1)?.type ?? "");
  return endsCell && !mark.row && path.length >= 3 ? `${path.at(-3)!.id} ${path.at(-1)!.id}` : undefined;
}

function noteOf({ block: { marker, path }, attributes, text }: Piece) {
  if (text !== "\n") return attributes?.atom === "footnoteReference" ? attributes["atom.id"] : undefined;
  return marker?.[`in.${path.findLast(({ type }) => type === "footnote")?.id}.id`];
}

function areOneAction(a: Piece, b: Piece, all: Piece[]): boolean {
  const share = (name: (piece: Piece) => unknown, other = b) => name(a) !== undefined && name(a) === name(other);
  if (a.mark.move && b.mark.move && (a.mark.move === b.mark.move || a.from === b.from)) return true;
  if (a.mark.author !== b.mark.author) return false;
  if (share(columnEndedBy) || share(({ mark, block }) => mark.row && mark.row + block.path[0]?.id)) return true;
  const own = () => all.filter(({ mark }) => mark.author === a.mark.author);
  if (share(noteOf) && own().some((piece) => piece.text !== "\n" && share(noteOf, piece))) return true;
  const isTwin = (piece: Piece) => piece.mark.time === a.mark.time && isWholeParagraph(piece) && share(wordsOf, piece);
  if (a.mark.kind === b.mark.kind || a.block === b.block || !isTwin(a) || !isTwin(b)) return false;
  return (
    new Set(
      own()
        .filter(isTwin)
        .map(({ block }) => block),
    ).size === 2
  );
}

export function piecesTiedTo(chosen: Suggestion[], found: Map<Suggestion, Piece[]>): Piece[] {
  const all = [...found.values()].flat();
  const settled = new Set(chosen.map((suggestion) => found.get(suggestion)!));
  for (const own of settled)
    for (const other of found.values())
      if (!settled.has(other) && own.some((a) => other.some((b) => areOneAction(a, b, all)))) settled.add(other);
  return [...settled].flat();
}
