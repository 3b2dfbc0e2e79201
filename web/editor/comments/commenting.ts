// The threads of an open manuscript, and all that can be done to them. comments.tsx draws them.

import type { Editor } from "@tiptap/core";
import { useEffect, useMemo, useState } from "preact/hooks";
import type { Manuscript, Signatures } from "../../src/browser.js";
import { count, namesIn, opLength, type Delta } from "../../src/delta.js";
import { offsetAt } from "../../src/prosemirror/index.js";
import { levelOn } from "../../src/token.js";
import { api, pathOf, writerName, type Account } from "../access/account.js";
import { passageOf, useDrafts, type Draft, type Passage } from "./drafts.js";
import { bringIntoView } from "../reveal.js";
import { addNote, lineOf, newId, readThreads, replaceNotes, signNote, type Note, type Thread } from "./threads.js";
import { useRefresh } from "../ui.js";

export type Comments = ReturnType<typeof useComments>;

interface Work {
  editor: Editor;
  doc: Manuscript;
  notes: Manuscript;
  signatures: Signatures;
  account: Account;
}

const emptyThread = (id: string, quote = ""): Thread => ({ id, quote, remarks: [], resolved: false });

export function useComments(work: Work) {
  const { editor, doc, notes, signatures, account } = work;
  const version = useRefresh((refresh) => [notes.on("change", refresh)], [notes], 0);
  const drafts = useDrafts(editor, doc, account.subject);
  const posted = useMemo(() => readThreads(notes), [version, notes.lines]);
  const [active, setActive] = useState<string>();
  const choose = (id: string | undefined) => {
    // A box that was opened and left empty is no draft. An effect would come late, and take one that was opened meanwhile.
    for (const { thread, text } of drafts.all()) if (!text && thread !== id) drafts.delete(thread);
    setActive(id);
  };
  /** A new object each time that a thread's box is to take the focus. */
  const [summons, summon] = useState<{ thread: string }>();

  const threads = new Map(posted);
  for (const { thread, quote } of drafts.all())
    if (!posted.has(thread)) threads.set(thread, emptyThread(thread, quote));
  // A mark may have no thread, as when a program made it.
  if (active && !threads.has(active) && !notes.readOnly) threads.set(active, emptyThread(active));

  useEffect(() => {
    const follow = () => {
      const { $head, head } = editor.state.selection;
      const marks = [...($head.nodeAfter?.marks ?? []), ...($head.nodeBefore?.marks ?? [])];
      const ids: string[] = marks.flatMap((mark) => (mark.type.name === "comment" ? mark.attrs.id : []));
      const isAround = ({ from, to }: Passage, at = offsetAt(editor.view, head)) => from < to && from <= at && at <= to;
      const draft = drafts.all().find(({ thread, passage }) => (passage ? isAround(passage) : ids.includes(thread)));
      choose(
        draft?.thread ?? ids.find((id) => posted.get(id)?.resolved === false) ?? ids.find((id) => !posted.has(id)),
      );
    };
    // A co-editor's typing moves the selection too, but that must not close the card that somebody is writing in.
    const moved = () => void (document.activeElement?.closest(".card form") || follow());
    editor.on("selectionUpdate", moved);
    return () => void editor.off("selectionUpdate", moved);
  }, [posted]);

  useEffect(() => {
    const rule = (id: string, style: string) => `.page [data-comment="${CSS.escape(id)}"] { ${style} }`;
    const resolved = [...posted.values()].filter((thread) => thread.resolved);
    const rules = resolved.map(({ id }) => rule(id, "background: none; box-shadow: none"));
    highlights.replaceSync([...rules, active ? rule(active, "background: var(--mark-strong)") : ""].join("\n"));
  }, [posted, active]);

  const sign = (note: Partial<Note> & { thread: string }) =>
    signNote(notes, signatures, { by: writerName(account), ...note });
  const open = (draft: Draft) => {
    drafts.set(draft);
    choose(draft.thread);
    summon({ thread: draft.thread });
  };
  return {
    ...work,
    threads,
    drafts,
    active,
    choose,
    summons,
    readOnly: notes.readOnly,
    mayDeleteAny: mayDeleteAny(work),
    start() {
      const { from, to, empty } = editor.state.selection;
      if (empty || notes.readOnly) return;
      const quote = editor.state.doc.textBetween(from, Math.min(to, from + 200), " ");
      bringIntoView(editor, from);
      const passage = passageOf(doc, offsetAt(editor.view, from), offsetAt(editor.view, to));
      open({ thread: newId(), text: "", quote, passage });
    },
    reword: ({ id, quote }: Thread, note: Note) => open({ thread: id, quote, text: note.text!, rewords: note.id }),
    /** The box is emptied at once, and gets the words back if they cannot be posted. */
    async post(thread: Thread) {
      const draft = drafts.get(thread.id);
      const text = draft?.text.trim();
      if (!draft || !text) return;
      const { passage, quote, rewords } = draft;
      const old = rewords === undefined ? undefined : thread.remarks.find(({ id }) => id === rewords);
      drafts.set({ thread: thread.id, quote, text: "" });
      try {
        if (passage) void setAnchor(doc, thread.id, passage);
        if (old) {
          const { id, at, quote } = old;
          await retract(work, thread.id, id, await sign({ thread: thread.id, id, at, quote, text, edited: true }));
        } else {
          await addNote(notes, await sign({ thread: thread.id, text, quote: thread.remarks[0] ? undefined : quote }));
        }
        if (!drafts.get(thread.id)?.text) drafts.delete(thread.id);
      } catch (error) {
        drafts.set({ thread: thread.id, quote, rewords, text: draft.text + (drafts.get(thread.id)?.text ?? "") });
        throw error;
      }
    },
    async setResolved({ id }: Thread, resolved: boolean) {
      void addNote(notes, await sign({ thread: id, resolved }));
      choose(resolved ? undefined : id);
    },
    deleteRemark: (note: Note) => retract(work, note.thread, note.id),
    async deleteThread({ id, remarks }: Thread) {
      if (remarks.length > 0) await retract(work, id);
      void removeAnchor(doc, id);
      choose(undefined);
    },
  };
}

