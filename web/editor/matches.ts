// Searching a whole book. prosemirror-search does the matching, but its plugin would search and decorate all of the text
// after every keystroke. Here each block is searched once, for as long as it stays the same.

import { Fragment, type Node } from "prosemirror-model";
import { SearchQuery, type SearchResult } from "prosemirror-search";
import { EditorState, type Transaction } from "prosemirror-state";

export interface Options {
  caseSensitive: boolean;
  wholeWord: boolean;
  regexp: boolean;
}

export interface Match {
  from: number;
  to: number;
  /** The top-level block that it is in, and where it is in that. */
  block: Node;
  result: SearchResult;
}

export class Search {
  readonly #options: Options;
  readonly #query: SearchQuery;
  readonly #results = new WeakMap<Node, SearchResult[]>();

  constructor(text: string, options: Options) {
    // Plain text is searched as a pattern too. The library's own way lowers the text's case, and as that lengthens some
    // letters, such as İ, its matches can be off by one.
    const search = options.regexp ? text : text.replace(/[\\^$.*+?()[\]{}|]/g, "\\$&");
    this.#options = options;
    this.#query = new SearchQuery({ ...options, search, regexp: true });
  }

  get isValid(): boolean {
    return this.#query.valid;
  }

  /** Every match in a document, in order. */
  matchesIn(doc: Node): Match[] {
    const matches: Match[] = [];
    if (!this.isValid) return matches;
    doc.forEach((block, pos) => {
      for (const result of this.#resultsIn(block))
        matches.push({ from: pos + 1 + result.from, to: pos + 1 + result.to, block, result });
    });
    return matches;
  }

  #resultsIn(block: Node): SearchResult[] {
    let results = this.#results.get(block);
    if (results) return results;
    this.#results.set(block, (results = []));
    const state = EditorState.create({ doc: block });
    const { deletion } = block.type.schema.marks; // a tracked deletion is not part of the text
    for (let from = 0, result; (result = this.#query.findNext(state, from));) {
      const isDeleted = deletion && block.rangeHasMark(result.from, result.to, deletion);
      if (result.to > result.from && !isDeleted) results.push(result);
      from = result.to > result.from ? result.to : result.to + 2; // one character may be two code units
    }
    return results;
  }

  /**
   * Replaces some matches in the transaction's document. Plain text takes the format of the match's first character.
   * After a pattern, `$1` stands for its first group.
   */
  replace(tr: Transaction, matches: Match[], text: string): Transaction {
    for (const { from, to, block, result } of matches.toReversed()) {
      if (this.#options.regexp) {
        const start = from - result.from;
        for (const part of replacementsOf(block, result, text).toReversed())
          tr.replaceWith(start + part.from, start + part.to, part.content);
      } else {
        tr.replaceWith(from, to, text ? block.type.schema.text(text, block.nodeAt(result.from)!.marks) : []);
      }
    }
    return tr.setMeta("preventAutolink", true);
  }
}

/**
 * The changes that turn a match into what a template says, in order. A group stays in its place if it can, and so keeps
 * its comments. One that is used again or out of order, is inside another, or lies beyond the match is copied.
 */
function replacementsOf(block: Node, { from, to, match, matchStart }: SearchResult, template: string) {
  const marks = block.resolve(from).marksAcross(block.resolve(to));
  const changes: { from: number; to: number; content: Fragment }[] = [];
  let [at, content] = [from, Fragment.empty];
  const replaceUpTo = (end: number) => {
    if (end > at || content.size > 0) changes.push({ from: at, to: end, content });
    content = Fragment.empty;
  };
  for (const part of template.split(/(\$[$&\d])/).filter(Boolean)) {
    if (!/^\$[&\d]$/.test(part)) {
      content = content.addToEnd(block.type.schema.text(part === "$$" ? "$" : part, marks));
      continue;
    }
    const group = match!.indices![part === "$&" ? 0 : Number(part[1])];
    if (!group) continue;
    const [start, end] = group.map((index) => matchStart + index);
    if (start >= at && end <= to) {
      replaceUpTo(start);
      at = end;
    } else {
      content = content.append(block.slice(start, end).content);
    }
  }
  replaceUpTo(to);
  return changes;
}
