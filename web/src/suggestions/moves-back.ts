// Rejecting a move. The words go back in the place of their struck copy, and what has been done to that is done to them.

import { Builder, diffFormat, textOf, type Op } from "../delta.js";
import type { Lines } from "../lines.js";
import { followPosition } from "../moves.js";
import { commonWords } from "../prosemirror/compare.js";
import type { Piece } from "./find.js";
import { namesOf, suggestionsOn, type SuggestionMark } from "./marks.js";
import { firstRead, formatted, isOnlySuggested, markerBefore, movesOf, ownStyle, rankOf, replacing } from "./moves.js";
import { unsuggested, withMarker, type Moving, type Range, type Replacement } from "./moves.js";

/** The pieces of each move that has both its halves among some, in order. */
function halvesIn(pieces: Piece[]): Record<string, Piece[]>[] {
  const halves = new Map<string, Record<string, Piece[]>>();
  for (const piece of pieces.toSorted((a, b) => a.from - b.from)) {
    const { move, kind } = piece.mark;
    if (move && !halves.has(move)) halves.set(move, { insertion: [], deletion: [] });
    if (move) halves.get(move)![kind].push(piece);
  }
  return [...halves.values()].filter(({ insertion, deletion }) => insertion.length > 0 && deletion.length > 0);
}

/** The moves to take back first: the latest, and of two that overlap the one that has carried off the other's copy, or else the smaller. */
function latestMoves(pieces: Piece[]) {
  const moves = halvesIn(pieces);
  const rank = moves.reduce((most, { insertion }) => Math.max(most, rankOf(insertion[0].mark)), 0);
  const taken: Range[] = [];
  const size = ({ deletion }: (typeof moves)[number]) => deletion.at(-1)!.to - deletion[0].from;
  const isCarried = ({ deletion }: (typeof moves)[number]) => Number(!!deletion[0].attributes?.insertion);
  // A copy that has gone along with a block, but lies outside its words, would be left there by the block's return.
  const isInNewBlock = ({ deletion: [{ block }] }: (typeof moves)[number]) =>
    Number(suggestionsOn({ insert: "\n", attributes: block.marker }).some(({ kind }) => kind === "insertion"));
  moves.sort((a, b) => isCarried(a) - isCarried(b) || size(a) - size(b) || isInNewBlock(b) - isInNewBlock(a));
  return moves.filter(({ insertion, deletion }) => {
    const own = [{ from: insertion[0].from, to: insertion.at(-1)!.to }, ...deletion];
    const isFree = () => !own.some((a) => taken.some((b) => a.from < b.to && b.from < a.to));
    return rankOf(insertion[0].mark) === rank && isFree() && taken.push(...own);
  });
}

/**
 * Returns the change that puts back the markers of the moves among some pieces, with the styles that they now have. Both places
 * still have a suggested marker afterwards, so no piece moves, and those are settled as any others.
 */
export function markersBack(lines: Lines, pieces: Piece[]): Moving | undefined {
  const starts = new Set(pieces.map(({ from }) => from));
  const replacements = latestMoves(pieces).flatMap(({ insertion: [moved], deletion: [copy] }): Replacement[] => {
    if (!moved.mark.move!.endsWith(withMarker)) return [];
    const [struck, added] = [markerBefore(lines, copy.from, "deletion"), markerBefore(lines, moved.from, "insertion")];
    if (!struck || !added || !starts.has(struck.from) || !starts.has(added.from)) return [];
    const restyling = diffFormat(ownStyle(struck.text[0].attributes), ownStyle(added.text[0].attributes));
    return [{ ...struck, text: formatted(struck.text, restyling ?? {}), source: added.from }, added];
  });
  return replacements.length > 0 ? replacing(replacements) : undefined;
}

/** One character of either half. */
interface Letter extends Op {
  at: number;
  /** For a moved one, the copy's letter for it, and how many of the copy's letters come before it. */
  twin?: Letter;
  index?: number;
}

