// Remarks that are being written. Until one is posted, nothing of it is in the manuscript: it is only in this browser,
// where it outlasts its card, its thread and the page.

import { Extension, type Editor } from "@tiptap/core";
import { useLayoutEffect, useMemo, useState } from "preact/hooks";
import { Plugin, PluginKey } from "prosemirror-state";
import { Decoration, DecorationSet } from "prosemirror-view";
import type { Change, Manuscript } from "../../src/browser.js";
import { count, textOf } from "../../src/delta.js";
import { followPosition } from "../../src/moves.js";
import { positionAt } from "../../src/prosemirror/index.js";
import { listen } from "../ui.js";

export interface Draft {
  thread: string;
  text: string;
  /** The thread's, so that the draft can start it again if somebody deletes it. */
  quote: string;
  /** The id of the remark that it rewords, if any. */
  rewords?: string;
  /** What a new thread is to be about. */
  passage?: Passage;
}

/** Offsets in the manuscript, and how the text there starts. */
export interface Passage {
  from: number;
  to: number;
  words: string;
}

export const passageOf = (doc: Manuscript, from: number, to: number): Passage => ({
  from,
  to,
  words: doc.text(from, Math.min(to, from + 200)),
});

/** The text may have changed since a draft was stored. Its passage is then the nearest with the same words, or empty. */
function findAgain(doc: Manuscript, { from, to, words }: Passage): Passage {
  if (passageOf(doc, from, to).words === words) return { from, to, words };
  let [at, nearest] = [-count(words), Infinity];
  for (const between of doc.text().split(words).slice(0, -1)) {
    at += count(words) + count(between);
    if (Math.abs(at - from) < Math.abs(nearest - from)) nearest = at;
  }
  return nearest === Infinity
    ? passageOf(doc, 0, 0)
    : passageOf(doc, nearest, Math.min(nearest + to - from, doc.length));
}

/** A passage that is deleted keeps its words, so that it is found when a paste or an undo brings them back. */
function follow(doc: Manuscript, passage: Passage, change: Change): Passage {
  const { words } = passage;
  const start = followPosition(change, passage.from, false);
  const end = followPosition(change, passage.to, true);
  if (start < end && passage.from < passage.to) {
    // If a move has taken only one end, all the way from there to the other must not become the passage.
    return passageOf(doc, start, change.moves?.length ? Math.min(end, start + passage.to - passage.from) : end);
  }
  const isBack = words !== "" && textOf(change.patch).includes(words);
  return isBack ? findAgain(doc, { from: start, to: start + count(words), words }) : { from: start, to: start, words };
}

/** One person's drafts in one manuscript, by thread. Their tabs share those that have any text. */
export function useDrafts(editor: Editor, doc: Manuscript, subject: string) {
  const prefix = `stet.draft.${JSON.stringify([subject, doc.name])}.`;
  const drafts = useMemo(() => new Map<string, Draft>(), []);
  const [version, setVersion] = useState(0);
  const redraw = () => setVersion((n) => n + 1);

  const store = ({ thread, text }: Pick<Draft, "thread" | "text">) => {
    try {
      if (text) localStorage.setItem(prefix + thread, JSON.stringify(drafts.get(thread)));
      else localStorage.removeItem(prefix + thread);
    } catch {
      doc.report("this browser has no room to keep a half-written comment, so post it before you close the page");
    }
  };

  useLayoutEffect(() => {
    const load = (key: string | null) => {
      if (!key?.startsWith(prefix)) return;
      const draft: Draft | null = JSON.parse(localStorage.getItem(key) ?? "null");
      if (draft) drafts.set(draft.thread, { ...draft, passage: draft.passage && findAgain(doc, draft.passage) });
      else drafts.delete(key.slice(prefix.length));
      redraw();
    };
    Object.keys(localStorage).forEach(load);
    const stopFollowing = doc.on("change", (change) => {
      for (const draft of drafts.values()) {
        if (!draft.passage) continue;
        const { words } = draft.passage;
        draft.passage = follow(doc, draft.passage, change);
        if (draft.passage.words !== words) store(draft);
        redraw();
      }
    });
    const stopListening = listen(window, "storage", (event: StorageEvent) => load(event.key));
    return () => (stopFollowing(), stopListening());
  }, []);

  useLayoutEffect(() => {
    const { view, state } = editor;
    const marks = [...drafts.values()].flatMap(({ thread, passage }) => {
      const [from, to] = passage ? [passage.from, passage.to].map((offset) => positionAt(view, offset)) : [0, 0];
      return from < to ? Decoration.inline(from, to, { nodeName: "span", "data-comment": thread }) : [];
    });
    if (marks.length > 0 || highlightsKey.getState(state) !== DecorationSet.empty)
      view.dispatch(state.tr.setMeta(highlightsKey, DecorationSet.create(state.doc, marks)));
  }, [JSON.stringify([...drafts.values()].map(({ thread, passage }) => passage && [thread, passage]))]);

  return {
    version,
    get: (thread: string) => drafts.get(thread),
    all: () => [...drafts.values()],
    set(draft: Draft) {
      drafts.set(draft.thread, draft);
      store(draft);
      redraw();
    },
    delete(thread: string) {
      drafts.delete(thread);
      store({ thread, text: "" });
      redraw();
    },
  };
}

const highlightsKey = new PluginKey<DecorationSet>("draftHighlights");

/** Shows the passage of each draft as if it had its comment already. */
export const DraftHighlights = Extension.create({
  name: "draftHighlights",
  addProseMirrorPlugins: () => [
    new Plugin<DecorationSet>({
      key: highlightsKey,
      state: {
        init: () => DecorationSet.empty,
        apply: (tr, old) => tr.getMeta(highlightsKey) ?? old.map(tr.mapping, tr.doc),
      },
      props: { decorations: (state) => highlightsKey.getState(state) },
    }),
  ],
});
