// One action gets one verdict, though it may be stored in several places. Pieces that have a tie in common belong together.

import { textOf } from "../delta.js";
import type { Lines } from "../lines.js";
import { isEndMarker } from "../prosemirror/blocks.js";
import { remember } from "../remember.js";
import { findSuggestions, type Piece, type Suggestion } from "./find.js";
import { citedBy, noteAround } from "./notes.js";

const tie = (what: string, ...names: unknown[]) => `${what} ${JSON.stringify(names)}`;

/** A whole cell is known by its end marker, and a column's cells have one id. */
export function columnOf({ text, mark, block }: Piece): string | undefined {
  const [table, , cell] = text === "\n" && isEndMarker(block) && !mark.row ? block.path.slice(-3) : [];
  return cell && /^table(Cell|Header)$/.test(cell.type) ? tie("column", mark.author, table.id, cell.id) : undefined;
}

function tiesOf(piece: Piece, cited: Set<string>): string[] {
  const { from, text, mark, attributes, block } = piece;
  const { author, move, row } = mark;
  const note = tie("note", author, text === "\n" ? noteAround(block) : citedBy(attributes));
  const ties = cited.has(note) ? [note] : [];
  if (move) ties.push(tie("move", move), tie("move", from)); // the second, for moves of the same words
  if (row) ties.push(tie("row", author, block.path[0]?.id, row));
  return ties.concat(columnOf(piece) ?? []);
}

/** A file, or an import that is suggested, moves a paragraph by striking all of it and inserting the same words. */
function copiedParagraphs(pieces: Piece[]): Map<Piece, string> {
  const halves = new Map<string, Piece[]>();
  const covered = new Map<unknown, number>();
  for (const piece of pieces) {
    const { block, mark, text, from, to } = piece;
    if (mark.move || text === "\n" || text === "") continue;
    covered.set(block, (covered.get(block) ?? 0) + to - from);
    if (covered.get(block) === block.textLength && block.text.every((op) => op.attributes?.[mark.kind]))
      remember(halves, tie("move", mark.author, mark.time, textOf(block.text)), () => []).push(piece);
  }
  const pairs = [...halves].filter(([, [a, b, c]]) => b && !c && a.mark.kind !== b.mark.kind);
  return new Map(pairs.flatMap(([name, both]) => both.map((piece) => [piece, name])));
}

/**
 * Returns the suggestions in groups that are settled together, in order. With `only`, just those ties count: a `move`'s or
 * a moved `row`'s two halves, a `column`'s cells, or a `note` and its reference.
 */
export function tiedGroups(lines: Lines, only = /^/): Suggestion[][] {
  const found = findSuggestions(lines);
  const pieces = [...found.values()].flat();
  const references = pieces.filter(({ attributes }) => citedBy(attributes) !== undefined);
  const cited = new Set(references.map(({ mark, attributes }) => tie("note", mark.author, citedBy(attributes))));
  const copies = copiedParagraphs(pieces);

  const [ties, tied] = [new Map<Suggestion, string[]>(), new Map<string, Suggestion[]>()];
  for (const [suggestion, own] of found) {
    const names = own.flatMap((piece) => tiesOf(piece, cited).concat(copies.get(piece) ?? []));
    ties.set(
      suggestion,
      names.filter((name) => only.test(name)),
    );
    for (const name of ties.get(suggestion)!) remember(tied, name, () => []).push(suggestion);
  }
  const groups: Suggestion[][] = [];
  for (const first of ties.keys()) {
    const group = new Set([first]);
    for (const member of group) {
      for (const name of ties.get(member)!) for (const other of tied.get(name)!.splice(0)) group.add(other);
      ties.delete(member);
    }
    groups.push([...group].sort((a, b) => a.from - b.from));
  }
  return groups;
}