function lettersIn(lines: Lines, { from, to }: Range): Letter[] {
  return lines.slice(from, to).flatMap((op) => Array.from(op.insert!, (insert) => ({ ...op, insert, at: from++ })));
}

/** Splits letters wherever they are not neighbours, or differ in some key. */
function stretchesOf(letters: Letter[], key: (letter: Letter) => unknown = () => 0): Letter[][] {
  const stretches: Letter[][] = [];
  letters.forEach((letter, i) => {
    if (letters[i - 1]?.at !== letter.at - 1 || key(letters[i - 1]) !== key(letter)) stretches.push([]);
    stretches.at(-1)!.push(letter);
  });
  return stretches;
}

const rangeOf = (stretch: Letter[]): Range => ({ from: stretch[0].at, to: stretch[0].at + stretch.length });

/** Returns the change that takes back the words of the latest moves among some pieces, and what is then left to settle. */
export function movingBack(lines: Lines, pieces: Piece[]): { back?: Moving; others: Piece[] } {
  const replacements: Replacement[] = [];
  const [done, copies, erased] = [new Set<Piece>(), new Set<number>(), new Set<number>()];
  const spareMarkers = new Set<number>();
  for (const { insertion: moved, deletion: struck } of latestMoves(pieces)) {
    const { mark } = moved[0];
    const copy = struck.flatMap((piece) => lettersIn(lines, piece));
    const words = alignedWith(
      copy,
      passagesOf(lines, moved).map((passage) => lettersIn(lines, passage)),
      mark,
    );
    for (const { at } of deletedFrom(copy, words, mark)) erased.add(at);
    // If two have moved one block, each has left a copy of its marker. The words have gone back under the other's.
    if (mark.move!.endsWith(withMarker) && markerBefore(lines, moved[0].from, "deletion"))
      spareMarkers.add(moved[0].from - 1);

    const parts = stretchesOf(copy);
    const places = parts.flatMap((part) => part.map(() => part[0].at));
    const placeOf = ({ twin, index }: Letter) => places[twin ? index! : Math.max(0, index! - 1)];
    for (const stretch of stretchesOf(
      words.filter(({ at }) => !erased.has(at)),
      placeOf,
    )) {
      const text = new Builder().concat(stretch.map((letter) => restored(letter, mark))).done();
      const place = placeOf(stretch[0]);
      replacements.push({ ...rangeOf(stretch), text: [] }, { from: place, to: place, text, source: stretch[0].at });
    }
    for (const part of parts) replacements.push({ ...rangeOf(part), text: [] });
    for (const piece of moved) done.add(piece);
    for (const { from } of struck) copies.add(from);
  }
  const back = done.size > 0 ? replacing(replacements) : undefined;
  if (!back) return { others: pieces };

  const edges = new Set(replacements.flatMap(({ from, to }) => [from, to]));
  const others = pieces.flatMap((whole) =>
    (copies.has(whole.from) ? [] : splitAt(whole, edges)).map((piece) => {
      const from = followPosition(back, piece.from, false);
      // Back in their place, the words are kept as struck ones are.
      const kind = erased.has(piece.from) ? "insertion" : "deletion";
      let mark: SuggestionMark = done.has(whole) ? { ...piece.mark, kind, move: undefined } : piece.mark;
      if (spareMarkers.has(piece.from) && mark.kind === "deletion") mark = { ...mark, kind: "insertion" };
      return { ...piece, mark, from, to: from + piece.to - piece.from };
    }),
  );
  return { back, others };
}

function splitAt(piece: Piece, edges: Set<number>): Piece[] {
  const parts = [{ ...piece, text: "" }];
  [...piece.text].forEach((char, i) => {
    if (i > 0 && edges.has(piece.from + i)) {
      parts.at(-1)!.to = piece.from + i;
      parts.push({ ...piece, from: piece.from + i, text: "" });
    }
    parts.at(-1)!.text += char;
  });
  return parts;
}

