// The threads of an open manuscript, and all that can be done to them. comments.tsx draws them.

import type { Editor } from "@tiptap/core";
import { useEffect, useState } from "preact/hooks";
import type { Manuscript, Remark, Thread, Threads } from "../../src/browser.js";
import { offsetAt } from "../../src/prosemirror/index.js";
import { newId } from "../../src/threads.js";
import { levelOn } from "../../src/token.js";
import type { Account } from "../access/account.js";
import { passageOf, useDrafts, type Draft, type Passage } from "./drafts.js";
import { bringIntoView } from "../reveal.js";

export type Comments = ReturnType<typeof useComments>;

interface Work {
  editor: Editor;
  doc: Manuscript;
  store: Threads;
  account: Account;
}

const emptyThread = (id: string, quote = ""): Thread => ({ id, quote, remarks: [], resolved: false, ranges: [] });

/** The threads that have been posted, and a function that reads them again at once. */
function usePosted(store: Threads) {
  const [posted, setPosted] = useState<Map<string, Thread>>();
  const read = async () => setPosted(new Map((await store.list()).map((thread) => [thread.id, thread])));
  useEffect(() => {
    let [isReading, isStale] = [false, false];
    const refresh = async () => {
      isStale = true;
      if (isReading) return;
      for (isReading = true; isStale;) {
        isStale = false;
        await read().catch(() => {}); // a manuscript that has failed gives its own notice
      }
      isReading = false;
    };
    void refresh();
    return store.on("change", refresh);
  }, [store]);
  return [posted, read] as const;
}

const none = new Map<string, Thread>();

export function useComments(work: Work) {
  const { editor, doc, store, account } = work;
  const notes = store.manuscript;
  const [posted = none, readPosted] = usePosted(store);
  const drafts = useDrafts(editor, doc, account.subject, posted);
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
  if (active && posted !== none && !threads.has(active) && !notes.readOnly) threads.set(active, emptyThread(active));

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
    mayDeleteAny: doc.editable && ["write", "admin"].includes(levelOn(account, notes.name)),
    start() {
      const { ranges, empty } = editor.state.selection;
      if (empty || notes.readOnly) return;
      const ends = ranges.map(({ $from, $to }) => [$from.pos, $to.pos]).sort(([a], [b]) => a - b);
      const [[from, to]] = ends;
      const quote = editor.state.doc.textBetween(from, Math.min(to, from + 200), " ");
      bringIntoView(editor, from);
      const [passage, ...more] = ends.map(([from, to]) =>
        passageOf(doc, offsetAt(editor.view, from), offsetAt(editor.view, to)),
      );
      open({ thread: newId(), text: "", quote, passage, more });
    },
    reword: ({ id, quote }: Thread, note: Remark) => open({ thread: id, quote, text: note.text, rewords: note.id }),
    /** The box is emptied at once, and gets the words back if they cannot be posted. */
    async post(thread: Thread) {
      const draft = drafts.get(thread.id);
      const text = draft?.text.trim();
      if (!draft || !text) return;
      const { passage, more = [], quote, rewords } = draft;
      const old = rewords === undefined ? undefined : thread.remarks.find(({ id }) => id === rewords);
      drafts.set({ thread: thread.id, quote, text: "" });
      try {
        const { from = 0, to = 0 } = passage ?? {};
        for (const other of passage && from >= to ? [passage, ...more] : more) drafts.tieLater(thread.id, other);
        if (old) await store.reword(thread.id, old.id, text);
        else if (thread.remarks.length > 0) await store.reply(thread.id, text);
        else await store.start(from, Math.max(0, to - from), text, { id: thread.id, quote });
        await readPosted().catch(() => {}); // or the card would vanish for a moment
        if (!drafts.get(thread.id)?.text) drafts.delete(thread.id);
      } catch (error) {
        drafts.set({ thread: thread.id, quote, rewords, text: draft.text + (drafts.get(thread.id)?.text ?? "") });
        throw error;
      }
    },
    async setResolved({ id }: Thread, resolved: boolean) {
      choose(resolved ? undefined : id);
      await store.resolve(id, resolved);
    },
    deleteRemark: (thread: Thread, note: Remark) => store.deleteRemark(thread.id, note.id),
    async deleteThread({ id }: Thread) {
      await store.delete(id);
      choose(undefined);
    },
  };
}

const highlights = new CSSStyleSheet();
document.adoptedStyleSheets.push(highlights);
