// Random documents and random editing, for any schema.

import type { ChainedCommands, Editor } from "@tiptap/core";
import { CellSelection, fixTables } from "@tiptap/pm/tables";
import { Fragment, Mark, type MarkType, type Node, type NodeType, type Schema } from "prosemirror-model";
import { EditorState, NodeSelection, TextSelection } from "prosemirror-state";

export type Random = (n: number) => number;

export const pick = <T>(random: Random, from: readonly T[]): T => from[random(from.length)];

/** So many seeds, times STET_SCALE. STET_SEED is the first. */
export function seeds(count: number): number[] {
  const { STET_SEED = 0, STET_SCALE = 1 } = process.env;
  return Array.from({ length: Math.ceil(count * Number(STET_SCALE)) }, (_, i) => Number(STET_SEED) + i);
}

const awkwardValues = [
  ...["", "a", "json:1", "a/b:c.d", 'quote" and \\', "😀", "line\nbreak", "x".repeat(300)],
  ...[0, -1.5, 7, true, false, null, [1, [2]], { b: 1, a: { c: null } }],
];

/** Attributes that must be of some kind for an editor to draw them. Others get any value at all. */
const sensibleValues: Record<string, unknown[]> = {
  level: [1, 2, 3, 6],
  href: ["https://example.org/a?b=c", "mailto:a@example.org", "#top", "ftp://example.org/"],
  src: ["https://www.youtube.com/watch?v=abc", "https://www.twitch.tv/videos/1"],
  start: [0, 1, 7, 1984],
  latex: ["x^2", "\\pi"],
  name: ["smile", "fox"],
  colspan: [1],
  rowspan: [1],
  colwidth: [null],
};

export class Generator {
  /** The values that attributes may have, and the marks that are not used, if a schema is particular about them. */
  values = sensibleValues;
  unusedMarks: string[] = [];
  /** The commands that `editAtRandom` may use, besides keys and pastes. */
  commands = /./;

  /** With `drawable`, the attributes are only such as an editor's node views can take. */
  constructor(
    readonly schema: Schema,
    readonly random: Random,
    readonly word: () => string = () => pick(random, ["a", "some words ", "😀", " ", "\ufffc", "é\t"]),
    readonly drawable = false,
  ) {}

