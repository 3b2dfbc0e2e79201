// The cells that a co-editor has added are no part of a row's or column's suggested move. They follow when that is accepted.

import type { Lines } from "../lines.js";
import { blocksOf, isEndMarker } from "../prosemirror/blocks.js";
import { remember } from "../remember.js";
import { lengthOf } from "./dropped.js";
import type { Piece } from "./find.js";
import { replacing, type Moving, type Range, type Replacement } from "./moves.js";

interface Row {
  cells: Map<string, Range>;
  /** Where its end marker is. */
  end?: number;
  /** Set if it has some cell twice, as it does while another move is open. */
  isAmbiguous?: boolean;
}

/** Takes the text in which some pieces have been accepted, and returns the change that brings such cells along. */
export function followingCells(lines: Lines, accepted: Piece[]): Moving | undefined {
  const ends = accepted.filter(({ text, block }) => text === "\n" && isEndMarker(block));
  const struck = new Set(ends.filter(({ mark }) => mark.kind === "deletion").map(({ block }) => block.marker!.in));
  const moved = ends.filter(
    ({ mark, block }) =>
      mark.kind === "insertion" && block.path.at(-3)?.type === "table" && struck.has(block.marker!.in),
  );
  const tables = new Map(moved.map((cell) => [cell.block.path.at(-3)!.id, cell]));
  const replacements = [...tables].flatMap(([table, { mark, block }]) => {
    const rows = [...rowsOf(lines, table)].filter(([, row]) => row.end && !row.isAmbiguous);
    const [, pattern] = rows.find(([id]) => (mark.row ? id !== mark.row : id === block.path.at(-2)!.id)) ?? [];
    return pattern ? rows.flatMap(([, row]) => ordering(lines, row, [...pattern.cells.keys()])) : [];
  });
  return replacements.length > 0 ? replacing(replacements) : undefined;
}

function rowsOf(lines: Lines, table: string): Map<string, Row> {
  const rows = new Map<string, Row>();
  let to = 0;
  for (const block of blocksOf(lines.all)) {
    const [from, depth] = [to, block.path.findIndex(({ type, id }) => type === "table" && id === table)];
    const [step, cell] = depth < 0 ? [] : block.path.slice(depth + 1);
    to += lengthOf(block);
    if (!step) continue;
    const row = remember(rows, step.id, (): Row => ({ cells: new Map() }));
    if (cell) {
      const range = remember(row.cells, cell.id, () => ({ from, to: from }));
      row.isAmbiguous ||= range.to !== from;
      range.to = to;
    } else row.end = from;
  }
  return rows;
}

function ordering(lines: Lines, { cells, end }: Row, columns: string[]): Replacement[] {
  if (cells.size !== columns.length || !columns.every((column) => cells.has(column))) return [];
  const replacements: Replacement[] = [];
  let at = end!;
  for (const { from, to } of columns.map((column) => cells.get(column)!).reverse()) {
    if (to === at) at = from;
    else replacements.unshift({ from, to, text: [] }, { from: at, to: at, text: lines.slice(from, to), source: from });
  }
  return replacements;
}
