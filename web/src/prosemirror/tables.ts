// Makes a table rectangular. It is not when, say, one writer has added a row while another added a column.

import { Fragment, type Node } from "prosemirror-model";
import { originalStyle, restyleOn } from "../suggestions/restyle.js";
import { parsePath } from "./blocks.js";
import { filler, lendMarker, type Shown } from "./shown.js";

/** HTML allows no more. */
const maxSpan = 1000;

/** A table that would gain more cells than this for each that it has is left ragged. Only an attacker writes one. */
const maxGrowth = 64;

/**
 * An editor keeps a number for each place in a table's grid, and a thousand cells can make a billion places. A larger table
 * is shown without its spans, and if that does not help, as one table for each row.
 */
const maxPlaces = 1_000_000;

/** Reports whether end markers close a node of this type. */
export const isTablePart = (node: { type: Node["type"] }): boolean => node.type.spec.tableRole !== undefined;

export const isCell = (node: { type: Node["type"] }): boolean =>
  node.type.spec.tableRole === "cell" || node.type.spec.tableRole === "header_cell";

/** Returns a table's children, with empty cells in the rows that are short; or none, if it is too large to show. */
export function repairTable(children: readonly Shown[]): readonly Shown[] {
  const rows = children.filter((child) => child.node.type.spec.tableRole === "row");
  const grid = layOut(rows, maxSpan) ?? layOut(rows, 1);
  if (!grid) return [];
  const { cells, widths, hasSpans } = grid;
  const width = widths.reduce((a, b) => Math.max(a, b), 1);
  const missing = widths.reduce((n, each) => n + width - each, 0);
  const staysRagged = missing > maxGrowth * cells.reduce((n, row) => n + Math.max(row.length, 1), 0);
  const pattern = hasSpans ? [] : (cells[widths.indexOf(width)] ?? []).map((cell) => cell.step?.id);
  const padded = (row: Shown, i: number) => (staysRagged ? cells[i] : pad(row, cells[i], width - widths[i], pattern));
  const repaired = new Map(rows.map((row, i) => [row, withCells(row, padded(row, i))]));
  return children.map((child) => repaired.get(child) ?? child);
}

/** While a merge is only suggested, the cells that it strikes out still take their places. */
function spanNow({ node, marker, step }: Shown, name: string): unknown {
  const was = node.attrs[name] > 1 && restyleOn(marker) && originalStyle(marker);
  if (!was || !parsePath(was.in).some(({ id }) => id === step?.id)) return node.attrs[name];
  return Math.min(node.attrs[name], Number(was[`in.${step!.id}.${name}`] ?? 1));
}

/** Cuts short the spans that overlap or overhang, and counts the columns that are covered in each row. */
function layOut(rows: Shown[], longest: number) {
  const spanOf = (value: unknown) => (Number.isInteger(value) ? Math.min(Math.max(value as number, 1), longest) : 1);
  const coveredUntil: number[] = []; // for each column, the first row that no cell above reaches
  const widths: number[] = [];
  const maxColumns = maxGrowth * rows.reduce((n, row) => n + row.children.length, 0);
  let hasSpans = false;
  const cells: Shown[][] = [];
  for (const [y, row] of rows.entries()) {
    const isCovered = (x: number) => coveredUntil[x] > y;
    let x = 0;
    const fitted = row.children.map((cell) => {
      const { attrs } = cell.node;
      while (isCovered(x)) x++;
      const rowspan = Math.min(spanOf(spanNow(cell, "rowspan")), rows.length - y);
      let colspan = 0;
      const wanted = spanOf(spanNow(cell, "colspan"));
      for (; colspan < wanted && !isCovered(x); colspan++) coveredUntil[x++] = y + rowspan;
      hasSpans ||= colspan > 1 || rowspan > 1;
      const stored = { colspan: 1, rowspan: 1, ...attrs };
      if (colspan === stored.colspan && rowspan === stored.rowspan) return cell;
      return {
        ...cell,
        node: cell.node.type.create({ ...attrs, colspan, rowspan }, cell.node.content, cell.node.marks),
      };
    });
    if (rows.length > 1 && coveredUntil.length * rows.length > maxPlaces) return undefined;
    // Each column is an element of the page.
    if (coveredUntil.length > maxColumns) return undefined;
    widths.push(coveredUntil.filter((until) => until > y).length);
    cells.push(fitted);
  }
  return { cells, widths, hasSpans };
}

/** Adds so many empty cells, in those columns of the pattern that the row lacks if their ids tell which. */
function pad(row: Shown, cells: Shown[], missing: number, pattern: (string | undefined)[]): Shown[] {
  const type = Object.values(row.node.type.schema.nodes).find((type) => type.spec.tableRole === "cell");
  if (missing === 0 || !type) return cells;
  const out: Shown[] = [];
  const addEmpty = () => {
    const id = pattern[out.length];
    out.push({ ...filler(type.createAndFill()!), step: id ? { type: type.name, id } : undefined });
    missing--;
  };
  for (const cell of cells) {
    const column = cell.step ? pattern.indexOf(cell.step.id) : -1;
    while (missing > 0 && out.length < column) addEmpty();
    out.push(cell);
  }
  while (missing > 0) addEmpty();
  return out;
}

function withCells(row: Shown, cells: Shown[]): Shown {
  if (cells.length === row.children.length && cells.every((cell, i) => cell === row.children[i])) return row;
  const repaired = { ...row, node: row.node.copy(Fragment.fromArray(cells.map((cell) => cell.node))), children: cells };
  return row.block ? lendMarker(repaired, row.block) : repaired;
}
