// What the engine is told of an altered tree: which node was which (blocks/origins.go), and only as much as has changed.
// Each long run of untouched paragraphs is left out of both the text and the tree, and one stub stands in for it.

import { Builder, count, opLength, Reader, type Delta } from "./delta.js";
import type { Lines } from "./lines.js";
import type { TreeNode } from "./messages.js";
import type { Move } from "./moves.js";

/** The engine's answer to a text. For `markers`, see ReadMarkers in blocks/read.go. */
export interface TreeReading {
  doc: TreeNode;
  markers: number[];
}

/** The engine's answer to an altered tree. */
export interface TreeChange {
  patch: Delta;
  moves: Move[] | null;
}

export type Compare = (text: Delta, changed: string, origins: number[]) => Promise<TreeChange>;

/** An application may have put anything in the tree. The engine says what is wrong with it. */
function nodesOf(node: TreeNode | null, all: (TreeNode | null)[] = []): (TreeNode | null)[] {
  all.push(node);
  if (Array.isArray(node?.content)) for (const child of node.content) nodesOf(child, all);
  return all;
}

/** It stands for `n` children of the root, from the index `was` on as they were read, and from `is` on now. */
interface Stub {
  was: number;
  is: number;
  n: number;
  node: TreeNode;
  /** Where those are in the text. */
  from: number;
  to: number;
}

/** So many untouched paragraphs stay on each side of a stub, and a stub stands for at least so many. */
const [context, fewest] = [2, 8];

/** Notes a tree before it is altered. */
export class Trace {
  readonly #lines: Lines;
  readonly #reading: TreeReading;
  readonly #children: { json: string; nodes: (TreeNode | null)[] }[];

  constructor(lines: Lines, reading: TreeReading) {
    this.#lines = lines;
    this.#reading = reading;
    this.#children = reading.doc.content!.map((child) => ({ json: JSON.stringify(child), nodes: nodesOf(child) }));
  }

  /** Resolves with what makes `text`, which was read, read as the tree does now. */
  async change(text: Delta, compare: Compare): Promise<TreeChange> {
    const stubs = this.#stubs();
    const whole = this.#treeWith([]); // now, since the application still has the tree
    const change = stubs.length > 0 && widen(await compare(textWith(stubs, text), ...this.#treeWith(stubs)), stubs);
    return change || compare(text, ...whole);
  }

  #stubs(): Stub[] {
    const { doc, markers } = this.#reading;
    const now = Array.isArray(doc.content) ? doc.content : [];
    const indexes = new Map(this.#children.map(({ nodes }, index) => [nodes[0], index]));
    const isUntouched = (is: number, was: number) =>
      markers[was] > 0 &&
      now[is] === this.#children[was].nodes[0] &&
      JSON.stringify(now[is]) === this.#children[was].json;
    const markerAt = [-1];
    for (const line of this.#lines.all) markerAt.push(markerAt.at(-1)! + line.length);

    const stubs: Stub[] = [];
    for (let is = 0, n = 1; is < now.length; is += Math.max(n, 1)) {
      const was = indexes.get(now[is]) ?? -1;
      for (n = 0; isUntouched(is + n, was + n) && markers[was + n] === markers[was] + n;) n++;
      const last = stubs.at(-1);
      if (n < 2 * context + fewest || (last && was < last.was + last.n)) continue;
      const [from, to] = [was + context, was + n - context].map((index) => markerAt[markers[index]]);
      const node = { type: "paragraph", content: [{ type: "text", text: crypto.randomUUID().replaceAll("-", "") }] };
      stubs.push({ was: was + context, is: is + context, n: n - 2 * context, node, from, to });
    }
    return stubs;
  }

  /** The tree as JSON, and for each of its nodes the index that it had as it was read, or -1 if it is new. */
  #treeWith(stubs: Stub[]): [changed: string, origins: number[]] {
    const { doc } = this.#reading;
    const read = replacing(
      stubs,
      "was",
      this.#children.map(({ nodes }) => nodes),
      (node) => nodesOf(node),
    );
    const indexes = new Map([doc, ...read.flat()].map((node, index) => [node, index]));
    const tree = stubs.length > 0 ? { ...doc, content: replacing(stubs, "is", doc.content!, (node) => node) } : doc;
    return [JSON.stringify(tree), nodesOf(tree).map((node) => (node === tree ? 0 : (indexes.get(node) ?? -1)))];
  }
}

function replacing<T>(stubs: Stub[], start: "was" | "is", children: T[], make: (node: TreeNode) => T): T[] {
  const parts: T[][] = [];
  let done = 0;
  for (const stub of stubs) {
    parts.push(children.slice(done, stub[start]), [make(stub.node)]);
    done = stub[start] + stub.n;
  }
  return [...parts, children.slice(done)].flat();
}

const textOfStub = ({ node }: Stub) => `\n${node.content![0].text}`;

function textWith(stubs: Stub[], text: Delta): Delta {
  const [reader, out] = [new Reader(text), new Builder()];
  let done = 0;
  for (const stub of stubs) {
    out.concat(reader.read(stub.from - done)).push({ insert: textOfStub(stub) });
    reader.read(stub.to - stub.from);
    done = stub.to;
  }
  return out.concat(reader.read(Infinity)).done();
}

/** Turns a change of the text with stubs into one of the whole. It returns nothing unless that leaves each stub alone. */
function widen({ patch, moves }: TreeChange, stubs: Stub[]): TreeChange | undefined {
  const ops = patch.map((op) => ({ ...op }));
  const widened = (moves ?? []).map((move) => ({ ...move }));
  let [i, from, to] = [0, 0, 0]; // an op, and where it starts in the text before and after
  for (const stub of stubs) {
    const size = count(textOfStub(stub));
    for (; i < ops.length && (ops[i].insert || from + opLength(ops[i]) <= stub.from); i++) {
      if (!ops[i].insert) from += opLength(ops[i]);
      if (!ops[i].delete) to += opLength(ops[i]);
    }
    if (i === ops.length) break;
    const op = ops[i];
    if (!op.retain || op.attributes || from + op.retain < stub.from + size) return undefined;
    const more = stub.to - stub.from - size;
    op.retain += more;
    for (const move of widened) {
      if (move.from > stub.from) move.from += more;
      if (move.to > to + stub.from - from) move.to += more;
    }
  }
  return { patch: ops, moves: widened };
}
