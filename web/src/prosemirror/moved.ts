// To the manuscript, a move is a deletion and an insertion. The inserted copy comes from the editor, so it would lack the
// marks that the editor does not show. This finds the original, so that they can go with it.

import { Reader, textOf, type Delta } from "../delta.js";
import type { PlacedLeaf } from "./layout.js";
import type { Match, Span } from "./match.js";

/** Returns each stretch that an edit takes out of a block, as it is stored, by its text. */
export function removedStretches(before: readonly PlacedLeaf[], matches: readonly Match[]): Map<string, Delta> {
  const kept = new Map<PlacedLeaf, Span[]>(before.map((leaf) => [leaf, []]));
  for (const { old, text } of matches) {
    if (text === "all") kept.delete(old!);
    else for (const span of text) kept.get(span.from)!.push(span);
  }
  const stretches = new Map<string, Delta>();
  const add = (stretch: Delta) => stretches.set(textOf(stretch), stretch);
  for (const [leaf, spans] of kept) {
    const stored = new Reader(leaf.end > leaf.textStart ? leaf.shown.block!.text : []);
    let done = 0;
    for (const { was, length } of spans) {
      add(stored.read(was - done));
      stored.read(length);
      done = was + length;
    }
    add(stored.read(Infinity));
  }
  return stretches;
}
