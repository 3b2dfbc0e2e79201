// Where the cards of threads stand: in the margin, or in a panel.

import { useLayoutEffect, useMemo, useRef } from "preact/hooks";
import { positionAt } from "../../src/prosemirror/index.js";
import { visibleBlocks } from "../../src/prosemirror/long-text.js";
import type { Comments } from "./commenting.js";
import { panelCoversText, reveal } from "../reveal.js";
import { Card } from "./thread-card.js";
import type { Thread } from "../../src/browser.js";
import { onEditor } from "../toolbar.js";
import { listen, Panel, useRefresh } from "../ui.js";

/** A card that changes its place among the others loses the focus, perhaps while somebody is typing in it. */
function useKeptFocus() {
  const focused = document.activeElement;
  useLayoutEffect(() => {
    if (focused instanceof HTMLTextAreaElement && document.activeElement === document.body)
      focused.focus({ preventScroll: true });
  });
}

/** The open threads whose text is on the screen, each beside its text. */
export function Margin({ comments }: { comments: Comments }) {
  const { editor, threads, drafts, active } = comments;
  const ref = useRef<HTMLDivElement>(null);
  const scroller = () => ref.current!.closest(".scroller")!;
  useRefresh(
    (refresh) => [onEditor(editor, refresh), listen(scroller(), "scroll", refresh), listen(window, "resize", refresh)],
    [editor],
  );

  const isOpen = (thread: Thread) => !thread.resolved || !!drafts.get(thread.id);
  const anchors = new Map<Thread, Element>();
  for (const block of threads.size > 0 ? visibleBlocks(editor.view, 400) : []) {
    for (const span of block.querySelectorAll("[data-comment]")) {
      const thread = threads.get(span.getAttribute("data-comment")!);
      if (thread && isOpen(thread) && !anchors.has(thread)) anchors.set(thread, span);
    }
  }
  const shown = [...anchors.keys()];
  // The box that somebody is writing in stays, wherever its text is.
  const current = threads.get(active ?? "");
  const isWriting = current && (drafts.get(current.id) || ref.current?.contains(document.activeElement));
  if (isWriting && isOpen(current) && !anchors.has(current)) shown.push(current);

  useKeptFocus();
  useLayoutEffect(() => {
    const cards = [...ref.current!.children] as HTMLElement[];
    const origin = ref.current!.getBoundingClientRect().top;
    const tops = shown.map((thread) => {
      const anchor = anchors.get(thread);
      return (anchor ? anchor.getBoundingClientRect().top - 10 : scroller().getBoundingClientRect().top + 10) - origin;
    });
    // The active thread sits level with its text, and pushes the others away.
    const height = (i: number) => cards[i].offsetHeight + 10;
    const fixed = shown.findIndex((thread) => thread.id === active && anchors.has(thread));
    for (let i = fixed - 1; i >= 0; i--) tops[i] = Math.min(tops[i], tops[i + 1] - height(i));
    for (let i = 0; i < anchors.size; i++) tops[i] = Math.max(tops[i], i > 0 ? tops[i - 1] + height(i - 1) : 10);
    cards.forEach((card, i) => card.style.setProperty("--top", `${tops[i]}px`));
  });
  return (
    <div class="margin" ref={ref}>
      {shown.map((thread) => (
        <Card key={thread.id} thread={thread} comments={comments} />
      ))}
    </div>
  );
}

/** Every thread, also those that are resolved or whose text was deleted. */
export function CommentsPanel({ comments, onClose }: { comments: Comments; onClose(): void }) {
  const { editor, threads, drafts } = comments;
  const version = useRefresh((refresh) => [onEditor(editor, refresh)], [editor], 1000);
  const findAnchors = () => {
    const found = new Map<string, number>();
    editor.state.doc.descendants((node, pos) => {
      for (const { type, attrs } of node.marks)
        if (type.name === "comment" && !found.has(attrs.id)) found.set(attrs.id, pos);
    });
    for (const { thread, passage } of drafts.all())
      if (passage && passage.from < passage.to) found.set(thread, positionAt(editor.view, passage.from));
    return found;
  };
  const places = useMemo(findAnchors, [version, threads.size]);
  useKeptFocus();
  const show = ({ id }: Thread) => {
    const place = findAnchors().get(id);
    if (place === undefined) return;
    reveal(editor, place);
    comments.choose(id);
    if (panelCoversText()) onClose();
    else editor.view.focus();
  };
  const card = (thread: Thread) => (
    <Card key={thread.id} thread={thread} comments={comments}>
      {places.has(thread.id) ? (
        <button class="quote" aria-label={`Show “${thread.quote}” in the text`} onClick={() => show(thread)}>
          <blockquote>{thread.quote || "Show in the text"}</blockquote>
        </button>
      ) : (
        <>
          <blockquote>
            <del>{thread.quote}</del>
          </blockquote>
          <small>The text was deleted.</small>
        </>
      )}
    </Card>
  );
  const all = [...threads.values()]
    .filter(({ id, remarks }) => remarks[0] || drafts.get(id) || places.has(id))
    .sort((a, b) => (places.get(a.id) ?? -1) - (places.get(b.id) ?? -1));
  // A thread that is resolved while somebody is replying stays where it is.
  const isDone = ({ id, resolved }: Thread) => resolved && !drafts.get(id);
  return (
    <Panel title="Comments" onClose={onClose}>
      {all.length === 0 && (
        <p class="hint">No comments yet. Select some words and press the speech bubble in the toolbar.</p>
      )}
      {all.filter((thread) => !isDone(thread)).map(card)}
      {all.some(isDone) && <h3>Resolved</h3>}
      {all.filter(isDone).map(card)}
    </Panel>
  );
}
