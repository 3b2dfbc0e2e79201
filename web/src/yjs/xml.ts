// Reads the XML fragment in which y-prosemirror and Tiptap's Collaboration extension keep a document. No schema is needed.

import * as Y from "yjs";
import { isOwnAnnotation, storedNames } from "../prosemirror/names.js";
import { attributesFrom, descendants, type Losses, type Run, type TreeMark, type TreeNode } from "./tree.js";

/** y-prosemirror tells apart the marks that can overlap by a hash after their name. */
const overlapSuffix = /--[a-zA-Z0-9+/=]{8}$/;

/** What Yjs does not always record of a schema, by the schema's own names. */
export interface SchemaFacts {
  /**
   * The marks that may overlap, which have `excludes: ""`. An older y-prosemirror, such as 1.2.12, does not record that.
   *
   * It is empty because only you know the schema. Give it if `guessed` names such a mark, or your editor will not show
   * that mark. The gain was not measured. See journal/bugs/UD2-an-older-yjs-documents-comments-were-hidden.md.
   */
  overlapping?: string[];
  /**
   * The nodes that are inline. The document shows that only of one that stands in a paragraph or beside text.
   *
   * It is empty because only you know the schema. Give it if `guessed` names such a node, or your editor will not show
   * that node. The gain was not measured. See journal/bugs/TW3-a-yjs-import-guesses-what-is-inline.md.
   */
  inline?: string[];
}

/** The types that a document leaves open. They are taken not to overlap, and not to be inline. */
export type Guesses = Required<SchemaFacts>;

export function readFragment(fragment: Y.XmlFragment, facts: SchemaFacts, lost: Losses): [TreeNode, Guesses] {
  const content = fragment.toArray().flatMap((child) => {
    const nodes = readChild(child, lost);
    return child instanceof Y.XmlText ? [{ type: "paragraph", content: nodes }] : nodes;
  });
  const doc = { type: "doc", content };
  const guessed = {
    overlapping: flagOverlappingMarks(doc, facts.overlapping ?? []),
    inline: flagInlineNodes(doc, facts.inline ?? []),
  };
  const used = new Set([...descendants(doc)].flatMap((node) => [node, ...(node.marks ?? [])].map(({ type }) => type)));
  for (const node of content) useStoredNames(node, used);
  return [doc, guessed];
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

/** Marks with attributes that do not overlap in ProseMirror's own schema, nor in Tiptap's. */
const usualMarks = ["link", "highlight", "textStyle"];

/** A type that overlaps anywhere does so everywhere. It returns the other types that might. */
function flagOverlappingMarks(doc: TreeNode, given: string[]): string[] {
  const marks = [...descendants(doc)].flatMap((node) => node.marks ?? []);
  const withAttributes = marks.filter(({ attrs }) => Object.keys(attrs!).length > 0);
  const overlapping = new Set([...given, ...marks.filter((mark) => mark.overlaps).map(({ type }) => type)]);
  for (const mark of withAttributes) mark.overlaps = overlapping.has(mark.type);
  const types = new Set(withAttributes.map(({ type }) => type));
  return [...types].filter((type) => !overlapping.has(type) && !usualMarks.includes(type));
}

/**
 * A caption that holds only an emoji looks just like a container that holds one block. So types are judged by the whole
 * document: one that holds text anywhere holds inline nodes everywhere, and those are inline wherever they stand.
 * It returns the other types that might be inline: those in a type that never holds a block of text.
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

  const isLeaf = ({ type, content = [] }: TreeNode) => content.length === 0 && !holdsInline.has(type);
  const containers = new Set(nodes.filter(({ content = [] }) => !content.every(isLeaf)).map(({ type }) => type));
  const unclear = nodes.filter(({ type }) => !holdsInline.has(type) && !containers.has(type));
  return [...new Set(unclear.flatMap(({ content = [] }) => content.map(({ type }) => type)))];
}

/** Names types as the binding would. `used` has every name in the document. */
function useStoredNames(node: TreeNode, used: Set<string>) {
  if (node.type === "ordered_list") {
    const { order, ...others } = node.attrs!;
    node.attrs = { start: order, ...others };
  }
  for (const named of [node, ...(node.marks ?? [])]) {
    const alias = storedNames.get(named.type);
    if (alias && !used.has(alias)) named.type = alias;
  }
  for (const mark of node.marks ?? []) {
    if (isOwnAnnotation(mark.type, !!mark.overlaps, "author" in mark.attrs!)) mark.type = `mark:${mark.type}`;
  }
  // An inline node's content is stored as one value, in its schema's own words.
  if (!node.inline) for (const child of node.content ?? []) useStoredNames(child, used);
}
