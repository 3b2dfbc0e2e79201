// What the cards of suggestions are about. A column's cells share one, and so do a reference and its note.

import type { Manuscript } from "../../src/browser.js";
import { findSuggestions } from "../../src/suggestions/find.js";
import { suggestionsIn, type Suggestion } from "../../src/suggestions/index.js";
import { columnOf, tiedGroups } from "../../src/suggestions/ties.js";

/** Its place is that of its first part, and its words are those of all. */
export interface Proposal extends Suggestion {
  parts: Suggestion[];
}

export function proposalsIn(doc: Manuscript): Proposal[] {
  if (suggestionsIn(doc).length === 0) return []; // listing them also has them followed through later changes
  return tiedGroups(doc.lines, /^(column|note)/).map((parts) => {
    if (parts.length === 1) return { ...parts[0], parts };
    const isColumn = findSuggestions(doc.lines).get(parts[0])!.some(columnOf);
    const [inserted, deleted] = (["inserted", "deleted"] as const).map((kind) => {
      const texts = parts.map((part) => part[kind]).filter(Boolean);
      if (!isColumn || texts.length === 0) return texts.join("");
      const cells = texts.map((text) => text.trim()).filter(Boolean);
      return cells.length > 0 ? `A column: ${cells.join(" | ")}` : "A column";
    });
    return { ...parts[0], inserted, deleted, parts };
  });
}
