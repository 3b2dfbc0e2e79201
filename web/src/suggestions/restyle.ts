// A suggested edit can change blocks that it neither inserts nor deletes. Pasting a heading at the start of a paragraph
// makes that a heading, and Enter in a list's item moves the rest of the item to a new one. The change is made at once, and
// the marker notes in `block.restyle` what it was, so that rejecting the suggestion can take the change back.

import { applyFormat, Builder, compose, diffFormat, type Attributes, type Delta } from "../delta.js";
import type { Lines } from "../lines.js";
import { blocksOf, isMarkerMark, parsePath, type Block } from "../prosemirror/blocks.js";
import { remember } from "../remember.js";
import { hideDropped } from "./dropped.js";
import {
  kinds,
  markerSuggestion,
  namesOf,
  parseOrigin,
  suggestionsOn,
  without,
  type Kind,
  type Origin,
} from "./marks.js";

export const restyleMark = "block.restyle";

const isStyle = (type: string) => isMarkerMark(type) && type !== restyleMark && !markerSuggestion.test(type);

export const styleOf = (marker?: Attributes) => without(marker, (type) => !isStyle(type));

/** The path to the table cell or footnote that a block is in. A verdict does not move text out of it. */
export function cellOf(style?: Attributes): string {
  const path = parsePath(style?.in);
  const depth = path.findLastIndex(({ type }) => /^(tableCell|tableHeader|footnote)$/.test(type)) + 1;
  return JSON.stringify(path.slice(0, depth));
}

/** `was` and `now` have the marks that were changed, with null for none. */
interface Restyle extends Origin {
  was: Attributes;
  now: Attributes;
  /** Set on a suggested break if, without it, its words belong in the block before, whatever and wherever that is. */
  joins?: boolean;
}

export function restyleOn(marker?: Attributes): Restyle | undefined {
  if (!marker?.[restyleMark]) return undefined;
  const json = String(marker[restyleMark]).replace(/^json:/, "");
  const isChange = (marks: Attributes) =>
    Object.entries(marks).every(([type, value]) => isStyle(type) && (value === null || typeof value !== "object"));
  try {
    const { was, now, joins } = JSON.parse(json);
    if (isChange(was) && isChange(now)) return { ...parseOrigin(json), was, now, joins: joins === true || undefined };
  } catch {
    // Any writer can put anything in a mark, and it must still be possible to settle it.
  }
  return { ...parseOrigin(json), was: {}, now: {} };
}

/** A marker's style once its restyling is rejected. If somebody has changed the same marks since, theirs stay. */
export function originalStyle(marker?: Attributes): Attributes | undefined {
  const { was, now = {} } = restyleOn(marker) ?? {};
  const stands = Object.entries(now).every(([type, value]) => (marker![type] ?? null) === value);
  return applyFormat(styleOf(marker), stands ? was : undefined, "insert");
}

/** Adds to a suggested edit's patch the notes of the styles that it changes. */
export function withRestyles(lines: Lines, patch: Delta, origin: Origin): Delta {
  const before = hideDropped(blocksOf(lines.all)).blocks;
  const { blocks: after, hidden } = hideDropped(blocksOf(lines.apply(patch).all));
  const [oldAnchors, anchors] = [anchorsIn(before), anchorsIn(after)];
  if (oldAnchors.length !== anchors.length) return patch; // the edit has brought dropped text back
  const ancestors = new Map<number, Block>();
  anchors.forEach((index, i) => ancestors.has(index) || ancestors.set(index, before[oldAnchors[i]]));
  const untouched = new Set(before);

  const notes = new Builder();
  // The last block that stays if all is rejected, as it was before the edit, and the last that stays if all is accepted.
  let lastOriginal: Block | undefined, lastUnstruck: Block | undefined;
  after.forEach((block, index) => {
    const ancestor = ancestors.get(index) ?? block;
    const { suggested, hasWordsBesides } = describe(block);
    let change: Attributes | undefined;
    if (block.marker && !untouched.has(block)) {
      const original = originalStyle(ancestor.marker);
      const [splits, merges] = kinds.map((kind) => suggested.includes(kind) && hasWordsBesides[kind]);
      const joins =
        (splits && cellOf(original) !== cellOf(originalStyle(lastOriginal?.marker))) ||
        (merges && mustJoin(block, styleOf(lastUnstruck?.marker)));
      change = noting(block.marker, original, joins, origin);
    }
    notes.push({ retain: block.marker ? 1 : 0, attributes: change }).push({ retain: block.textLength });
    if (!suggested.includes("insertion")) lastOriginal = ancestor;
    if (!suggested.includes("deletion")) lastUnstruck = block;
  });
  return compose(patch, hidden.widen(notes.done()));
}

/** Reports whether a verdict would not by itself join the words after a struck marker to a block of some style. */
function mustJoin({ marker, text }: Block, style?: Attributes): boolean {
  // What replaces a passage is put after it, and so under its last marker, though it belongs under the first.
  const isReplacement = text.every((op) => op.attributes?.insertion || op.attributes?.deletion);
  return isReplacement ? !!diffFormat(styleOf(marker), style) : cellOf(marker) !== cellOf(style);
}

/** The change that gives a marker the note that it needs, if it does not have that. */
function noting(marker: Attributes, original: Attributes | undefined, joins: boolean, origin: Origin) {
  if (!diffFormat(originalStyle(marker), original) && joins === !!restyleOn(marker)?.joins) return undefined;
  const [was, now] = [diffFormat(styleOf(marker), original), diffFormat(original, styleOf(marker))];
  const note = { ...origin, was: was ?? {}, now: now ?? {}, joins: joins || undefined };
  return { [restyleMark]: was || joins ? `json:${JSON.stringify(note)}` : null };
}

/**
 * The indexes of the blocks whose markers decide how a text reads once all is rejected: each that is not an insertion, and
 * for each of those the one that has its first words that are not an insertion. A suggested edit keeps their number.
 */
function anchorsIn(blocks: readonly Block[]): number[] {
  const anchors: number[] = [];
  let awaitsWords = true;
  blocks.forEach((block, index) => {
    const { suggested, hasWordsBesides } = describe(block);
    if (block.marker && !suggested.includes("insertion")) {
      anchors.push(index);
      awaitsWords = true;
    }
    if (awaitsWords && hasWordsBesides.insertion) {
      anchors.push(index);
      awaitsWords = false;
    }
  });
  return anchors;
}

const descriptions = new WeakMap<Block, { suggested: Kind[]; hasWordsBesides: Record<Kind, boolean> }>();

/** The kinds of suggestion on a block's marker, and whether it has text that would stay if a kind were dropped. */
function describe(block: Block) {
  return remember(descriptions, block, () => {
    const onMarker = suggestionsOn({ insert: "\n", attributes: block.marker });
    const lacks = (kind: Kind) => block.text.some((op) => namesOf(op.attributes, kind).length === 0);
    return {
      suggested: kinds.filter((kind) => onMarker.some((mark) => mark.kind === kind)),
      hasWordsBesides: { insertion: lacks("insertion"), deletion: lacks("deletion") },
    };
  });
}
