// From an edit in ProseMirror to a patch for the manuscript.
//
// The document before the edit is a reading, with repairs in it and some things not shown. So the patch says only what the
// edit has changed in that document, and leaves alone whatever else the manuscript has.

import type { Node } from "prosemirror-model";
import { StepMap } from "prosemirror-transform";
import { applyFormat, diffFormat, Reader, textOf, type Attributes, type Delta } from "../delta.js";
import type { Lines } from "../lines.js";
import type { Move } from "../moves.js";
import { formatPath, type Step } from "./blocks.js";
import type { Codec } from "./codec.js";
import { Containers } from "./containers.js";
import { ancestorsOf, lastWhere, leavesOf, type Frame, type Layout, type Leaf, type PlacedLeaf } from "./layout.js";
import { matchLeaves, survivors, untouched, type Intent, type KeptText, type Match, type Span } from "./match.js";
import { pastedLeaves, removedStretches } from "./moved.js";
import { PatchBuilder } from "./patch.js";
import type { TreeReader } from "./read.js";
import { isCell, isTablePart } from "./tables.js";

/** An edit, from a document that shows some lines to another. Without the steps' maps, the two are compared. */
export interface Edit {
  lines: Lines;
  before: Layout;
  after: Node;
  maps?: readonly StepMap[];
  intent?: Intent;
  /** For a paste, the leaves and the stretches of text that the last cut took out. */
  cut?: { leaves: readonly Leaf[]; removed: Map<string, Delta> };
}

export interface Written {
  patch: Delta;
  moves: Move[];
  /** Whether it keeps something that the edit deleted or changed but could not show. */
  refused: boolean;
  /** The leaves in the part of the old document that it changes. */
  touched: readonly Leaf[];
  /** Returns each stretch that it takes out of a block, as that is stored, by its text. */
  removed(): Map<string, Delta>;
}

/** Returns the patch for an edit. */
export function patchFor(codec: Codec, reader: TreeReader, edit: Edit): Written {
  const size = edit.before.doc.content.size;
  const surviving = survivors(edit.maps ?? [new StepMap([0, size, edit.after.content.size])], size);
  const region = changedTextblock(codec, edit, surviving) ?? changedRegion(codec, edit, surviving);
  const least = new Writer(codec, edit, region, false).write();
  const readsAsEdited = (patch: Delta) => {
    const { top } = reader.read(edit.lines.apply(patch).all);
    return (
      top.length === edit.after.childCount && top.every(({ node }, i) => sameBlocks(codec, node, edit.after.child(i)))
    );
  };
  if (!least.changesBlocks || least.refused || readsAsEdited(least.patch)) return least;

  // The edit leans on a repair that would now come out differently, as when it adds a row to a table whose last column
  // was only filled in. The writer has made that repair their own, so it is stored as they see it.
  const withRepairs = new Writer(codec, edit, changedRegion(codec, edit, surviving, true), true).write();
  return readsAsEdited(withRepairs.patch) ? withRepairs : least;
}

/** An end marker keeps what a co-editor types at the end of the block before out of a container that is added there. */
const hasEndMarker = (container: Node): boolean => isTablePart(container) || container.type.name === "footnote";

/** Reports whether two nodes have the same blocks with the same characters. */
function sameBlocks(codec: Codec, a: Node, b: Node): boolean {
  if (a === b) return true;
  if (!a.sameMarkup(b)) return false;
  if (a.isTextblock) return a.eq(b) || textOf(codec.writeText(a)) === textOf(codec.writeText(b));
  return a.childCount === b.childCount && a.children.every((child, i) => sameBlocks(codec, child, b.child(i)));
}

/** The leaves that an edit may have changed: those of one text block, or else of whole top-level nodes. */
interface Region {
  before: PlacedLeaf[];
  matches: Match[];
  surviving: Span[];
  /** Its offsets in the manuscript. */
  start: number;
  end: number;
}

/** Most edits change only the text of one block. Then its containers need no looking at, however large they are. */
function changedTextblock(
  codec: Codec,
  { before: layout, after, intent }: Edit,
  surviving: Span[],
): Region | undefined {
  let [was, now, pos] = [layout.doc, after, -1];
  while (!was.isTextblock) {
    const differs = (child: Node, i: number) => child !== now.child(i);
    const index = was.childCount === now.childCount ? was.children.findIndex(differs) : -1;
    if (index < 0 || index !== was.children.findLastIndex(differs)) return undefined;
    pos += 1;
    for (let i = 0; i < index; i++) pos += was.child(i).nodeSize;
    [was, now] = [was.child(index), now.child(index)];
    if (!was.sameMarkup(now)) return undefined;
  }
  const old = { ...layout.leafAt(pos + 1)!, parent: undefined };
  if (!old.shown.hasMarker || old.shown.borrowsMarker) return undefined;
  const matches = matchLeaves(codec, [old], [{ node: now, pos, top: old.top }], surviving, intent);
  return matches[0].old ? { before: [old], matches, surviving, start: old.start, end: old.end } : undefined;
}

