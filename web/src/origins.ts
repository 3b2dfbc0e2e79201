// Which node of an altered tree was which. blocks/origins.go makes use of that.

import type { Delta } from "./delta.js";
import type { TreeNode } from "./messages.js";
import type { Move } from "./moves.js";

/** The engine's answer to an altered tree. */
export interface TreeChange {
  patch: Delta;
  moves: Move[] | null;
}

/** An application may have put anything in the tree. The engine says what is wrong with it. */
function* nodesOf(node: TreeNode | null): Generator<TreeNode | null> {
  yield node;
  if (Array.isArray(node?.content)) for (const child of node.content) yield* nodesOf(child);
}

/** Notes the nodes of a tree. The function that it returns gives each node's earlier index, or -1 if it is new. */
export function trace(doc: TreeNode): () => number[] {
  const indexes = new Map(Array.from(nodesOf(doc), (node, index) => [node, index]));
  return () => Array.from(nodesOf(doc), (node) => indexes.get(node) ?? -1);
}
