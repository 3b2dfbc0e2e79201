// Moving a chapter, which is a heading and all up to the next one of its level or a higher one. A place is given by the
// index of the heading that the chapter will stand before, or by their number for the end of the book.

import type { Editor } from "@tiptap/core";
import { reveal } from "../reveal.js";
import type { Chapter } from "../words.js";

/** The first place, from some index on, at which a chapter of a level would not take over another's sections. */
function nextPlace(chapters: Chapter[], level: number, from: number): number {
  const found = chapters.findIndex((chapter, i) => i >= from && chapter.level <= level);
  return found < 0 ? chapters.length : found;
}

const endOf = (chapters: Chapter[], index: number) => nextPlace(chapters, chapters[index].level, index + 1);

/** Where a chapter goes if it is dropped before some heading. That is undefined if it would stay where it is. */
export function placeNear(chapters: Chapter[], index: number, wanted: number): number | undefined {
  const place = nextPlace(chapters, chapters[index].level, wanted);
  return place === index || place === endOf(chapters, index) ? undefined : place;
}

/** The next place up or down, if there is one. */
export function stepFrom(chapters: Chapter[], index: number, by: -1 | 1): number | undefined {
  if (by > 0) return placeNear(chapters, index, endOf(chapters, index) + 1);
  const place = chapters.findLastIndex(({ level }, i) => i < index && level <= chapters[index].level);
  return place < 0 ? undefined : place;
}

/** The very same nodes are put in again, which is what makes it a move, so that co-editors' edits follow it. */
export function moveChapter(editor: Editor, chapters: Chapter[], index: number, before: number) {
  const { doc, tr } = editor.state;
  const positionOf = (place: number) => chapters[place]?.start ?? doc.content.size;
  const [from, to] = [positionOf(index), positionOf(endOf(chapters, index))];
  const { content } = doc.slice(from, to);
  // The end that is further down goes first, so that the other's position holds.
  if (before > index) tr.insert(positionOf(before), content).delete(from, to);
  else tr.delete(from, to).insert(positionOf(before), content);
  const start = positionOf(before) - (before > index ? content.size : 0);
  editor.view.dispatch(tr);
  const { content: now } = editor.state.doc;
  // With Suggest on the original stays, struck out.
  reveal(editor, (now.size > doc.content.size ? positionOf(before) : start) + 1, undefined, 0.08);
}
