// Reads a Y.Text: plain text, or Quill's, in which a line's style is on the line break that ends it.

import * as Y from "yjs";
import { attributesFrom, type Losses, type Run, type TreeMark, type TreeNode } from "./tree.js";

interface Line {
  content: TreeNode[];
  style: Record<string, unknown>;
}

export function readText(text: Y.Text, lost: Losses): TreeNode {
  const doc = { type: "doc", content: [] };
  let lastRow: unknown;
  let indents: number[] = []; // of the last list item, and of those that it is in
  for (const line of readLines(text, lost)) {
    const { list, indent, blockquote, table: row, "code-block": code } = line.style;
    const own = Number(indent ?? 0);
    indents = list && !code ? [...indents.filter((outer) => outer < own), own] : [];
    if (list && !code && own !== indents.length - 1)
      lost.add("list items with no item above them were moved out a level");
    if (code) addCode(doc, line, lost);
    else if (list) addListItem(doc, blockOf(line), list, indents.length - 1);
    else if (row) addCell(doc, blockOf(line), row !== lastRow);
    else if (blockquote) continued(doc, "blockquote").content!.push(blockOf(line));
    else append(doc, blockOf(line));
    lastRow = row;
  }
  return doc;
}

function readLines(text: Y.Text, lost: Losses): Line[] {
  const lines: Line[] = [];
  let content: TreeNode[] = [];
  for (const { insert, attributes = {} } of text.toDelta() as Run[]) {
    if (insert instanceof Y.AbstractType) {
      lost.add("shared types embedded in the text were left out");
    } else if (typeof insert !== "string") {
      const node = readEmbed(insert as object);
      const { alt, width, height, ...formats } = attributes;
      if (node.type === "image") node.attrs = { alt, width, height, ...node.attrs };
      content.push({ ...node, marks: marksOf(node.type === "image" ? formats : attributes), inline: true });
    } else {
      for (const part of insert.split(/(\r?\n)/)) {
        if (part.endsWith("\n")) {
          lines.push({ content, style: attributes });
          content = [];
        } else if (part !== "") {
          content.push({ type: "text", text: part, marks: marksOf(attributes) });
        }
      }
    }
  }
  return content.length > 0 ? [...lines, { content, style: {} }] : lines;
}

/** An embed is an object with one key, such as `{image: "https://…"}`. */
function readEmbed(embed: object): TreeNode {
  const entries = Object.entries(embed);
  if (entries.length !== 1) return { type: "embed", attrs: { ...embed } };
  const [[type, value]] = entries;
  return { type, attrs: type === "image" && typeof value === "string" ? { src: value } : attributesFrom(value) };
}

function marksOf(attributes: Record<string, unknown>): TreeMark[] {
  return Object.entries(attributes).flatMap(([type, value]) => {
    if (value === false) return [];
    if (type === "link" && typeof value === "string") return { type, attrs: { href: value } };
    if (type === "script") return { type: value === "sub" ? "subscript" : "superscript" };
    return { type, attrs: attributesFrom(value) };
  });
}

/** Styles that have no other meaning here are kept as the block's attributes. */
function blockOf({ content, style }: Line): TreeNode {
  const { header, align, list, indent, blockquote: _quote, table: _row, ...others } = style;
  const attrs = { ...others, level: header, textAlign: align, indent: list ? undefined : indent };
  return { type: header ? "heading" : "paragraph", attrs, content };
}

function append(parent: TreeNode, node: TreeNode): TreeNode {
  parent.content!.push(node);
  return node;
}

/** Returns a node's last child if that has the type, and otherwise adds one that has. */
function continued(parent: TreeNode, type: string): TreeNode {
  const last = parent.content!.at(-1);
  return last?.type === type ? last : append(parent, { type, content: [] });
}

function addCode(doc: TreeNode, { content, style }: Line, lost: Losses) {
  const language = typeof style["code-block"] === "string" ? style["code-block"] : undefined;
  let block = doc.content!.at(-1);
  if (block?.type === "codeBlock" && block.attrs!.language === language) append(block, { type: "text", text: "\n" });
  else block = append(doc, { type: "codeBlock", attrs: { language }, content: [] });
  const indent = Math.min(Number(style.indent ?? 0), 64);
  if (indent >= 1) append(block, { type: "text", text: "\t".repeat(indent) });
  for (const node of content) {
    if (node.type === "text") append(block, node);
    else lost.add("objects embedded in code were left out");
  }
}

/** An item goes into the last item that is `depth` levels deep. */
function addListItem(doc: TreeNode, block: TreeNode, kind: unknown, depth: number) {
  let parent = doc;
  for (let level = 0; level < depth; level++) parent = parent.content!.at(-1)!.content!.at(-1)!;
  if (kind === "checked" || kind === "unchecked") {
    append(continued(parent, "taskList"), {
      type: "taskItem",
      attrs: { checked: kind === "checked" },
      content: [block],
    });
  } else {
    append(continued(parent, kind === "ordered" ? "orderedList" : "bulletList"), {
      type: "listItem",
      content: [block],
    });
  }
}

function addCell(doc: TreeNode, block: TreeNode, startsRow: boolean) {
  const table = continued(doc, "table");
  const row = startsRow ? append(table, { type: "tableRow", content: [] }) : continued(table, "tableRow");
  append(row, { type: "tableCell", content: [block] });
}