  #attrs(type: NodeType | MarkType) {
    const attrs: Record<string, unknown> = {};
    for (const [name, spec] of Object.entries(type.spec.attrs ?? {})) {
      const values = this.values[name] ?? (this.drawable ? ["a", "b"] : awkwardValues);
      const isNeeded = name === "href" || name === "src" || !("default" in spec);
      if (isNeeded || this.random(3) === 0) attrs[name] = pick(this.random, values);
    }
    return attrs;
  }

  /** Several marks of one type have no order in a manuscript, so there is at most one of each here but for comments. */
  marks(parent: NodeType): readonly Mark[] {
    let marks = Mark.none;
    for (let n = this.random(2) * this.random(5); n > 0; n--) {
      const type = pick(this.random, Object.values(this.schema.marks));
      if (!parent.allowsMarkType(type) || type.isInSet(marks) || this.unusedMarks.includes(type.name)) continue;
      const all = type.name === "comment" ? [{ id: "c1" }, { id: "c2" }].slice(this.random(2)) : [this.#attrs(type)];
      for (const attrs of all) marks = type.create(attrs).addToSet(marks);
    }
    return marks;
  }

  node(type: NodeType, depth: number, marks?: readonly Mark[]): Node {
    if (type.isText) return this.schema.text(this.word(), marks);
    const content = type.spec.tableRole === "table" ? this.#rows(depth) : this.#content(type, depth);
    return type.create(this.#attrs(type), content, marks);
  }

  doc(): Node {
    return this.node(this.schema.topNodeType, 4);
  }

  #content(type: NodeType, depth: number): Fragment {
    const nodes: Node[] = [];
    let match = type.contentMatch;
    for (let n = this.random(depth === 4 ? 7 : 4); match.edgeCount > 0 && (n > 0 || !match.validEnd); n--) {
      const isPlain = (depth <= 0 && !type.inlineContent) || this.random(3) === 0;
      const edge = match.edge(isPlain ? 0 : this.random(match.edgeCount));
      const next = type.inlineContent && this.random(2) ? this.schema.nodes.text : edge.type;
      nodes.push(this.node(next, depth - 1, type.inlineContent ? this.marks(type) : undefined));
      if (type.spec.code && this.random(2)) nodes.push(this.schema.text("\n"));
      match = match.matchType(next)!;
    }
    return Fragment.fromArray(nodes);
  }

  /** Tiles a grid with cells, some of which span. A row can be wholly covered from above. */
  #rows(depth: number): Fragment {
    const { tableRow, tableCell, tableHeader } = this.schema.nodes;
    const [height, width] = [1 + this.random(3), 1 + this.random(3)];
    const coveredUntil = new Array(width).fill(0);
    const rows = Array.from({ length: height }, (_, y) => {
      const cells: Node[] = [];
      for (let x = 0; x < width; x++) {
        if (coveredUntil[x] > y) continue;
        const rowspan = this.random(5) === 0 ? 1 + this.random(height - y) : 1;
        const colspan = this.random(5) === 0 && coveredUntil[x + 1] <= y ? 2 : 1;
        coveredUntil.fill(y + rowspan, x, x + colspan);
        const type = this.random(4) ? tableCell : tableHeader;
        cells.push(type.create({ ...this.#attrs(type), rowspan, colspan }, this.#content(type, depth - 2)));
      }
      return tableRow.create(null, cells);
    });
    return Fragment.fromArray(rows);
  }
}

/** Selects a place, a range, a node or some cells. */
export function selectAnything(editor: Editor, random: Random) {
  const { doc, tr } = editor.state;
  const places: number[] = [];
  const [cells, nodes] = [[] as number[], [] as number[]];
  doc.descendants((node, pos) => {
    if (node.type.spec.tableRole?.endsWith("cell")) cells.push(pos);
    else if (NodeSelection.isSelectable(node) && (node.isAtom || doc.resolve(pos).depth === 0)) nodes.push(pos);
    if (node.isTextblock) places.push(pos + 1, pos + node.nodeSize - 1);
    if (node.isText) for (const char of node.text!) places.push((pos += char.length));
    return !node.isInline;
  });
  places.sort((a, b) => a - b);
  const kind = random(10);
  const near = (list: number[], i: number) => list[Math.min(list.length - 1, i + random(kind === 2 ? 12 : 4))];
  if (kind === 0 && cells.length > 0) {
    const i = random(cells.length);
    const [$anchor, $head] = [cells[i], near(cells, i)].map((pos) => doc.resolve(pos));
    tr.setSelection(new CellSelection($anchor, $anchor.start(-1) === $head.start(-1) ? $head : $anchor));
  } else if (kind === 1 && nodes.length > 0) tr.setSelection(NodeSelection.create(doc, pick(random, nodes)));
  else if (places.length > 0) {
    const i = random(places.length);
    tr.setSelection(TextSelection.create(doc, places[i], kind < 5 ? near(places, i) : places[i]));
  }
  editor.view.dispatch(tr);
}

const commands: [name: string, ...args: unknown[]][] = [
  ...["toggleBold", "toggleItalic", "toggleCode", "toggleSuperscript", "unsetAllMarks", "unsetLink", "unsetColor"],
  ...["toggleBulletList", "toggleOrderedList", "toggleTaskList", "toggleBlockquote", "toggleCodeBlock", "setParagraph"],
  ...["clearNodes", "setHardBreak", "setHorizontalRule", "setDetails", "unsetDetails", "deleteSelection"],
  ...["joinUp", "joinDown", "addRowAfter", "addRowBefore", "addColumnAfter", "addColumnBefore", "deleteRow"],
  ...["deleteColumn", "mergeCells", "splitCell", "toggleHeaderRow", "toggleHeaderCell"],
]
  .map((name): [string, ...unknown[]] => [name])
  .concat([
    ["toggleHeading", { level: 2 }],
    ["setTextAlign", "center"],
    ["setColor", "red"],
    ["setFontSize", "9px"],
    ["setLink", { href: "https://example.org/" }],
    ["setMark", "in", { by: "Ann" }],
    ["insertTable", { rows: 2, cols: 2 }],
    ["setImage", { src: "https://example.org/a.png" }],
    ["wrapIn", "call-out"],
    ["lift", "call-out"],
    ["sinkListItem", "listItem"],
    ["liftListItem", "listItem"],
    ["updateAttributes", "taskItem", { checked: true }],
    ["updateAttributes", "orderedList", { start: 7 }],
  ]);

/** Does one thing that a writer could, somewhere, and returns what; or nothing, if Tiptap's own command throws. */
export function editAtRandom(editor: Editor, generator: Generator): string | undefined {
  try {
    return tryAnEdit(editor, generator);
  } catch (error) {
    if (/src.prosemirror/.test((error as Error).stack!)) throw error;
    return undefined;
  }
}

Error.stackTraceLimit = 100;

function tryAnEdit(editor: Editor, generator: Generator): string {
  const { random } = generator;
  selectAnything(editor, random);
  const { view, state, schema } = editor;
  const kind = random(20);
  if (kind < 5) {
    view.dispatch(state.tr.insertText(generator.word()));
    return "type";
  }
  if (kind < 10) {
    const key = pick(random, ["Enter", "Enter", "Enter", "Backspace", "Backspace", "Delete", "Tab"]);
    view.someProp("handleKeyDown", (handle) => handle(view, new KeyboardEvent("keydown", { key })));
    return key;
  }
  if (kind < 11) {
    const doc = generator.node(schema.topNodeType, 2);
    const [from, to] = [TextSelection.atStart(doc).from, TextSelection.atEnd(doc).to];
    view.dispatch(state.tr.replaceSelection(random(2) ? doc.slice(from, to, true) : doc.slice(0)));
    return "paste";
  }
  const known = (arg: unknown) =>
    !/^(in|call-out|taskItem|orderedList)$/.test(String(arg)) || "call-out" in schema.nodes;
  const [name, ...args] = pick(
    random,
    commands.filter(([name, arg]) => name in editor.commands && known(arg) && generator.commands.test(name)),
  );
  (editor.chain()[name as keyof ChainedCommands] as (...args: unknown[]) => ChainedCommands)(...args).run();
  return name;
}

/** Some of Tiptap's commands make a document that its own rules forbid, or delete half of an emoji. */
export function isRegular(doc: Node): boolean {
  try {
    doc.check();
    return doc.textContent.isWellFormed() && !fixTables(EditorState.create({ doc }));
  } catch {
    return false;
  }
}
