// How suggestions are spelled as marks. See docs/blocks.md.

import { namesIn, type Attributes, type Op } from "../delta.js";

export type Kind = "insertion" | "deletion";

/** Who made a suggestion and when, by their own account. */
export interface Origin {
  author: string;
  /** RFC 3339. */
  time?: string;
  /** On the two halves of a suggested move, an id that only they have. See moves.ts. */
  move?: string;
}

/** One suggestion on one stretch of text, or on one marker. */
export interface SuggestionMark extends Origin {
  /** For a `restyle`, see restyle.ts. */
  kind: Kind | "restyle";
  /** The change of format that takes it off. */
  removal: Attributes;
  /** The id of the table row that it is about, if any. */
  row?: string;
}

export const kinds: readonly Kind[] = ["insertion", "deletion"];

/** Matches `block.insertion`, `in.ROW.deletion` and the like. */
export const markerSuggestion = /^(?:block|in\.(\w+))\.(insertion|deletion)$/;

/** Matches `insertion`, and `insertion.#HASH`, which holds a name that is too long. */
export const textSuggestion = /^(insertion|deletion)(\.|$)/;

export const namesOf = (attributes: Attributes | undefined, type: string): string[] =>
  namesIn(attributes?.[type]).filter((name) => name !== "");

/** The suggestions on an op that inserts either text or one marker. */
export function suggestionsOn({ insert, attributes }: Op): SuggestionMark[] {
  if (!attributes) return [];
  const found: SuggestionMark[] = [];
  if (insert === "\n") {
    for (const type in attributes) {
      const [, row, kind] = markerSuggestion.exec(type) ?? [];
      const json = String(attributes[type]).replace(/^json:/, "");
      if (kind) found.push({ kind: kind as Kind, row, ...parseOrigin(json), removal: { [type]: null } });
    }
    return found;
  }
  for (const kind of kinds) {
    const names: string[] = namesOf(attributes, kind);
    for (const name of names) {
      const removal: Attributes = { [kind]: { [name]: null } };
      const holder: string = `${kind}.${name}`;
      if (holder in attributes) removal[holder] = null;
      found.push({ kind, ...parseOrigin(String(attributes[holder] ?? name)), removal });
    }
  }
  return found;
}

export function parseOrigin(json: string): Origin {
  try {
    const { author, time, move } = JSON.parse(json);
    if (typeof author === "string")
      return { author, time: typeof time === "string" ? time : undefined, ...(typeof move === "string" && { move }) };
  } catch {
    // Any writer can put anything in a mark, and it must still be possible to settle it.
  }
  return { author: "Unknown" };
}

const maxAuthorBytes = 150;

/** An author's name, cut to what fits in the name of a mark. */
export function fitAuthor(author: string): string {
  const letters = [...author.toWellFormed()];
  while (new TextEncoder().encode(JSON.stringify(letters.join(""))).length > maxAuthorBytes) letters.pop();
  return letters.join("");
}

/** The origin of a suggestion that is made now. As in Word, it is exact to the minute, so most neighbours share one. */
export const originNow = (author: string): Origin => ({
  author: fitAuthor(author),
  time: `${new Date().toISOString().slice(0, 16)}:00Z`,
});

export const spell = ({ author, time, move }: Origin): string => JSON.stringify({ author, time, move });

/** Attributes less those whose types pass a test. */
export function without(attributes: Attributes | undefined, test: (type: string) => boolean): Attributes | undefined {
  const kept = Object.entries(attributes ?? {}).filter(([type]) => !test(type));
  return kept.length > 0 ? Object.fromEntries(kept) : undefined;
}

/** Splits text so that each marker is an op of its own. */
export const splitAtMarkers = (ops: Op[]): Op[] =>
  ops.flatMap(({ insert, attributes }) =>
    insert!
      .split(/(\n)/)
      .filter((part) => part !== "")
      .map((part) => ({ insert: part, attributes })),
  );
