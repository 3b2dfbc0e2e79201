// A suggested move reads as any deletion and insertion do. But the words at the new place are the original characters, and the
// struck ones at the old place are a copy. So what co-editors do to the passage, offline or not, follows it:
//
//     both have                   It rained. We left.
//     Ann suggests a move         [-It rained. -]We left.[+It rained. +]
//     Ben, offline, corrects it   [-It rained. -]We left.[+It snowed. +]
//     accepted                    We left.It snowed.        the copy is dropped, as any deletion is
//     or rejected                 It snowed. We left.       the words are moved back, in place of the copy
//
// Each block's words are paired by themselves. Both marks have the same `move` in their names. If a whole block is moved, its
// marker goes along in the same way, and with it any change to its style.

import {
  applyFormat,
  Builder,
  diffFormat,
  length,
  opLength,
  Reader,
  type Attributes,
  type Delta,
  type Op,
} from "../delta.js";
import type { Lines } from "../lines.js";
import { followPosition, type Move } from "../moves.js";
import { findSuggestions, type Piece } from "./find.js";
import { namesOf, spell, splitAtMarkers, suggestionsOn, without, type Kind, type SuggestionMark } from "./marks.js";
import { restyleMark, styleOf } from "./restyle.js";

interface Range {
  from: number;
  to: number;
}

export interface Moving {
  patch: Delta;
  moves: Move[];
}

/** Some text takes the place of a range. With `source`, it is the text that was there. */
interface Replacement extends Range {
  text: Delta;
  source?: number;
}

/** Returns the change that makes some replacements, or nothing if any two overlap. */
function replacing(replacements: Replacement[]): Moving | undefined {
  const [out, moves] = [new Builder(), [] as Move[]];
  let [was, now] = [0, 0];
  for (const { from, to, text, source } of replacements.toSorted((a, b) => a.from - b.from || a.to - b.to)) {
    if (from < was) return undefined;
    now += from - was;
    const last = moves.at(-1);
    if (last && last.from + last.length === source && last.to + last.length === now) last.length += length(text);
    else if (source !== undefined) moves.push({ from: source, to: now, length: length(text) });
    out
      .push({ retain: from - was })
      .concat(text)
      .push({ delete: to - from });
    [was, now] = [to, now + length(text)];
  }
  return { patch: out.done(), moves };
}

/** Neighbouring words in one block that have one suggestion, and no other. */
interface Run extends Range {
  mark: SuggestionMark;
  /** Without that suggestion. */
  text: Delta;
}

const formatted = (text: Delta, change: Attributes): Delta =>
  text.map(({ insert, attributes }) => ({ insert, attributes: applyFormat(attributes, change, "insert") }));

/** Returns the runs in some ranges, which are in order, by how they read. Nothing tells equal ones apart, so those are left out. */
function runsIn(lines: Lines, ranges: Range[]): Map<string, Run | undefined> {
  let at = ranges[0]?.from ?? 0;
  const reader = new Reader(lines.slice(at, ranges.at(-1)?.to ?? 0));
  const found: (Range & { ops: Delta })[] = [];
  for (const range of ranges) {
    if (range.from < at) continue;
    reader.read(range.from - at);
    at = range.from;
    for (const op of splitAtMarkers(reader.read(range.to - at))) {
      const from = at;
      at += opLength(op);
      if (op.insert === "\n") continue;
      if (found.at(-1)?.to !== from) found.push({ from, to: from, ops: [] });
      found.at(-1)!.to = at;
      found.at(-1)!.ops.push(op);
    }
  }
  const runs = new Map<string, Run | undefined>();
  for (const { ops, ...range } of found) {
    const marks = ops.map(suggestionsOn);
    if (marks.some((on) => on.length !== 1 || on[0].move)) continue;
    const text = new Builder().concat(ops.flatMap((op, i) => formatted([op], marks[i][0].removal))).done();
    const reading = JSON.stringify(text);
    runs.set(reading, runs.has(reading) ? undefined : { ...range, mark: marks[0][0], text });
  }
  return runs;
}

/** The id of a move that has taken its block's marker along ends with this. */
const withMarker = "+";

/** A block's own style, without its containers. */
const ownStyle = (marker?: Attributes) => without(styleOf(marker), (type) => !type.startsWith("block"));

/** Returns the marker that is just before a position, if it has a suggestion of some kind, and no suggested style. */
function markerBefore(lines: Lines, at: number, kind: Kind): (Range & { text: Delta }) | undefined {
  const text = lines.slice(Math.max(0, at - 1), at);
  if (text[0]?.insert !== "\n" || text[0].attributes?.[restyleMark] || text[0].attributes?.end) return undefined;
  return suggestionsOn(text[0]).some((mark) => mark.kind === kind) ? { from: at - 1, to: at, text } : undefined;
}

/** Returns what moves the marker too, if two runs are whole blocks of one style. */
function movingMarker(lines: Lines, original: Range, copy: Range): Replacement[] {
  const [struck, added] = [markerBefore(lines, original.from, "deletion"), markerBefore(lines, copy.from, "insertion")];
  const endsBlock = ({ to }: Range) => (lines.slice(to, to + 1)[0]?.insert ?? "\n") === "\n";
  if (!struck || !added || !endsBlock(original) || !endsBlock(copy)) return [];
  if ([struck, added].some(({ text }) => suggestionsOn(text[0]).length > 1)) return [];
  if (diffFormat(ownStyle(struck.text[0].attributes), ownStyle(added.text[0].attributes))) return [];
  return [struck, { ...added, source: struck.from }];
}

