// Comment threads. A thread's anchor is a comment mark in the manuscript. What people said is in a second manuscript,
// NAME/comments, one line of JSON for each note, so it is stored, synced and merged like any other text.
// Any writer can change such a line, so its `by` counts only if its signature holds. A commenter can only add lines.

import type { Manuscript, Signatures } from "../../src/browser.js";
import { count, textOf, type Delta } from "../../src/delta.js";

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
  /** The author's, of all the above. Imported notes have none. */
  signature?: string;
  /** Set if its author has reworded it. */
  edited?: boolean;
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
    const texts = [note.thread, note.by, note.text ?? "", note.quote ?? "", note.signature ?? ""];
    return texts.every((field) => typeof field === "string") && typeof note.at === "number" ? note : undefined;
  } catch {
    return undefined;
  }
}

/** A note that is added while a fallback appends another, with no line break after it, ends up on the same line. */
const notesAsWritten = (comments: Manuscript) =>
  comments.lines.all.flatMap((line) => textOf(line.ops).split(/(?<=\})(?=\{"thread":)/));

/** Notes count in the order of their lines, which is the same for everybody. A reply reopens its thread. */
export function readThreads(comments: Manuscript): Map<string, Thread> {
  const threads = new Map<string, Thread>();
  const seen = new Set<string>();
  for (const written of notesAsWritten(comments)) {
    const note = parse(written);
    if (!note) continue;
    if (note.signature || (note.id && note.text)) {
      // A copy of a signed "Yes" must not pass as the answer to a later question. And an import that is repeated after a
      // restore writes the same remarks, unsigned, while a laptop may bring the first ones back.
      const identity = JSON.stringify([note.thread, note.id, note.signature ? [] : [note.by, note.text]]);
      if (seen.has(identity)) continue;
      seen.add(identity);
    }
    const thread = threads.get(note.thread) ?? { id: note.thread, quote: "", remarks: [], resolved: false };
    threads.set(thread.id, thread);
    thread.quote ||= note.quote ?? "";
    thread.resolved = note.resolved === true;
    if (note.text) thread.remarks.push(note);
  }
  return new Map([...threads].filter(([, thread]) => thread.remarks.length > 0));
}

type NewNote = Omit<Note, "id" | "at"> & Partial<Note>;

export const lineOf = ({ thread, ...rest }: NewNote) =>
  JSON.stringify({ thread, id: newId(), at: Date.now(), ...rest });

export function addNote(comments: Manuscript, note: NewNote): Promise<void> {
  const { length } = comments;
  const start = length > 0 && comments.text(length - 1) !== "\n" ? "\n" : "";
  return comments.insert(length, `${start}${lineOf(note)}\n`);
}

/** What a note's signature covers. It names the manuscript and the thread, so that the note cannot be moved. */
const messageOf = (comments: Manuscript, { thread, id, at, by, text, quote, resolved }: Note) =>
  JSON.stringify(["stet note", comments.name, thread, id, at, by, text, quote, resolved]);

/** Returns a note with its signature, or without if this laptop cannot sign. It is better unverified than lost. */
export async function signNote(comments: Manuscript, signatures: Signatures, unsigned: NewNote): Promise<Note> {
  const note = { id: newId(), at: Date.now(), ...unsigned };
  const signed = await signatures.sign(({ name }) => messageOf(comments, { ...note, by: name })).catch(() => {});
  return signed ? { ...note, by: signed.signer.name, signature: signed.signature } : note;
}

/** Returns the author of a note, if the service vouches that they wrote exactly this. */
export async function authorOf(comments: Manuscript, signatures: Signatures, note: Note) {
  const signer = await signatures.verify(messageOf(comments, note), note.signature ?? "");
  return signer?.name === note.by ? { ...signer, isOwn: signatures.isOwn(note.signature!) } : undefined;
}

/** Deletes the notes that pass a test. A replacement takes the place of the first. */
export function replaceNotes(comments: Manuscript, test: (note: Note) => boolean, replacement?: Note): Promise<void> {
  const patch: Delta = notesAsWritten(comments).map((line) => {
    const note = parse(line);
    return note && test(note) ? { delete: count(line) } : { retain: count(line) };
  });
  const first = patch.findIndex((op) => op.delete);
  if (replacement && first < 0) return addNote(comments, replacement);
  if (replacement) patch.splice(first, 0, { insert: `${lineOf(replacement)}\n` });
  return comments.edit(patch);
}
