// How a manuscript's lines and marks correspond to ProseMirror's nodes and marks.

import { Fragment, Mark, type MarkType, type Node, type NodeType, type Schema } from "prosemirror-model";
import { applyFormat, Builder, count, indexAt, length, type Attributes, type Delta } from "../delta.js";
import type { Line } from "../lines.js";

/** The marks on a "\n" that style its paragraph. */
export const blockTypes = ["header", "blockquote", "list", "indent", "code-block", "divider"];

/** A line break within a paragraph. */
const lineSeparator = "\u2028";

// The names that prosemirror-schema-basic and Tiptap give to each thing.
const markNames = {
  bold: ["bold", "strong"],
  italic: ["italic", "em"],
  underline: ["underline"],
  strike: ["strike"],
  code: ["code"],
  link: ["link"],
  comment: ["comment"],
  recovered: ["recovered"],
};
const nodeNames = {
  paragraph: ["paragraph"],
  heading: ["heading"],
  quote: ["blockquote"],
  bullet: ["bulletList", "bullet_list"],
  ordered: ["orderedList", "ordered_list"],
  item: ["listItem", "list_item"],
  code: ["codeBlock", "code_block"],
  divider: ["horizontalRule", "horizontal_rule"],
  break: ["hardBreak", "hard_break"],
};

/** Reports whether following a link cannot run a script. */
export function isSafeLink(href: unknown): href is string {
  if (typeof href !== "string") return false;
  if (/^https?:/.test(href)) return true;
  try {
    return /^(https?|mailto|tel):$/.test(new URL(href, "https://relative.invalid").protocol);
  } catch {
    return false;
  }
}

/** A node as text, with its length. */
export interface Flat {
  ops: Delta;
  length: number;
}

const styleOf = (line: Line): Attributes => line.style ?? {};

/** Converts both ways for one schema. What the schema lacks is not shown, and what Stet lacks is not kept. */
export class Format {
  readonly #schema: Schema;
  readonly #nodes: Partial<Record<keyof typeof nodeNames, NodeType>> = {};
  readonly #marks = new Map<string, MarkType>();
  readonly #types = new Map<MarkType, string>();
  readonly #rendered = new WeakMap<Line, Node>();
  readonly #flattened = new WeakMap<Node, Flat>();
  readonly #plainMarks = new Map<string, readonly Mark[]>();
  readonly #lengths = new WeakMap<Node, number>();

