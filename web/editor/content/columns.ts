// A suggested column is stored cell by cell. It is one thing to settle, or a table could be left with half of it.

import type { Manuscript } from "../../src/browser.js";
import { parsePath } from "../../src/prosemirror/blocks.js";
import { suggestionsIn, type Suggestion } from "../../src/suggestions/index.js";

/** What one card is about. Its own fields are those of its first part. */
export interface Proposal extends Suggestion {
  parts: Suggestion[];
}

export function proposalsIn(doc: Manuscript): Proposal[] {
  const byKey = new Map<unknown, Proposal>();
  for (const suggestion of suggestionsIn(doc)) {
    const key = columnOf(doc, suggestion) ?? suggestion;
    if (!byKey.has(key)) byKey.set(key, { ...suggestion, parts: [] });
    byKey.get(key)!.parts.push(suggestion);
  }
  return [...byKey.values()];
}

/** A key that the cells of one suggested column share. A whole cell is known by its end marker, and a column's cells have one id. */
function columnOf(doc: Manuscript, { author, time, from, to, inserted, deleted }: Suggestion): string | undefined {
  if (!(inserted + deleted).includes("\n")) return undefined;
  const ended = doc.delta(from, to).flatMap(({ attributes }) => (attributes?.end ? [parsePath(attributes.in)] : []));
  if (ended.length === 0 || !ended.every((path) => /^table(Cell|Header)$/.test(path.at(-1)?.type ?? "")))
    return undefined;
  return JSON.stringify([author, time, ended.map((path) => [path.at(-3)?.id, path.at(-1)!.id])]);
}
