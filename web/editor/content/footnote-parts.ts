import type { Node as DocNode } from "prosemirror-model";

/** A footnote, which is a block, or a reference to one, which is inline. */
export interface Part {
  node: DocNode;
  pos: number;
}

export const isNote = ({ node }: Part) => node.isBlock;
export const isReference = ({ node }: Part) => node.isInline;
export const idsOf = (parts: Part[]) => new Set(parts.map(({ node }) => node.attrs.id));

/** For a top-level block, the references and notes that it has. A keystroke then searches only the block that it changed. */
const partsInBlock = new WeakMap<DocNode, Part[]>();

export function partsOf(doc: DocNode): Part[] {
  const all: Part[] = [];
  doc.forEach((block, start) => {
    let parts = partsInBlock.get(block);
    if (!parts) {
      partsInBlock.set(block, (parts = []));
      if (block.type.name === "footnote") parts.push({ node: block, pos: 0 });
      block.descendants((node, pos) => {
        if (!node.isText && node.type.name.startsWith("footnote")) parts!.push({ node, pos: pos + 1 });
      });
    }
    for (const { node, pos } of parts) all.push({ node, pos: start + pos });
  });
  return all;
}
