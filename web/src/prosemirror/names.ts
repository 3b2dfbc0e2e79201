// ProseMirror's own schemas and Tiptap's name the same things differently. Manuscripts use Tiptap's names.
export const storedNames = new Map([
  ["strong", "bold"],
  ["em", "italic"],
  ["bullet_list", "bulletList"],
  ["ordered_list", "orderedList"],
  ["list_item", "listItem"],
  ["code_block", "codeBlock"],
  ["horizontal_rule", "horizontalRule"],
  ["hard_break", "hardBreak"],
  ["table_row", "tableRow"],
  ["table_cell", "tableCell"],
  ["table_header", "tableHeader"],
]);