/** What a suggested edit has inserted, and what it has struck, in the text after it. */
function rangesIn(patch: Delta): Record<Kind, Range[]> {
  const ranges: Record<Kind, Range[]> = { insertion: [], deletion: [] };
  let at = 0;
  for (const op of patch) {
    const range = { from: at, to: (at += op.delete ? 0 : opLength(op)) };
    if (op.insert) ranges.insertion.push(range);
    else if (op.attributes?.deletion) ranges.deletion.push(range);
  }
  return ranges;
}

/**
 * Takes the text after a suggested edit. If that has inserted words which it has also struck, this returns the change that makes
 * a move of that. For a paste, any words will do that the author has struck.
 */
export function asMoves(lines: Lines, patch: Delta, author: string, isPasteOfCut = false): Moving | undefined {
  const { insertion, deletion } = rangesIn(patch);
  if (insertion.length === 0 || (deletion.length === 0 && !isPasteOfCut)) return undefined;
  const isOwnStrike = ({ mark }: Piece) => mark.kind === "deletion" && mark.author === author;
  const pieces = isPasteOfCut ? [...findSuggestions(lines).values()].flat().filter(isOwnStrike) : [];
  const struck = runsIn(lines, isPasteOfCut ? pieces.sort((a, b) => a.from - b.from) : deletion);
  const replacements: Replacement[] = [];
  for (const [reading, copy] of runsIn(lines, insertion)) {
    const original = struck.get(reading);
    if (!copy || !original || original.to === copy.from) continue;
    const markers = movingMarker(lines, original, copy);
    const move = Math.random().toString(36).slice(2, 8) + (markers.length > 0 ? withMarker : "");
    const name = spell({ ...copy.mark, move });
    replacements.push(...markers);
    const marked = (kind: Kind) => formatted(original.text, { [kind]: { [name]: true } });
    replacements.push({ ...original, text: marked("deletion") });
    replacements.push({ ...copy, text: marked("insertion"), source: original.from });
  }
  return replacements.length > 0 ? replacing(replacements) : undefined;
}

/** Adds to some suggestions' pieces those of each suggestion that has the other half of one of their moves. */
export function withOtherHalves(lines: Lines, pieces: Piece[]): Piece[] {
  const all = new Set(pieces);
  const moves = new Set(pieces.flatMap(({ mark }) => mark.move ?? []));
  for (let before = 0; before < moves.size;) {
    before = moves.size;
    for (const others of findSuggestions(lines).values()) {
      if (!others.some(({ mark }) => moves.has(mark.move!))) continue;
      for (const piece of others) {
        all.add(piece);
        if (piece.mark.move) moves.add(piece.mark.move);
      }
    }
  }
  return [...all];
}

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

/**
 * Returns the change that puts back the markers of the moves among some pieces, with the styles that they now have. Both places
 * still have a suggested marker afterwards, so no piece moves, and those are settled as any others.
 */
export function markersBack(lines: Lines, pieces: Piece[]): Moving | undefined {
  const starts = new Set(pieces.map(({ from }) => from));
  const replacements = halvesIn(pieces).flatMap(({ insertion: [moved], deletion: [copy] }): Replacement[] => {
    if (!moved.mark.move!.endsWith(withMarker)) return [];
    const [struck, added] = [markerBefore(lines, copy.from, "deletion"), markerBefore(lines, moved.from, "insertion")];
    if (!struck || !added || !starts.has(struck.from) || !starts.has(added.from)) return [];
    const restyling = diffFormat(ownStyle(struck.text[0].attributes), ownStyle(added.text[0].attributes));
    return [{ ...struck, text: formatted(struck.text, restyling ?? {}), source: added.from }, added];
  });
  return replacements.length > 0 ? replacing(replacements) : undefined;
}

/** Returns the change that takes back the words of the moves among some pieces, and where the other pieces are after it. */
export function movingBack(lines: Lines, pieces: Piece[]): { back?: Moving; others: Piece[] } {
  const replacements: Replacement[] = [];
  const [done, copies] = [new Set<Piece>(), new Set<number>()];
  for (const { insertion: moved, deletion: copy } of halvesIn(pieces)) {
    const [{ from: place }] = copy;
    for (const passage of passagesOf(lines, moved)) {
      const text = formatted(lines.slice(passage.from, passage.to), moved[0].mark.removal);
      replacements.push({ ...passage, text: [] }, { from: place, to: place, text, source: passage.from });
    }
    for (const { from, to } of copy) replacements.push({ from, to, text: [] });
    for (const piece of [...moved, ...copy]) done.add(piece);
    for (const { from } of copy) copies.add(from);
  }
  const back = done.size > 0 ? replacing(replacements) : undefined;
  if (!back) return { others: pieces };
  const others = pieces.flatMap((piece) => {
    const from = followPosition(back, piece.from, false);
    return done.has(piece) || copies.has(piece.from) ? [] : { ...piece, from, to: from + piece.to - piece.from };
  });
  return { back, others };
}

/** The moved words, with what has been typed among them. A break that was added there since stays, unless it has their mark. */
function passagesOf(lines: Lines, moved: Piece[]): Range[] {
  const [name] = Object.keys(moved[0].mark.removal.insertion!);
  const parts = (op: Op) => op.insert!.includes("\n") && !namesOf(op.attributes, "insertion").includes(name);
  const passages: Range[] = [];
  for (const { from, to } of moved) {
    const last = passages.at(-1);
    if (last && !lines.slice(last.to, from).some(parts)) last.to = to;
    else passages.push({ from, to });
  }
  return passages;
}
