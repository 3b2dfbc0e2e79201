// A suggested edit can change blocks that it neither inserts nor deletes. Pasting a heading at the start of a paragraph
// makes that a heading, and Enter in a list's item moves the rest of the item to a new one. The change is made at once, and
// the marker notes in `block.restyle` what it was, so that rejecting the suggestion can take the change back.

import { applyFormat, Builder, compose, diffFormat, type Attributes, type Delta } from "../delta.js";
import type { Lines } from "../lines.js";
import { blocksOf, isMarkerMark, parsePath, type Block } from "../prosemirror/blocks.js";
import { remember } from "../prosemirror/remember.js";
import { hideDropped, lengthOf } from "./dropped.js";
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
  /** For each kind of suggestion, the last marker that stays if that kind is dropped. */
  const staying: { [kind in Kind]?: Attributes } = {};
  after.forEach((block, index) => {
    const { marker } = block;
    const { suggested, hasWordsBesides } = describe(block);
    if (marker && !untouched.has(block)) {
      const old = restyleOn(marker);
      const [style, original] = [styleOf(marker), originalStyle((ancestors.get(index) ?? block).marker)];
      const joins = suggested.some((kind) => {
        if (!hasWordsBesides[kind]) return false;
        if (kind === "insertion") return cellOf(original) !== cellOf(originalStyle(staying.insertion));
        // What replaces a passage is put after it, and so under its last marker, though it belongs under the first.
        const isReplacement = block.text.every((op) => op.attributes?.insertion || op.attributes?.deletion);
        return isReplacement
          ? !!diffFormat(style, styleOf(staying.deletion))
          : cellOf(style) !== cellOf(staying.deletion);
      });
      const isNoted = !diffFormat(originalStyle(marker), original) && joins === !!old?.joins;
      const [was, now] = [diffFormat(style, original) ?? {}, diffFormat(original, style) ?? {}];
      const isNeeded = joins || Object.keys(was).length > 0;
      const note = isNeeded ? `json:${JSON.stringify({ ...origin, was, now, joins: joins || undefined })}` : null;
      notes
        .push({ retain: 1, attributes: isNoted ? undefined : { [restyleMark]: note } })
        .push({ retain: block.textLength });
    } else notes.push({ retain: lengthOf(block) });
    for (const kind of kinds) if (!suggested.includes(kind)) staying[kind] = marker;
  });
  return compose(patch, hidden.widen(notes.done()));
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