/**
 * With `wholeContainers`, the region takes in all of each stored container that it touches. A container that does not fit
 * the schema is shown as several top-level nodes, and an edit to one of them can make the others fit again.
 */
function changedRegion(codec: Codec, edit: Edit, surviving: Span[], wholeContainers = false): Region {
  const { lines, before: layout, after } = edit;
  const [was, now] = [layout.doc, after].map((doc) => {
    const children: { node: Node; pos: number }[] = [];
    doc.forEach((node, pos) => children.push({ node, pos }));
    return children;
  });
  // One more on each side is included, since neighbouring containers must have different ids.
  let [head, tail] = untouched(was, now, surviving).map((n) => Math.max(0, n - 1));
  if (wholeContainers) {
    const inside = boundariesInsideContainers(layout);
    while (inside.has(head)) head--;
    while (inside.has(was.length - tail)) tail--;
  }
  const from = lastWhere(layout.leaves, (leaf) => leaf.top < head) + 1;
  const firstAfter = () => lastWhere(layout.leaves, (leaf) => leaf.top < was.length - tail) + 1;
  // A leaf that has no marker of its own depends on the one before it.
  while (tail > 0 && !layout.leaves[firstAfter()].shown.hasMarker) tail--;
  const to = firstAfter();
  const before = layout.leaves.slice(from, to);
  const changed = leavesOf(after.children.slice(head, now.length - tail), now[head]?.pos ?? 0);
  return {
    before,
    matches: matchLeaves(codec, before, changed, surviving, edit.intent),
    surviving,
    start: layout.leaves[from - 1]?.end ?? 0,
    end: layout.leaves[to]?.start ?? layout.reading.hidden.toShown(lines.length),
  };
}

/** The indexes of the top-level nodes that are stored in the same outermost container as the node before. */
function boundariesInsideContainers({ leaves }: Layout): Set<number> {
  const stored = leaves.filter((leaf) => leaf.shown.block);
  const containerOf = (leaf: PlacedLeaf) => formatPath(leaf.shown.block!.path.slice(0, 1));
  const continues = (leaf: PlacedLeaf, previous?: PlacedLeaf) =>
    previous && previous.top < leaf.top && containerOf(leaf) !== "" && containerOf(leaf) === containerOf(previous);
  return new Set(stored.filter((leaf, i) => continues(leaf, stored[i - 1])).map((leaf) => leaf.top));
}

/** Writes one patch, leaf by leaf. */
class Writer {
  readonly #codec: Codec;
  readonly #layout: Layout;
  readonly #region: Region;
  /** Whether what the reading repaired, such as a missing cell, is written into the manuscript too. */
  readonly #storesRepairs: boolean;
  readonly #containers: Containers;
  readonly #out: PatchBuilder;
  /** For each match, the first offset that it or a later one keeps. Nothing may be passed over beyond that. */
  readonly #nextKept: number[];
  /** The containers in which a marker has been added or moved, and their paths. They need end markers. */
  readonly #rewritten = new Map<Frame, readonly Step[]>();
  readonly #cut?: Map<string, Delta>;
  #removed?: Map<string, Delta>;

  constructor(codec: Codec, { before: layout, cut }: Edit, region: Region, storesRepairs: boolean) {
    this.#codec = codec;
    this.#layout = layout;
    this.#region = region;
    this.#cut = cut?.removed;
    this.#storesRepairs = storesRepairs;
    this.#containers = new Containers(
      codec,
      region.matches,
      storesRepairs,
      pastedLeaves(cut?.leaves ?? [], region.matches),
    );
    this.#out = new PatchBuilder(codec, layout, region.start);

