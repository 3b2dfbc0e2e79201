import type { MarkType, NodeType } from "prosemirror-model";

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

export function storedName({ name }: NodeType | MarkType, siblings: object): string {
  const alias = storedNames.get(name);
  return alias && !(alias in siblings) ? alias : name;
}

export const overlaps = (type: MarkType) => !type.excludes(type) && Object.keys(type.spec.attrs ?? {}).length > 0;

/** A schema's mark is stored under another name if its own means something else in a manuscript. */
export function storedMarkName(type: MarkType): string {
  const name = storedName(type, type.schema.marks);
  return meansSomethingElse(name, type) ? `mark:${name.replaceAll(".", "%2E")}` : name;
}

function meansSomethingElse(name: string, type: MarkType): boolean {
  return isOwnAnnotation(name, overlaps(type), !!type.spec.attrs?.author) || /^(block|in|end|atom)$|\./.test(name);
}

/** Reports whether a mark has the name of Stet's comments or tracked changes, but is a schema's own. */
export function isOwnAnnotation(name: string, canOverlap: boolean, hasAuthor: boolean): boolean {
  if (name === "comment") return !canOverlap;
  if (name === "insertion" || name === "deletion") return !canOverlap || !hasAuthor;
  return name === "dropped";
}
