// A comment is about certain words, and is no format of theirs. So it goes with them when they are cut and pasted, even as
// plain text, and stays behind when they are copied.

import { applyFormat, Builder, namesIn, textOf, type Delta, type Op } from "../delta.js";
import { hash } from "../hash.js";
import type { Lines } from "../lines.js";
import { BetweenTabs } from "./between-tabs.js";

const commentsOn = (op?: Op) => namesIn(op?.attributes?.comment).filter(Boolean);

/** An editor adds and drops markers and line breaks to make a paste fit. */
const breaks = /[\n\u2028]/g;
const lettersOf = (text: Delta) => textOf(text).replace(breaks, "");

/** How far the search for the end of an inline node's letters goes. Each step costs a hash. */
const longestLabel = 200;

/** The text that a patch deletes, all in a row. */
function deletedBy(lines: Lines, patch: Delta): Delta {
  let at = 0;
  return patch.flatMap((op) => {
    at += op.retain ?? op.delete ?? 0;
    return op.delete ? lines.slice(at - op.delete, at) : [];
  });
}

/** Counts the letters that each comment is on. */
function lengths(text: Delta): Map<string, number> {
  const found = new Map<string, number>();
  for (const op of text) for (const id of commentsOn(op)) found.set(id, (found.get(id) ?? 0) + lettersOf([op]).length);
  return found;
}

/** Some text with only its comments, and "x" for each UTF-16 unit of its letters; and a hash of each part between inline nodes. */
interface Cut {
  shape: Delta;
  hashes: string[];
}

export class PastedComments {
  /** What was last cut, if it had a comment and is out of the manuscript now. */
  readonly #away: BetweenTabs<Cut>;
  /** The same, once this page has brought it back. */
  #back?: Cut;

  constructor(manuscript: string) {
    this.#away = new BetweenTabs(manuscript, "comments");
  }

  noteCut(lines: Lines, patch: Delta) {
    const cut = deletedBy(lines, patch);
    this.#back = undefined;
    if (lengths(cut).size === 0) return this.#away.set(undefined);
    const shape = cut.map((op) =>
      withComments({ insert: lettersOf([op]).replace(/[^\ufffc]/g, "x") }, commentsOn(op), true),
    );
    this.#away.set({ shape: new Builder().concat(shape).done(), hashes: lettersOf(cut).split("\ufffc").map(hash) });
  }

  /** After a cut is undone a paste is a copy, and a paste that is undone can be made again. */
  noteUndo(lines: Lines, patch: Delta) {
    const away = this.#away.get();
    const last = away ?? this.#back;
    if (!last) return;
    const [cut, added, removed] = [last.shape, patch, deletedBy(lines, patch)].map(lengths);
    if ([...cut].some(([id, n]) => (added.get(id) ?? 0) - (removed.get(id) ?? 0) !== (away ? n : -n))) return;
    this.#away.set(away ? undefined : last);
    this.#back = away;
  }

  /** Returns the patch of a paste, with the comments that belong on what it inserts. */
  paste(lines: Lines, patch: Delta): Delta {
    const away = this.#away.get();
    const sources = away && this.#sourcesOf(patch, away);
    if (!sources) return asCopy(lines, patch, away?.shape ?? []);
    this.#away.set(undefined);
    this.#back = away;
    const out = new Builder();
    let at = 0;
    for (const op of patch) {
      if (!op.insert) out.push(op);
      for (const insert of op.insert ?? "") {
        const { length } = insert.replace(breaks, "");
        const ids = commentsOn(sources[at]).filter((id) => length > 0 || commentsOn(sources[at - 1]).includes(id));
        out.push(withComments({ ...op, insert }, insert === "\n" ? [] : ids, true));
        at += length;
      }
    }
    return out.done();
  }

  /**
   * If some text is the one that was cut, returns the op that each UTF-16 unit of its letters came from.
   * In plain text an inline node, such as a mention, becomes some letters or none.
   */
  #sourcesOf(text: Delta, { shape, hashes }: Cut): Op[] | undefined {
    const [letters, parts] = [lettersOf(text), lettersOf(shape).split("\ufffc")];
    const was = shape.flatMap((op) => Array<Op>(lettersOf([op]).length).fill(op));
    const sources: Op[] = [];
    let next = 0;
    for (const [i, part] of parts.entries()) {
      const isLast = i === parts.length - 1;
      const last = Math.min(letters.length - part.length, i === 0 ? 0 : sources.length + longestLabel);
      let at = isLast ? Math.max(sources.length, letters.length - part.length) : sources.length;
      while (at <= last && hash(letters.slice(at, at + part.length)) !== hashes[i]) at++;
      if (at > last) return undefined;
      while (sources.length < at) sources.push(was[next - 1]);
      while (sources.length < at + part.length) sources.push(was[next++]);
      next++;
    }
    return letters && sources.length === letters.length ? sources : undefined;
  }
}

/**
 * Takes off a paste each comment that the manuscript has elsewhere, unless it was cut or lands within that. Words that are struck
 * out are on their way to being deleted, so they do not count.
 */
function asCopy(lines: Lines, patch: Delta, away: Delta): Delta {
  if (lengths(patch).size === 0) return patch;
  const staying = (text: Delta) => text.filter(({ attributes }) => !attributes?.deletion);
  const [all, replaced, cut] = [staying(lines.slice()), staying(deletedBy(lines, patch)), away].map(lengths);
  const out = new Builder();
  let at = 0;
  for (const op of patch) {
    const isWithin = (id: string) => lengths(lines.slice(at, at + 1)).has(id);
    const staysBehind = (id: string) => (all.get(id) ?? 0) > (replaced.get(id) ?? 0) && !cut.has(id) && !isWithin(id);
    out.push(withComments(op, op.insert ? commentsOn(op).filter(staysBehind) : [], null));
    at += op.retain ?? op.delete ?? 0;
  }
  return out.done();
}

function withComments(op: Op, ids: string[], value: true | null): Op {
  const comment = Object.fromEntries(ids.map((id) => [id, value]));
  return ids.length > 0 ? { ...op, attributes: applyFormat(op.attributes, { comment }, "insert") } : op;
}
