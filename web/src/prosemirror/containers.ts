// Gives the containers of an edited document their ids. ProseMirror's nodes have none, so a container takes the id that
// its blocks' markers already name. Then moving one item of a list rewrites only that item's marker.

import type { Attributes } from "../delta.js";
import type { Step } from "./blocks.js";
import type { Codec } from "./codec.js";
import { ancestorsOf, type Frame, type Leaf } from "./layout.js";
import type { Match } from "./match.js";
import { isCell } from "./tables.js";

interface Identity {
  readonly step: Step;
  /** Whether it and all around it are as before the edit, so that the markers in it need not change. */
  readonly unchanged: boolean;
}

/** Four letters or digits. Two neighbours that different writers add get the same once in 15 million times, and join. */
function randomId(): string {
  const alphabet = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
  return Array.from({ length: 4 }, () => alphabet[Math.floor(Math.random() * alphabet.length)]).join("");
}

export class Containers {
  readonly #codec: Codec;
  /** For a container of the new document, the one that it was in the old. */
  readonly #origins = new Map<Frame, Frame>();
  readonly #identities = new Map<Frame, Identity>();
  readonly #storesRepairs: boolean;

  /** With `storesRepairs`, the ids must keep apart even neighbours that only a repair has put side by side. `pasted` gives leaves that were cut. */
  constructor(codec: Codec, matches: readonly Match[], storesRepairs: boolean, pasted: Map<Leaf, Leaf>) {
    this.#codec = codec;
    this.#storesRepairs = storesRepairs;
    for (const { leaf, old } of matches) {
      if (old?.parent && leaf.parent) this.#findOrigins(ancestorsOf(leaf), ancestorsOf(old));
    }
    // A container that has only blocks from elsewhere has come with them.
    for (const match of matches) {
      const [leaf, moved] = [match.leaf, match.moved ?? pasted.get(match.leaf)];
      if (moved?.parent && leaf.parent) this.#findOrigins(ancestorsOf(leaf), ancestorsOf(moved));
    }
    // In the document's order, since an id depends on the one before it.
    for (const { leaf } of matches) {
      for (const frame of ancestorsOf(leaf)) {
        if (!this.#identities.has(frame)) this.#identities.set(frame, this.#identify(frame));
      }
    }
  }

  step(frame: Frame): Step {
    return this.#identities.get(frame)!.step;
  }

  /** Reports whether a leaf's containers are just those that it had. */
  areSame(now: Frame | undefined, was: Frame | undefined): boolean {
    return now ? was !== undefined && this.#origins.get(now) === was && this.#identities.get(now)!.unchanged : !was;
  }

  /** The marks for a container's attributes, with those that it had and the schema does not know. */
  attributes(frame: Frame): Attributes {
    const prefix = `in.${this.step(frame).id}.`;
    const out = this.#codec.writeAttributes(frame.node, prefix);
    const origin = this.#origins.get(frame);
    const { step, marker } = origin?.shown ?? {};
    if (!origin || !step) return out;
    const oldPrefix = `in.${step.id}.`;
    const known = this.#codec.attributeKeys(origin.node.type, oldPrefix);
    for (const key in marker) {
      if (key.startsWith(oldPrefix) && !known.includes(key)) out[prefix + key.slice(oldPrefix.length)] ??= marker[key];
    }
    return out;
  }

  /** Pairs one block's new containers with its old ones. It starts inside, as indenting an item keeps the item. */
  #findOrigins(now: Frame[], was: Frame[]) {
    if (now.every((frame) => this.#origins.has(frame))) return;
    const taken = new Set(now.map((frame) => this.#origins.get(frame)));
    for (let depth = now.length - 1; depth >= 0; depth--) {
      const frame = now[depth];
      if (this.#origins.has(frame)) continue;
      // If the nesting is as deep as it was, a container may have changed its type, as a cell made a header has.
      const origin =
        now.length === was.length && !taken.has(was[depth])
          ? was[depth]
          : was.findLast((old) => old.node.type === frame.node.type && !taken.has(old));
      if (!origin) continue;
      taken.add(origin);
      this.#origins.set(frame, origin);
    }
  }

  #identify(frame: Frame): Identity {
    const origin = this.#origins.get(frame);
    const type = this.#codec.nameOf(frame.node.type);
    const oldId = origin?.shown?.step?.id;
    const previous = frame.previous && this.step(frame.previous);
    const wereNeighbours = !!origin?.previous && origin.previous === this.#origins.get(frame.previous!);
    const clashes = (id: string) =>
      (previous?.id === id && (this.#storesRepairs || !wereNeighbours)) ||
      ancestorsOf(frame).some((outer) => this.step(outer).id === id);

    let id = oldId ?? (isCell(frame.node) ? this.#columnId(frame) : undefined) ?? randomId();
    while (clashes(id)) id = randomId();
    const unchanged =
      origin !== undefined &&
      (oldId ?? id) === id &&
      this.areSame(frame.parent, origin.parent) &&
      frame.node.sameMarkup(origin.node);
    return { step: { type, id }, unchanged };
  }

  /** Returns the id that the cells above or below a new one have, unless its own row has that in another place. */
  #columnId(cell: Frame): string | undefined {
    const idOf = (frame?: Frame) => frame && (this.#identities.get(frame) ?? this.#origins.get(frame)?.shown)?.step?.id;
    const row = cell.parent;
    for (const other of row?.parent?.frames ?? []) {
      const id = other.frames.length === row!.frames.length ? idOf(other.frames[cell.index]) : undefined;
      if (id)
        return row!.frames.some((sibling, i) => idOf(sibling) === id && idOf(other.frames[i]) !== id) ? undefined : id;
    }
    return undefined;
  }
}
