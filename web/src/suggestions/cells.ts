// A row that is added while a column's suggestion is open has a cell in that column, which is no part of the suggestion. If the
// cell is blank, it goes with the column. The engine then puts all cells in order: see blocks/torn.go.

import type { Lines } from "../lines.js";
import { blocksOf, isEndMarker, type Block } from "../prosemirror/blocks.js";
import { remember } from "../remember.js";
import { lengthOf } from "./dropped.js";
import type { Piece } from "./find.js";
import type { Kind } from "./marks.js";
import { columnOf } from "./ties.js";

interface Cell {
  /** Where its end marker is. */
  end: number;
  /** Its two blocks, if the verdict leaves only an empty paragraph in it. */
  blank?: Block[];
}

/** Takes the pieces of a verdict that drops some kind, and adds those that drop such cells. */
export function withBlankCells(lines: Lines, pieces: Piece[], kind: Kind): Piece[] {
  const ends = pieces.filter((piece) => piece.mark.kind === kind && columnOf(piece));
  if (ends.length === 0) return pieces;
  const dropped = new Set(ends.map(({ from }) => from));
  const goes = ({ end }: Cell) => dropped.has(end);
  const blanks = columnsIn(
    lines,
    pieces.filter(({ mark }) => mark.kind === kind),
  ).flatMap((rows) => {
    const pattern = rows.find((cells) => cells.some(goes));
    if (!pattern) return [];
    // Of a moved column's two cells, the one that has been written in stays.
    const choose = (cells: Cell[]) =>
      [...new Set([...cells.filter((_, i) => goes(pattern[i])), ...cells])]
        .filter(({ blank }) => blank)
        .slice(0, pattern.filter(goes).length);
    const others = rows.filter((cells) => cells.length === pattern.length && !cells.some(goes)).map(choose);
    // One cell is inserted when somebody types where a row was short.
    const isColumn = kind === "deletion" || rows.filter((cells) => cells.some(goes)).length > 1;
    return isColumn && others.every((cells) => cells.length > 0) ? others.flat() : [];
  });
  const mark = { ...ends[0].mark, removal: {} };
  return pieces.concat(
    blanks.flatMap(({ end, blank }) =>
      [end - lengthOf(blank![0]), end].map((from, i) => ({ mark, block: blank![i], text: "\n", from, to: from + 1 })),
    ),
  );
}

/**
 * Each column's cells, row by row. Merging and splitting also drop cells: below one with a span, and straight after it.
 * Those columns are left out.
 */
function columnsIn(lines: Lines, dropped: Piece[]): Cell[][][] {
  const ends = new Map(dropped.map(({ from, to }) => [from, to]));
  const allGoes = (from: number, to: number): boolean => from >= to || (ends.has(from) && allGoes(ends.get(from)!, to));
  const columns = new Map<string, Map<string, Cell[]>>();
  const withSpans = new Set<string>();
  /** By table and row, a cell with a colspan, while all that have followed it are dropped. */
  const spanning = new Map<string, string>();
  let [at, previous] = [0, [] as Block[]];
  for (const block of blocksOf(lines.all)) {
    const [table, row, cell] = block.path.slice(block.path.findLastIndex(({ type }) => type === "table"));
    const [inColumn, inRow] = cell ? [`${table.id} ${cell.id}`, `${table.id} ${row.id}`] : [];
    if (cell && /(col|row)span/.test(JSON.stringify(block.marker))) withSpans.add(inColumn!);
    if (cell && /colspan/.test(JSON.stringify(block.marker))) spanning.set(inRow!, cell.id);
    if (cell && isEndMarker(block) && block.path.at(-1) === cell) {
      if (spanning.has(inRow!) && ends.has(at)) withSpans.add(inColumn!);
      else if (spanning.get(inRow!) !== cell.id) spanning.delete(inRow!);
      const own = previous.filter(
        ({ path }) => path.some(({ id }) => id === row.id) && path.some(({ id }) => id === cell.id),
      );
      const isBlank =
        own.length === 1 && own[0] === previous[0] && allGoes(at - own[0].textLength, at) && !own[0].marker!.block;
      const rows = remember(columns, inColumn!, () => new Map<string, Cell[]>());
      remember(rows, JSON.stringify([row.id, block.marker![`in.${row.id}.insertion`]]), () => []).push({
        end: at,
        blank: isBlank ? [own[0], block] : undefined,
      });
    }
    [at, previous] = [at + lengthOf(block), [block, ...previous.slice(0, 1)]];
  }
  return [...columns].flatMap(([name, rows]) => (withSpans.has(name) ? [] : [[...rows.values()]]));
}
