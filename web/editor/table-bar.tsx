// The buttons for the table that the cursor is in.

import type { ChainedCommands, Editor } from "@tiptap/core";
import { isInTable, moveTableColumn, moveTableRow, selectedRect } from "@tiptap/pm/tables";
import { ArrowDown, ArrowLeft, ArrowRight, ArrowUp, type IconNode } from "lucide";
import { Tool } from "./ui.js";

/** Swaps the selected rows or columns with those beside them. */
const moving = (what: "row" | "column", by: -1 | 1) => (chain: ChainedCommands) =>
  chain.command(({ state, dispatch }) => {
    if (!isInTable(state)) return false;
    const { top, bottom, left, right, map } = selectedRect(state);
    const [from, end, size] = what === "row" ? [top, bottom, map.height] : [left, right, map.width];
    const to = by < 0 ? from - 1 : end;
    if (to < 0 || to >= size) return false;
    return !dispatch || (what === "row" ? moveTableRow : moveTableColumn)({ from, to })(state, dispatch);
  });

/** Only the moves have icons that say what they do. */
const actions: [label: string, run: (chain: ChainedCommands) => ChainedCommands, icon?: IconNode][] = [
  ["Row above", (c) => c.addRowBefore()],
  ["Row below", (c) => c.addRowAfter()],
  ["Column left", (c) => c.addColumnBefore()],
  ["Column right", (c) => c.addColumnAfter()],
  ["Move row up", moving("row", -1), ArrowUp],
  ["Move row down", moving("row", 1), ArrowDown],
  ["Move column left", moving("column", -1), ArrowLeft],
  ["Move column right", moving("column", 1), ArrowRight],
  ["Merge or split", (c) => c.mergeOrSplit()],
  ["Header row", (c) => c.toggleHeaderRow()],
  ["Delete row", (c) => c.deleteRow()],
  ["Delete column", (c) => c.deleteColumn()],
  ["Delete table", (c) => c.deleteTable()],
];

export function TableBar({ editor }: { editor: Editor }) {
  return (
    <div class="actions" role="group" aria-label="Table" onMouseDown={(event) => event.preventDefault()}>
      {actions.map(([label, run, icon]) => {
        const props = {
          disabled: !run(editor.can().chain()).run(),
          onClick: () => void run(editor.chain().focus()).run(),
        };
        return icon ? (
          <Tool icon={icon} label={label} {...props} />
        ) : (
          <button class={label.startsWith("Delete") ? "" : "repeats"} {...props}>
            {label}
          </button>
        );
      })}
    </div>
  );
}
