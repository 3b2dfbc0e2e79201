import type { Node } from "prosemirror-model";
import type { Attributes } from "../delta.js";
import type { Block, Step } from "./blocks.js";

/** A node of the document, and what it stands for. One that a repair has added stands for nothing. */
export interface Shown {
  readonly node: Node;
  /** Empty for a leaf: a text block, or any other block without children. */
  readonly children: readonly Shown[];

  /** For a container, its step in its markers' paths and the marker that gave its attributes. */
  readonly step?: Step;
  readonly marker?: Attributes;

  /** For a leaf, its block. A rule with text after it is two leaves: one has the marker, and the other the text. */
  readonly block?: Block;
  readonly hasMarker?: boolean;
  /** The marker is that of an empty container, which a repair has filled with this leaf. */
  readonly borrowsMarker?: boolean;
  /** It is an ordinary paragraph only because the schema cannot show its real type. */
  readonly standsIn?: boolean;
  readonly hiddenAtoms?: Set<Attributes>;
}

/** Describes a node that a repair has made up. */
export function filler(node: Node): Shown {
  return { node, children: node.isTextblock ? [] : node.children.map(filler) };
}

/** Gives the marker of a container that was stored empty to the first leaf that it has been filled with. */
export function lendMarker(shown: Shown, block: Block): Shown {
  const [first, ...rest] = shown.children;
  if (!first) return { ...shown, block, hasMarker: true, borrowsMarker: true };
  return { node: shown.node, step: shown.step, children: [lendMarker(first, block), ...rest] };
}