  constructor(schema: Schema) {
    this.#schema = schema;
    for (const [key, names] of Object.entries(nodeNames)) {
      this.#nodes[key as keyof typeof nodeNames] = names.map((name) => schema.nodes[name]).find(Boolean);
    }
    for (const [type, names] of Object.entries(markNames)) {
      const mark = names.map((name) => schema.marks[name]).find(Boolean);
      if (!mark) continue;
      this.#marks.set(type, mark);
      this.#types.set(mark, type);
    }
    if (!this.#nodes.paragraph) throw new Error("stet: the schema needs a node called paragraph");
  }

  /** Reports whether the schema can show a type of mark on text. */
  shows(type: string): boolean {
    return this.#marks.has(type);
  }

  /** Returns the top-level nodes for a manuscript. A line that has not changed gives the very same text block. */
  render(lines: readonly Line[]): Node[] {
    return lines.length > 0 ? this.#blocks(lines, false) : [this.#nodes.paragraph!.create()];
  }

  #blocks(lines: readonly Line[], inQuote: boolean): Node[] {
    const { quote, code } = this.#nodes;
    const kind = (line: Line) => {
      const style = styleOf(line);
      if (style.blockquote && quote && !inQuote) return "quote";
      return this.#listType(line) ? "list" : style["code-block"] && code ? "code" : "plain";
    };
    const out: Node[] = [];
    for (let i = 0, j = 1; i < lines.length; i = j++) {
      const what = kind(lines[i]);
      if (what === "plain") {
        out.push(this.#textblock(lines[i]));
        continue;
      }
      while (j < lines.length && kind(lines[j]) === what) j++;
      const run = lines.slice(i, j);
      if (what === "quote") out.push(quote!.create(null, this.#blocks(run, true)));
      else if (what === "list") for (const list of this.#lists(run, 0)) out.push(list);
      else {
        const text = run
          .flatMap((line) => line.ops.map((op) => op.insert))
          .join("")
          .slice(0, -1);
        out.push(code!.create(null, text ? this.#schema.text(text) : null));
      }
    }
    return out;
  }

  #listType(line: Line): NodeType | undefined {
    const { list } = styleOf(line);
    return list && this.#nodes.item ? this.#nodes[list === "ordered" ? "ordered" : "bullet"] : undefined;
  }

  #lists(lines: Line[], depth: number): Node[] {
    const lists: { type: NodeType; items: Node[] }[] = [];
    for (let i = 0, j = 1; i < lines.length; i = j++) {
      while (j < lines.length && depth < 8 && Number(styleOf(lines[j]).indent) > depth) j++;
      const type = this.#listType(lines[i])!;
      if (lists.at(-1)?.type !== type) lists.push({ type, items: [] });
      const content = [this.#textblock(lines[i]), ...this.#lists(lines.slice(i + 1, j), depth + 1)];
      lists.at(-1)!.items.push(this.#nodes.item!.create(null, content));
    }
    return lists.map(({ type, items }) => type.create(null, items));
  }

  #textblock(line: Line): Node {
    let node = this.#rendered.get(line);
    if (node) return node;
    const { paragraph, heading, divider, break: hardBreak } = this.#nodes;
    const content: Node[] = [];
    for (const op of line.ops) {
      const marks = this.#marksFor(op.attributes);
      const text = op.insert!.endsWith("\n") ? op.insert!.slice(0, -1) : op.insert!;
      if (!hardBreak || !text.includes(lineSeparator)) {
        if (text) content.push(this.#schema.text(text, marks));
        continue;
      }
      text.split(lineSeparator).forEach((part, i) => {
        if (i > 0) content.push(hardBreak.create(null, null, marks));
        if (part) content.push(this.#schema.text(part, marks));
      });
    }
    const style = this.#listType(line) ? {} : styleOf(line);
    if (style.divider && divider && content.length === 0) node = divider.create();
    else if (heading && [1, 2, 3, 4, 5, 6].includes(style.header as number))
      node = heading.create({ level: style.header }, content);
    else node = paragraph!.create(null, content);
    this.#rendered.set(line, node);
    this.#lengths.set(node, line.length + (line.style ? 0 : 1));
    return node;
  }

  /** A book has many runs but few combinations of bold, italic and the like, so those are made once. */
  #marksFor(attributes?: Attributes): readonly Mark[] {
    let key = "";
    for (const type in attributes) {
      if (!this.#marks.has(type)) continue;
      if (attributes[type] !== true) return this.#makeMarks(attributes);
      key += `${type} `;
    }
    let marks = this.#plainMarks.get(key);
    if (!marks) this.#plainMarks.set(key, (marks = this.#makeMarks(attributes)));
    return marks;
  }

  #makeMarks(attributes?: Attributes): readonly Mark[] {
    const marks: Mark[] = [];
    for (const type in attributes) {
      const [mark, value] = [this.#marks.get(type), attributes[type]];
      if (!mark || !value) continue;
      if (type === "comment") {
        if (Array.isArray(value)) for (const id of value) marks.push(mark.create({ id }));
      } else if (type !== "link") marks.push(mark.create());
      else if (isSafeLink(value)) marks.push(mark.create({ href: value }));
    }
    // Where marks exclude one another, as code may all others, the schema decides which is shown.
    const clash = marks.some((a) => marks.some((b) => a !== b && a.type.excludes(b.type)));
    return clash ? Mark.setFrom(marks).reduce((set, mark) => mark.addToSet(set), Mark.none) : Mark.setFrom(marks);
  }

  /** Returns a top-level node as text. */
  flatten(node: Node): Flat {
    let flat = this.#flattened.get(node);
    if (!flat) {
      const out = new Builder();
      this.#write(out, node, {});
      const ops = out.done();
      this.#flattened.set(node, (flat = { ops, length: length(ops) }));
    }
    return flat;
  }

  #write(out: Builder, node: Node, outer: Attributes) {
    const nodes = this.#nodes;
    const style = { ...outer };
    if (node.type === nodes.quote) style.blockquote = true;
    else if (node.type === nodes.heading) style.header = node.attrs.level;
    else if (node.type === nodes.code) style["code-block"] = true;
    else if (node.type === nodes.divider) style.divider = true;
    else if (node.type === nodes.bullet || node.type === nodes.ordered) {
      if (style.list) style.indent = Number(style.indent ?? 0) + 1;
      style.list = node.type === nodes.ordered ? "ordered" : "bullet";
    }
    if (!this.#isLine(node)) return node.forEach((child) => this.#write(out, child, style));
    const end = { insert: "\n", attributes: applyFormat(undefined, style, "insert") };
    node.forEach((child) => {
      const attributes = this.#attributesFor(child.marks);
      this.#textOf(child)
        .split("\n")
        .forEach((insert, i) => (i > 0 ? out.push(end) : out).push({ insert, attributes }));
    });
    out.push(end);
  }

  #attributesFor(marks: readonly Mark[]): Attributes | undefined {
    let attributes: Attributes | undefined;
    for (const { type, attrs } of marks) {
      const name = this.#types.get(type);
      if (name === "comment") {
        if (attrs.id)
          (attributes ??= {}).comment = [...((attributes.comment as string[]) ?? []), String(attrs.id)].sort();
      } else if (name === "link") {
        if (isSafeLink(attrs.href)) (attributes ??= {}).link = attrs.href;
      } else if (name) (attributes ??= {})[name] = true;
    }
    return attributes;
  }

  #isLine(node: Node): boolean {
    return node.isTextblock || node.type === this.#nodes.divider;
  }

  #textOf(node: Node): string {
    return node.isText ? node.text!.toWellFormed() : node.type === this.#nodes.break ? lineSeparator : "";
  }

  /** The number of characters that a node stands for. */
  length(node: Node): number {
    if (node.isInline) return count(this.#textOf(node));
    let n = this.#lengths.get(node);
    if (n === undefined) {
      n = this.#isLine(node) ? 1 : 0;
      for (const child of node.children) n += this.length(child);
      this.#lengths.set(node, n);
    }
    return n;
  }

  /** Turns a ProseMirror position into one in the manuscript. A text block's closing token is its "\n". */
  toOffset(content: Fragment, pos: number): number {
    let offset = 0;
    for (const child of content.content) {
      if (pos <= 0) break;
      if (pos < child.nodeSize)
        return offset + (child.isText ? count(child.text!.slice(0, pos)) : this.toOffset(child.content, pos - 1));
      offset += this.length(child);
      pos -= child.nodeSize;
    }
    return offset;
  }

  /** Turns a position in the manuscript into one in ProseMirror. */
  toPosition(content: Fragment, offset: number): number {
    let pos = 0;
    for (const child of content.content) {
      const n = this.length(child);
      if (offset < n) {
        if (child.isText) return pos + indexAt(child.text!, offset);
        return child.isLeaf ? pos : pos + 1 + this.toPosition(child.content, offset);
      }
      offset -= n;
      pos += child.nodeSize;
    }
    return pos;
  }
}
