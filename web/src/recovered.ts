// When a laptop's edits cannot be merged exactly, and somebody else has changed the same paragraph, both versions are
// kept. The laptop's has the mark `recovered` until a person keeps or drops it.

import { Builder, count, type Delta } from "./delta.js";

/** A paragraph that waits for a person to keep or drop it. Its positions hold until the manuscript next changes. */
export interface RecoveredParagraph {
  /** The position of the line break that opens it. */
  from: number;
  to: number;
  /** The part of its text that has the mark. */
  text: string;
  /** What dropping it deletes. Text that somebody has since added without the mark stays, with the line break. */
  ranges: [from: number, to: number][];
}

/**
 * Lists the recovered paragraphs of a manuscript, in order.
 *
 *     const [first, ...others] = findRecovered(doc.delta());
 *     await doc.edit(dropRecovered(others));
 *     await doc.edit(keepRecovered([first]));
 */
export function findRecovered(doc: Delta): RecoveredParagraph[] {
  const found: RecoveredParagraph[] = [];
  let at = 0;
  let paragraph: RecoveredParagraph = { from: 0, to: 0, text: "", ranges: [] };
  let [hasMark, hasOtherText, isEndMarker] = [false, false, false];
  const endParagraph = () => {
    paragraph.to = at;
    if (!hasOtherText) paragraph.ranges = [[paragraph.from, at]];
    const previous = found.at(-1);
    if (hasMark && isEndMarker && paragraph.text === "" && previous?.to === paragraph.from) {
      // The end of a table's cell or row shows nothing, so it shares the fate of the paragraph before it.
      previous.to = at;
      previous.ranges.push(...paragraph.ranges);
    } else if (hasMark) found.push(paragraph);
    paragraph = { from: at, to: at, text: "", ranges: [] };
    [hasMark, hasOtherText, isEndMarker] = [false, false, false];
  };
  for (const { insert = "", attributes } of doc) {
    for (const piece of insert.split(/(\n)/)) {
      const length = count(piece);
      if (piece === "\n") {
        endParagraph();
        hasMark = !!attributes?.recovered;
        isEndMarker = !!attributes?.end;
      } else if (length > 0 && attributes?.recovered) {
        hasMark = true;
        paragraph.text += piece;
        paragraph.ranges.push([at, at + length]);
      } else if (length > 0) hasOtherText = true;
      at += length;
    }
  }
  endParagraph();
  return found;
}

/** Returns the patch that makes these paragraphs ordinary text. They must be in order. */
export const keepRecovered = (paragraphs: RecoveredParagraph[]): Delta => settle(paragraphs, false);

/** Returns the patch that deletes these paragraphs. They must be in order. */
export const dropRecovered = (paragraphs: RecoveredParagraph[]): Delta => settle(paragraphs, true);

function settle(paragraphs: RecoveredParagraph[], drop: boolean): Delta {
  const patch = new Builder();
  const unmark = (length: number) => patch.push({ retain: length, attributes: { recovered: null } });
  let at = 0;
  for (const paragraph of paragraphs) {
    patch.push({ retain: paragraph.from - at });
    at = paragraph.from;
    for (const [from, to] of drop ? paragraph.ranges : []) {
      unmark(from - at);
      patch.push({ delete: to - from });
      at = to;
    }
    unmark(paragraph.to - at);
    at = paragraph.to;
  }
  return patch.done();
}
