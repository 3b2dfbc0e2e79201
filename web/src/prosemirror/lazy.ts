// A block's content that knows its size and its letters, and makes its nodes when they are first asked for. So the document
// is whole for every command and plugin, and one that walks all of it only pays what opening has saved.

import { Fragment, type Node, type NodeType } from "prosemirror-model";

interface Lazy extends Fragment {
  letters: string;
  make(): Fragment;
}

const prototype = Object.create(Fragment.prototype, {
  content: {
    get(this: Lazy) {
      const value = this.make().content;
      return Object.defineProperty(this, "content", { value, enumerable: true, writable: true }).content;
    },
  },
  eq: {
    value(this: Lazy, other: Fragment) {
      return this === other || (this.size === other.size && Fragment.prototype.eq.call(this, other));
    },
  },
  textBetween: {
    value(this: Lazy, from: number, to: number) {
      return this.letters.slice(Math.max(from, 0), Math.max(to, 0));
    },
  },
});

/** `make` must return text nodes with just those letters. */
export const lazyContent = (letters: string, make: () => Fragment): Fragment =>
  Object.assign(Object.create(prototype), { size: letters.length, letters, make });

/** Whether a type of block holds text however many runs that has. */
export function takesAnyText({ contentMatch, schema }: NodeType): boolean {
  const afterText = contentMatch.matchType(schema.nodes.text);
  return !!afterText?.validEnd && afterText.matchType(schema.nodes.text) === afterText;
}

/** A block's text, if that is known to have no inline node and no suggestion. Asking for this makes no nodes. */
export const lettersOf = (block: Node): string | undefined => (block.content as Partial<Lazy>).letters;
