// Remarks that are being written. Until one is posted, nothing of it is in the manuscript: it is only in this browser,
// where it outlasts its card, its thread and the page.

import { Extension, type Editor } from "@tiptap/core";
import { useLayoutEffect, useMemo, useState } from "preact/hooks";
import { Plugin, PluginKey } from "prosemirror-state";
import { Decoration, DecorationSet } from "prosemirror-view";
import type { Change, Manuscript } from "../../src/browser.js";
import { count, opLength, textOf, type Delta } from "../../src/delta.js";
import type { Lines } from "../../src/lines.js";
import { followPosition } from "../../src/moves.js";
import { positionAt } from "../../src/prosemirror/index.js";
import { highlight } from "../../src/threads.js";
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
  /** The other cells that it is to be about. */
  more?: Passage[];
}

/** Offsets in the manuscript, and how the text there starts. */
export interface Passage {
  from: number;
  to: number;
  words: string;
  /** While it is deleted, the text of its paragraphs that was deleted just before and after those words. */
  around?: [string, string];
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
function follow(doc: Manuscript, passage: Passage, change: Change, old: Lines): Passage {
  const { words } = passage;
  const start = followPosition(change, passage.from, false);
  const end = followPosition(change, passage.to, true);
  if (start < end && passage.from < passage.to) {
    // If a move has taken only one end, all the way from there to the other must not become the passage.
    return passageOf(doc, start, change.moves?.length ? Math.min(end, start + passage.to - passage.from) : end);
  }
  const around = passage.from < passage.to ? deletedAround(old, change.patch, passage) : passage.around;
  const [before, after] = around ?? ["", ""];
  let [at, inserted] = [0, ""];
  for (const op of words ? change.patch : []) {
    at += op.delete ? 0 : opLength(op);
    inserted = op.retain ? "" : inserted + (op.insert ?? "");
    const index = inserted.indexOf(before + words + after);
    if (index < 0) continue;
    const from = at - count(inserted.slice(index + before.length));
    return passageOf(doc, from, from + count(words));
  }
  return { from: start, to: start, words, around };
}

function deletedAround(old: Lines, patch: Delta, { from, words }: Passage): Passage["around"] {
  let at = 0;
  for (const op of patch) {
    at += op.retain ?? op.delete ?? 0;
    if (!op.delete || at <= from) continue;
    const [before, after] = [old.slice(at - op.delete, from), old.slice(from + count(words), at)].map(textOf);
    return [before.split("\n").at(-1)!, after.split("\n")[0]];
  }
  return undefined;
}

/** One person's drafts in one manuscript, by thread. Their tabs share those that have any text. */
export function useDrafts(editor: Editor, doc: Manuscript, subject: string, posted: ReadonlyMap<string, unknown>) {
  const prefix = `stet.draft.${JSON.stringify([subject, doc.name])}.`;
  const drafts = useMemo(() => new Map<string, Draft>(), []);
  /** What a posted thread is still to be tied to, as soon as the words are there. */
  const untied = useMemo(() => new Set<{ thread: string; passage: Passage }>(), []);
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
      // Another tab's offsets may be for a text that this one has yet to see.
      const own = draft && drafts.get(draft.thread);
      const more = own?.more ?? draft?.more?.map((passage) => findAgain(doc, passage));
      if (draft)
        drafts.set(draft.thread, {
          ...draft,
          more,
          passage: draft.passage && (own?.passage ?? findAgain(doc, draft.passage)),
        });
      else drafts.delete(key.slice(prefix.length));
      redraw();
    };
    Object.keys(localStorage).forEach(load);
    let { lines } = doc;
    const stopFollowing = doc.on("change", (change) => {
      const old = lines;
      lines = doc.lines;
      const followed = (passage: Passage) => follow(doc, passage, change, old);
      for (const tie of untied) {
        tie.passage = followed(tie.passage);
        if (tie.passage.from < tie.passage.to) redraw();
      }
      for (const draft of drafts.values()) {
        if (!draft.passage) continue;
        const was = JSON.stringify(draft);
        draft.passage = followed(draft.passage);
        draft.more = draft.more?.map(followed);
        if (JSON.stringify(draft) !== was) store(draft);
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

  useLayoutEffect(() => {
    for (const tie of untied) {
      const { from, to } = tie.passage;
      if (from >= to || !posted.has(tie.thread) || doc.readOnly) continue;
      untied.delete(tie);
      void doc.edit(highlight(tie.thread, from, doc.text(from, to)), { undoable: false });
    }
  }, [version, posted]);

  return {
    version,
    tieLater: (thread: string, passage: Passage) => void untied.add({ thread, passage }),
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
