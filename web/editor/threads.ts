// Comment threads. A thread's anchor is a comment mark in the manuscript. What people said is in a second manuscript,
// NAME/comments, one line of JSON for each note, so it is stored, synced and merged like any other text.

import type { Manuscript } from "../src/browser.js";
import { count, textOf } from "../src/delta.js";

export const commentsOf = (doc: string) => `${doc}/comments`;
export const isComments = (doc: string) => doc.endsWith("/comments");

/** A remark, or the resolving or reopening of its thread. */
export interface Note {
  id: string;
  thread: string;
  by: string;
  /** Unix milliseconds. */
  at: number;
  text?: string;
  resolved?: boolean;
  /** The text that was commented on, kept in case it is deleted. */
  quote?: string;
}

export interface Thread {
  id: string;
  quote: string;
  remarks: Note[];
  resolved: boolean;
}

export const newId = () => crypto.randomUUID().slice(-12);

function parse(line: string): Note | undefined {
  try {
    const note = JSON.parse(line);
    const texts = [note.thread, note.by, note.text ?? "", note.quote ?? ""];
    return texts.every((field) => typeof field === "string") && typeof note.at === "number" ? note : undefined;
  } catch {
    return undefined;
  }
}

/** Notes count in the order of their lines, which is the same for everybody. A reply reopens its thread. */
export function readThreads(comments: Manuscript): Map<string, Thread> {
  const threads = new Map<string, Thread>();
  for (const line of comments.lines.all) {
    const note = parse(textOf(line.ops));
    if (!note) continue;
    const thread = threads.get(note.thread) ?? { id: note.thread, quote: "", remarks: [], resolved: false };
    threads.set(thread.id, thread);
    thread.quote ||= note.quote ?? "";
    thread.resolved = note.resolved === true;
    if (note.text) thread.remarks.push(note);
  }
  return new Map([...threads].filter(([, thread]) => thread.remarks.length > 0));
}

export function addNote(comments: Manuscript, { thread, ...rest }: Omit<Note, "id" | "at">): Promise<void> {
  return comments.insert(comments.length, `${JSON.stringify({ thread, id: newId(), at: Date.now(), ...rest })}\n`);
}

export function deleteThread(comments: Manuscript, id: string): Promise<void> {
  const lines = comments.lines.all.map((line) => textOf(line.ops));
  return comments.edit(
    lines.map((line) => (parse(line)?.thread === id ? { delete: count(line) } : { retain: count(line) })),
  );
}