    const { matches, end } = region;
    this.#nextKept = new Array(matches.length + 1).fill(end);
    for (let i = matches.length - 1; i >= 0; i--) {
      const { old, text } = matches[i];
      const first = text === "all" ? undefined : text[0];
      const ofText = first ? first.from.textStart + first.was : this.#nextKept[i + 1];
      this.#nextKept[i] = old?.shown.block ? old.start : ofText;
    }
  }

  write() {
    const { matches, before, end } = this.#region;
    const previousOf = new Map(before.map((leaf, i) => [leaf, before[i - 1]]));
    matches.forEach((match, i) => {
      const { leaf, old } = match;
      const followsTheSame = !!old && previousOf.get(old) === matches[i - 1]?.old && (i === 0) === (old === before[0]);
      if (old?.shown.hasMarker) this.#keepMarker(leaf, old);
      else if (!this.#needsNoMarker(match, followsTheSame)) this.#addMarker(match, this.#nextKept[i]);
      else if (old?.shown.block) this.#out.passToLeaf(old);
      if (!match.moved) this.#writeText(match);

      const stillOpen = matches[i + 1] ? ancestorsOf(matches[i + 1].leaf) : [];
      for (let frame = leaf.parent; frame && !stillOpen.includes(frame); frame = frame.parent) {
        if (hasEndMarker(frame.node)) this.#writeEndMarker(frame, this.#nextKept[i + 1]);
      }
    });
    const out = this.#out;
    out.passTo(end);
    const { hidden } = this.#layout.reading;
    return {
      patch: hidden.widen(out.done()),
      moves: hidden.gaps.length > 0 ? [] : out.moves,
      touched: before,
      removed: () => removedStretches(before, matches),
      changesBlocks: out.changesBlocks,
      refused: out.refused,
    };
  }

  // Markers.

  /** Reports whether a leaf that had no marker can do without: a filler still empty, or a first paragraph still plain. */
  #needsNoMarker({ leaf, old }: Match, followsTheSame: boolean): boolean {
    if (!old || this.#storesRepairs) return false;
    if (!leaf.node.sameMarkup(old.node) || !this.#containers.areSame(leaf.parent, old.parent)) return false;
    const isEmpty = leaf.node.childCount === 0;
    return old.shown.block ? !isEmpty && followsTheSame : isEmpty;
  }

  #addMarker({ leaf, old, moved }: Match, nextKept: number) {
    // A block that is split off another stays in those of its containers that the editor does not show.
    const origin = old ?? this.#leafThatHeld(leaf.pos);
    if (old?.shown.block) this.#out.passToLeaf(old);
    else if (origin) this.#out.passTo(Math.min(origin.start, nextKept));
    const around = origin?.shown.block?.marker?.end ? undefined : origin?.shown.block;
    const containers = this.#containerMarks(leaf, around?.path ?? [], around?.marker ?? {});
    if (moved) this.#out.insertMoved(moved, containers);
    else this.#out.insertMarker({ ...this.#codec.writeBlock(leaf.node), ...containers });
  }

  /** The old leaf in which, or after which, what is now at a position was inserted. */
  #leafThatHeld(pos: number): PlacedLeaf | undefined {
    const { surviving } = this.#region;
    const span = surviving[lastWhere(surviving, (span) => span.now <= pos)];
    if (!span) return undefined;
    const was = span.was + Math.min(pos - span.now, span.length);
    const leaf = this.#layout.leafAt(was);
    const next = this.#layout.leafAt(was + 1);
    const isOwnStart = pos - span.now < span.length;
    return isOwnStart ? next : leaf;
  }

  #keepMarker(leaf: Leaf, old: PlacedLeaf) {
    const { marker, path } = old.shown.block!;
    const isMoved = !this.#containers.areSame(leaf.parent, old.parent);
    const isRestyled = !leaf.node.sameMarkup(old.node);
    const isFilled = old.shown.borrowsMarker && (isMoved || isRestyled || leaf.node.childCount > 0);
    const rewritesAll = this.#storesRepairs || !!isFilled;

    const wanted: Attributes = {};
    if (isRestyled || rewritesAll) Object.assign(wanted, this.#typeChange(leaf.node, old, rewritesAll));
    if (isMoved || rewritesAll) {
      for (const type in marker) if (type === "in" || type.startsWith("in.")) wanted[type] = null;
      Object.assign(wanted, this.#containerMarks(leaf, path, marker!));
    }
    const change = Object.entries(wanted).filter(([type, value]) => value !== (marker![type] ?? null));
    this.#out.keepMarker(old.start, change.length > 0 ? Object.fromEntries(change) : undefined);
  }

  #typeChange(node: Node, old: PlacedLeaf, rewritesAll: boolean): Attributes {
    const codec = this.#codec;
    const isNewType = node.type !== old.node.type;
    if (old.shown.standsIn && isNewType) {
      this.#out.refused = true;
      return {};
    }
    if (old.shown.standsIn || !(isNewType || rewritesAll)) {
      return diffFormat(codec.writeBlock(old.node), codec.writeBlock(node)) ?? {};
    }
    const keys = ["block", ...[old.node, node].flatMap(({ type }) => codec.attributeKeys(type, "block."))];
    return { ...Object.fromEntries(keys.map((key) => [key, null])), ...codec.writeBlock(node) };
  }

  /** The marks that put a marker in a leaf's containers, inside any that the stored path has and the schema lacks. */
  #containerMarks(leaf: Leaf, stored: readonly Step[], marker: Attributes): Attributes {
    const path = stored.slice(0, stored.findLastIndex((step) => !this.#codec.containerType(step.type)) + 1);
    const marks: Attributes = {};
    const frames = ancestorsOf(leaf);
    for (const { id } of path) {
      if (frames.some((frame) => this.#containers.step(frame).id === id)) continue;
      for (const type in marker) if (type.startsWith(`in.${id}.`)) marks[type] = marker[type];
    }
    for (const frame of frames) {
      const step = this.#containers.step(frame);
      let depth = path.findIndex(({ id }) => id === step.id);
      if (depth < 0) depth = path.length;
      path[depth] = step;
      Object.assign(marks, this.#containers.attributes(frame));
      this.#rewritten.set(frame, path.slice(0, depth + 1));
    }
    return path.length > 0 ? { in: formatPath(path), ...marks } : marks;
  }

  /** Keeps the end marker that a container has, or adds one if the container is new. */
  #writeEndMarker(frame: Frame, nextKept: number) {
    // All the cells of a column have one id, so a cell is known by its row's too.
    const ids = [frame, ...(isCell(frame.node) && frame.parent ? [frame.parent] : [])].map(
      (each) => this.#containers.step(each).id,
    );
    const rewritten = this.#rewritten.get(frame);
    const path = rewritten && formatPath(rewritten);
    for (const { block, start } of this.#out.endMarkersBefore(nextKept)) {
      if (!ids.every((id, i) => block.path.at(-1 - i)?.id === id)) continue;
      return this.#out.keepMarker(start, path && path !== block.marker!.in ? { in: path } : undefined);
    }
    if (path) this.#out.insertMarker({ end: true, in: path });
  }

  // Text.

  #writeText({ leaf, old, text: kept }: Match) {
    if (kept === "all") {
      if (old!.end > old!.textStart) this.#out.keepText(old!.textStart, old!.end - old!.textStart);
      return;
    }
    const now = new Reader(this.#codec.writeText(leaf.node));
    let done = 0;
    for (const span of kept) {
      this.#insertText(now.read(span.now - done));
      this.#keepText(span, now);
      done = span.now + span.length;
    }
    this.#insertText(now.read(Infinity));
  }

  #insertText(text: Delta) {
    if (text.length === 0) return;
    this.#removed ??= removedStretches(this.#region.before, this.#region.matches);
    this.#out.insertText(text, this.#cut?.get(textOf(text)) ?? this.#removed.get(textOf(text)));
  }

  /** Keeps some characters, with the changes that the edit has made to their marks. */
  #keepText({ from, was, length }: KeptText, now: Reader) {
    const shown = new Reader(this.#codec.writeText(from.node));
    const stored = new Reader(from.shown.block!.text);
    shown.read(was);
    stored.read(was);
    for (let done = 0; done < length;) {
      const n = Math.min(length - done, shown.left, stored.left, now.left);
      const [before, after, real] = [shown.take(n), now.take(n), stored.take(n)];
      const change = markChange(before.attributes, after.attributes, real.attributes);
      this.#codec.addInlineIds(change, real.attributes);
      this.#out.keepText(from.textStart + was + done, n, change);
      done += n;
    }
  }
}

/** The change from one format to another. A mark that comes or goes also clears the attributes stored for an earlier one. */
function markChange(before: Attributes = {}, after: Attributes = {}, stored: Attributes = {}): Attributes | undefined {
  const change = diffFormat(before, after);
  if (!change) return undefined;
  let stale: Attributes | undefined;
  for (const key in stored) {
    // Release 1.0 stored some marks without this prefix.
    if (`mark:${key}` in change && !Array.isArray(stored[key])) (stale ??= {})[key] = null;
    const dot = key.indexOf(".");
    if (dot < 0 || key in after) continue;
    const type = key.slice(0, dot);
    if (type in before !== type in after) (stale ??= {})[key] = null;
  }
  return applyFormat(change, stale, "retain");
}
