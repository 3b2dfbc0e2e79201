// Reads the XML fragment in which y-prosemirror and Tiptap's Collaboration extension keep a document. No schema is needed.

import * as Y from "yjs";
import { isOwnAnnotation, storedNames } from "../prosemirror/names.js";
import { attributesFrom, descendants, type Losses, type Run, type TreeMark, type TreeNode } from "./tree.js";

/** y-prosemirror tells apart the marks that can overlap by a hash after their name. */
const overlapSuffix = /--[a-zA-Z0-9+/=]{8}$/;

export function readFragment(fragment: Y.XmlFragment, lost: Losses): TreeNode {
  const content = fragment.toArray().flatMap((child) => {
    const nodes = readChild(child, lost);
    return child instanceof Y.XmlText ? [{ type: "paragraph", content: nodes }] : nodes;
  });
  const doc = { type: "doc", content };
  flagInlineNodes(doc);
  const used = new Set([...descendants(doc)].flatMap((node) => [node, ...(node.marks ?? [])].map(({ type }) => type)));
  for (const node of content) useStoredNames(node, used);
  return doc;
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

/**
 * A caption that holds only an emoji looks just like a container that holds one block. So types are judged by the whole
 * document: one that holds text anywhere holds inline nodes everywhere, and those are inline wherever they stand.
 */
function flagInlineNodes(doc: TreeNode) {
  const nodes = [...descendants(doc)];
  const holdsInline = new Set(["paragraph", "heading"]);
  const inline = new Set(["text"]);
  for (let known = 0; known < holdsInline.size + inline.size;) {
    known = holdsInline.size + inline.size;
    for (const { type, content = [] } of nodes) {
      if (content.some((child) => inline.has(child.type))) holdsInline.add(type);
      if (holdsInline.has(type)) for (const child of content) inline.add(child.type);
    }
  }
  for (const node of nodes) if (node.type !== "text" && inline.has(node.type)) node.inline = true;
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
