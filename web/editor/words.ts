// Counting words. Each block is counted once, for as long as it stays the same, so a keystroke costs one paragraph.

import type { Node } from "prosemirror-model";
import { lettersOf } from "../src/prosemirror/lazy.js";

// Chinese and Japanese are counted by the character. Otherwise a word is a letter or digit and all up to a space or dash.
const unspaced = String.raw`\p{sc=Han}\p{sc=Hiragana}\p{sc=Katakana}`;
const word = new RegExp(String.raw`[${unspaced}]|[\p{L}\p{N}][^\s–—${unspaced}]*`, "gu");

/** The text between two positions in a node, without tracked deletions, and with a space for each break or image. */
function textOf(node: Node, from = 0, to = node.content.size): string {
  if (lettersOf(node)) return node.textBetween(from, to);
  let text = "";
  node.nodesBetween(from, to, (child, pos) => {
    if (!child.isText) text += " ";
    else if (!child.marks.some(({ type }) => type.name === "deletion"))
      text += child.text!.slice(Math.max(from - pos, 0), to - pos);
  });
  return text;
}

const count = (text: string) => text.match(word)?.length ?? 0;

const counts = new WeakMap<Node, number>();

function wordsIn(block: Node): number {
  if (!counts.has(block)) {
    const words = block.isTextblock ? count(textOf(block)) : block.children.reduce((n, child) => n + wordsIn(child), 0);
    counts.set(block, words);
  }
  return counts.get(block)!;
}

export function wordsBetween(doc: Node, from: number, to: number): number {
  let words = 0;
  doc.nodesBetween(from, to, (block, pos) => {
    if (from <= pos && pos + block.nodeSize <= to) words += wordsIn(block);
    else if (!block.isTextblock) return true;
    else words += count(textOf(block, Math.max(from - pos - 1, 0), Math.min(to - pos - 1, block.content.size)));
    return false;
  });
  return words;
}

export interface Chapter {
  title: string;
  level: number;
  start: number;
  /** Up to the next heading of its level or a higher one. */
  words: number;
}

/** Lists the headings that are not inside a table, list or quotation. */
export function outlineOf(doc: Node): { chapters: Chapter[]; words: number } {
  const chapters: Chapter[] = [];
  let open: Chapter[] = [];
  let words = 0;
  doc.forEach((block, start) => {
    if (block.type.name === "heading") {
      const chapter = { title: textOf(block).trim(), level: block.attrs.level, start, words: 0 };
      chapters.push(chapter);
      open = [...open.filter(({ level }) => level < chapter.level), chapter];
    }
    const n = wordsIn(block);
    words += n;
    for (const chapter of open) chapter.words += n;
  });
  return { chapters, words };
}