const movesStriking = (op: Op) => suggestionsOn(op).filter(({ kind, move }) => kind === "deletion" && move);

/** Leaves out of a move's words what its struck copy cannot have had. */
const copied = (words: Letter[], mark: SuggestionMark) =>
  words.filter(
    (letter) =>
      suggestionsOn(letter).some(({ move }) => move === mark.move) &&
      !isOnlySuggested(letter) &&
      movesStriking(letter).every((other) => rankOf(other) < rankOf(mark)),
  );

/** Returns the letters of a move's passages, each with its place in the copy. Other moves may have changed the passages' order. */
function alignedWith(copy: Letter[], passages: Letter[][], mark: SuggestionMark): Letter[] {
  const wording = textOf(copy);
  const inCopy = (passage: Letter[]) => wording.indexOf(textOf(copied(passage, mark)));
  const sorted = passages.toSorted((a, b) => inCopy(a) - inCopy(b)).flat();
  const words = textOf(copied(sorted, mark)) === wording ? sorted : passages.flat();
  const originals = copied(words, mark);
  for (const { was, now, length } of commonWords(wording, textOf(originals)))
    for (let i = 0; i < length; i++) Object.assign(originals[now + i], { twin: copy[was + i], index: was + i });
  let next = 0;
  for (const letter of words) next = (letter.index ??= next) + (letter.twin ? 1 : 0);
  return words;
}

/** The words whose copy has been deleted. What a co-editor has added has no copy either, so the move's hash must confirm them. */
function deletedFrom(copy: Letter[], words: Letter[], mark: SuggestionMark): Letter[] {
  const completesCopy = (letters: Letter[]) => {
    const gaps = [...copy.map(({ insert }) => insert!), ""];
    for (const { insert, index } of letters.toReversed()) gaps[index!] = insert + gaps[index!];
    return firstRead(mark, gaps.join(""));
  };
  const lone = copied(
    words.filter(({ twin }) => !twin),
    mark,
  );
  return [[], lone, ...stretchesOf(lone)].find(completesCopy) ?? [];
}

/** A letter without its move's mark, and with its twin's marks too. */
function restored({ insert, attributes, twin }: Letter, mark: SuggestionMark): Op {
  let op: Op = { insert, attributes };
  // To unmark an earlier move's struck copy would be to keep it, against a co-editor's verdict.
  if (movesStriking(op).length === 0) [op] = formatted([op], mark.removal);
  for (const [type, value] of Object.entries((twin && unsuggested([twin])[0].attributes) ?? {})) {
    const own = op.attributes?.[type];
    const both = Array.isArray(own) && Array.isArray(value) && [...new Set([...own, ...value])].sort();
    op.attributes = { ...op.attributes, [type]: both || (own ?? value) };
  }
  return op;
}

/**
 * The moved words, with what has been typed among them. A break that was added there since stays, unless it has their mark.
 * So does the text between two pieces of which another move has taken one.
 */
function passagesOf(lines: Lines, moved: Piece[]): Range[] {
  const [name] = Object.keys(moved[0].mark.removal.insertion!);
  const isOwn = (op?: Op) => namesOf(op?.attributes, "insertion").includes(name);
  const parts = (op: Op) =>
    namesOf(op.attributes, "deletion").includes(name) || (op.insert!.includes("\n") && !isOwn(op));
  const movesAt = (at: number) => movesOf(lines.slice(at, at + 1)).join();
  const passages: Range[] = [];
  for (const { from, to } of moved) {
    const last = passages.at(-1);
    const between = last ? lines.slice(last.to, from) : [];
    const joins =
      last &&
      !between.some(parts) &&
      (between.every((op) => op.attributes?.insertion) || movesAt(last.to - 1) === movesAt(from));
    if (!joins) passages.push({ from, to });
    let end = to;
    while (lines.slice(end, end + 1).some((op) => op.insert === "\n" && isOwn(op))) end++;
    passages.at(-1)!.to = end;
  }
  return passages;
}
