// Reads the XML fragment in which y-prosemirror and Tiptap's Collaboration extension keep a document.

import type { Schema } from "prosemirror-model";
import * as Y from "yjs";
import { isOwnAnnotation, overlaps, storedName, storedNames } from "../prosemirror/names.js";
import { attributesFrom, descendants, type Losses, type Run, type TreeMark, type TreeNode } from "./tree.js";

/** y-prosemirror tells apart the marks that can overlap by a hash after their name. */
const overlapSuffix = /--[a-zA-Z0-9+/=]{8}$/;

/** What Yjs does not record. Give `schema`, or else what you know of it, by its own names. */
export interface SchemaFacts {
  /** The editor's schema. With it nothing is guessed, and the other two are not needed. In Tiptap it is `getSchema(extensions)`. */
  schema?: Schema;
  /** The marks that may overlap, which have `excludes: ""`. An older y-prosemirror, such as 1.2.12, does not record that. */
  overlapping?: string[];
  /** The nodes that are inline. The document shows that only of one that stands in a paragraph or beside text. */
  inline?: string[];
}

/** Every type of which the document leaves something open. Your editor will not show one that was guessed wrongly. */
export interface Guesses {
  /** Marks that were taken not to overlap. */
  overlapping: string[];
  /** Nodes that were taken not to be inline. */
  inline: string[];
  /** Types that were stored under Tiptap's name, as `strong` is under `bold`. That is wrong if your schema has both. */
  renamed: string[];
}

export const noGuesses = (): Guesses => ({ overlapping: [], inline: [], renamed: [] });

export function readFragment(fragment: Y.XmlFragment, facts: SchemaFacts, lost: Losses): [TreeNode, Guesses] {
  const content = fragment.toArray().flatMap((child) => {
    const nodes = readChild(child, lost);
    return child instanceof Y.XmlText ? [{ type: "paragraph", content: nodes }] : nodes;
  });
  const doc = { type: "doc", content };
  if (facts.schema) {
    for (const node of content) follow(facts.schema, node);
    return [doc, noGuesses()];
  }
  const used = new Set([...descendants(doc)].flatMap((node) => [node, ...(node.marks ?? [])].map(({ type }) => type)));
  const guessed = {
    overlapping: flagOverlappingMarks(doc, facts.overlapping ?? []),
    inline: flagInlineNodes(doc, facts.inline ?? []),
    renamed: [...used].filter((type) => storedNames.has(type) && !used.has(storedNames.get(type)!)),
  };
  for (const node of content) guessStoredNames(node, guessed.renamed);
  return [doc, guessed];
}

/** Flags and names a node's types as the binding would. */
function follow(schema: Schema, node: TreeNode) {
  const type = schema.nodes[node.type];
  if (!type) throw new Error(`stet: the document has a node of type "${node.type}", which the schema lacks`);
  if (type.isInline && !type.isText) node.inline = true;
  renameStart(node);
  node.type = storedName(type, schema.nodes);
  for (const mark of node.marks ?? []) {
    const markType = schema.marks[mark.type];
    if (!markType) throw new Error(`stet: the document has a mark of type "${mark.type}", which the schema lacks`);
    mark.overlaps = overlaps(markType);
    // The service escapes any other name that it could mistake.
    mark.type = storedName(markType, schema.marks);
    if (isOwnAnnotation(mark.type, mark.overlaps, !!markType.spec.attrs?.author)) mark.type = `mark:${mark.type}`;
  }
  // An inline node's content is stored as one value, in its schema's own words.
  if (!node.inline) for (const child of node.content ?? []) follow(schema, child);
}

function renameStart(node: TreeNode) {
  if (node.type !== "ordered_list") return;
  const { order, ...others } = node.attrs!;
  node.attrs = { start: order, ...others };
}

function readChild(child: unknown, lost: Losses): TreeNode[] {
  if (child instanceof Y.XmlText) return child.toDelta().flatMap((run: Run) => readRun(run, lost));
  if (child instanceof Y.XmlElement) {
    const content = child.toArray().flatMap((inner) => readChild(inner, lost));
    return [{ type: child.nodeName, attrs: child.getAttributes(), content }];
  }
  lost.add("parts that are neither elements nor text were left out");
  return [];
}

function readRun({ insert, attributes = {} }: Run, lost: Losses): TreeNode[] {
  if (typeof insert !== "string") {
    lost.add("objects embedded in XML text were left out");
    return [];
  }
  const marks = Object.entries(attributes).map(([key, value]): TreeMark => {
    const attrs = attributesFrom(value);
    const overlaps = overlapSuffix.test(key) && Object.keys(attrs).length > 0;
    return { type: key.replace(overlapSuffix, ""), attrs, overlaps };
  });
  return [{ type: "text", text: insert, marks }];
}

/** A type that overlaps anywhere does so everywhere. It returns the other types that might. */
function flagOverlappingMarks(doc: TreeNode, given: string[]): string[] {
  const marks = [...descendants(doc)].flatMap((node) => node.marks ?? []);
  const withAttributes = marks.filter(({ attrs }) => Object.keys(attrs!).length > 0);
  const overlapping = new Set([...given, ...marks.filter((mark) => mark.overlaps).map(({ type }) => type)]);
  for (const mark of withAttributes) mark.overlaps = overlapping.has(mark.type);
  const types = new Set(withAttributes.map(({ type }) => type));
  return [...types].filter((type) => !overlapping.has(type));
}

/**
 * A caption that holds only an emoji looks just like a container that holds one block. So types are judged by the whole
 * document: one that holds text anywhere holds inline nodes everywhere, and those are inline wherever they stand.
 * It returns the other types that might be inline: those that never stand at the top, beside a block or around one.
 */
function flagInlineNodes(doc: TreeNode, given: string[]): string[] {
  const nodes = [...descendants(doc)];
  const holdsInline = new Set(["paragraph", "heading"]);
  const inline = new Set(["text", ...given]);
  for (let known = 0; known < holdsInline.size + inline.size;) {
    known = holdsInline.size + inline.size;
    for (const { type, content = [] } of nodes) {
      if (content.some((child) => inline.has(child.type))) holdsInline.add(type);
      if (holdsInline.has(type)) for (const child of content) inline.add(child.type);
    }
  }
  for (const node of nodes) if (node.type !== "text" && inline.has(node.type)) node.inline = true;

  const blocks = new Set(["paragraph", "heading", doc.type, ...doc.content!.map(({ type }) => type)]);
  for (let known = 0; known < blocks.size;) {
    known = blocks.size;
    for (const node of nodes) {
      if (node.content?.some(({ type }) => blocks.has(type)))
        for (const { type } of [node, ...node.content]) blocks.add(type);
    }
  }
  return [...new Set(nodes.map(({ type }) => type))].filter((type) => !inline.has(type) && !blocks.has(type));
}

/** Names types as the binding would, if the schema has no others than the document uses. */
function guessStoredNames(node: TreeNode, renamed: string[]) {
  renameStart(node);
  for (const named of [node, ...(node.marks ?? [])]) {
    if (renamed.includes(named.type)) named.type = storedNames.get(named.type)!;
  }
  for (const mark of node.marks ?? []) {
    if (isOwnAnnotation(mark.type, !!mark.overlaps, "author" in mark.attrs!)) mark.type = `mark:${mark.type}`;
  }
  if (!node.inline) for (const child of node.content ?? []) guessStoredNames(child, renamed);
}