const highlights = new CSSStyleSheet();
document.adoptedStyleSheets.push(highlights);

const mayDeleteAny = ({ doc, notes, account }: Work) =>
  doc.editable && ["write", "admin"].includes(levelOn(account, notes.name));

/** Deletes a thread, or deletes or replaces one note. A commenter can only add, so the service does it for them. */
async function retract(work: Work, thread: string, note = "", replacement?: Note): Promise<void> {
  const { doc, notes, signatures, account } = work;
  if (mayDeleteAny(work))
    return replaceNotes(notes, (old) => old.thread === thread && (!note || old.id === note), replacement);
  if (notes.status.connected) await notes.saved();
  else throw new Error("You can do this once you are online.");
  const signed = await signatures.sign(() => JSON.stringify(["stet retraction", notes.name, thread, note]));
  const body = { thread, note, replacement: replacement && lineOf(replacement), signature: signed?.signature };
  await api(account, "POST", pathOf(doc.name, "/retract"), body);
}

// Undo is for the text. If it took an anchor off, the thread would be left about nothing.

/** It leaves out the markers of blocks, or the comment would cover a paragraph that a co-editor is adding there. */
function setAnchor(doc: Manuscript, id: string, { from, to }: Passage): Promise<void> {
  const parts = doc.text(from, to).split(/(\n+)/);
  const marked = parts.map((part, i) => ({
    retain: count(part),
    attributes: i % 2 ? undefined : { comment: { [id]: true } },
  }));
  return doc.edit([{ retain: from }, ...marked], { undoable: false });
}

function removeAnchor(doc: Manuscript, id: string): Promise<void> {
  const patch: Delta = doc.delta().map((op) => ({
    retain: opLength(op),
    attributes: namesIn(op.attributes?.comment).includes(id) ? { comment: { [id]: null } } : undefined,
  }));
  return doc.edit(patch, { undoable: false });
}
