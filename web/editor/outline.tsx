// The line at the foot of the page, with the word count, and the outline of chapters.

import type { Editor } from "@tiptap/core";
import { ListTree, Search } from "lucide";
import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import { shortcutLetter } from "../src/prosemirror/keys.js";
import { panelCoversText, reveal } from "./reveal.js";
import { onEditor } from "./toolbar.js";
import { Icon, listen, numbers, Panel, plural, useRefresh } from "./ui.js";
import { outlineOf, wordsBetween, type Chapter } from "./words.js";

const chapterAt = (chapters: Chapter[], position: number) => chapters.findLast(({ start }) => start <= position);

export function Foot({ editor, onOutline, onFind }: { editor: Editor; onOutline(): void; onFind(): void }) {
  const isDrawn = useRefresh((refresh) => [onEditor(editor, refresh)], [editor], 400) > 0; // counting must not delay opening
  useEffect(
    () =>
      listen(window, "keydown", (event: KeyboardEvent) => {
        const isFind = !event.altKey && !event.shiftKey && shortcutLetter(event) === "f";
        if (!isFind || document.querySelector("dialog[open], .comparison")) return;
        event.preventDefault();
        onFind();
      }),
    [],
  );
  const { doc, selection } = editor.state;
  const { chapters, words } = isDrawn ? outlineOf(doc) : { chapters: [], words: undefined };
  const selected = selection.empty ? "" : `${numbers.format(wordsBetween(doc, selection.from, selection.to))} of `;
  return (
    <div class="foot" onMouseDown={(event) => event.preventDefault()}>
      <button aria-label="Outline" onClick={onOutline}>
        <Icon of={ListTree} /> <span>{chapterAt(chapters, selection.head)?.title || "Outline"}</span>
      </button>
      <span class="words">{words !== undefined && selected + plural(words, "word")}</span>
      <button onClick={onFind}>
        <Icon of={Search} /> Find
      </button>
    </div>
  );
}

export function OutlinePanel({ editor, onClose }: { editor: Editor; onClose(): void }) {
  useRefresh((refresh) => [onEditor(editor, refresh)], [editor], 400);
  const [, redraw] = useState({});
  const list = useRef<HTMLOListElement>(null);
  const { chapters, words } = outlineOf(editor.state.doc);
  const current = chapterAt(chapters, editor.state.selection.head);
  const topLevel = Math.min(...chapters.map(({ level }) => level));
  useLayoutEffect(
    () => void list.current!.querySelector("[aria-current=true]")?.scrollIntoView({ block: "center" }),
    [],
  );

  const goTo = (i: number) => {
    const chapter = outlineOf(editor.state.doc).chapters[i];
    if (!chapter) return;
    reveal(editor, chapter.start + 1, chapter.start + 1, 0.08);
    if (panelCoversText()) return onClose();
    editor.view.focus();
    redraw({});
  };
  return (
    <Panel title="Outline" onClose={onClose}>
      <p class="hint">
        {plural(words, "word")}.{chapters.length === 0 && " Make a line a heading, and it is listed here."}
      </p>
      <ol class="outline" ref={list}>
        {chapters.map((chapter, i) => (
          <li>
            <button
              class={chapter.level === topLevel ? "top" : ""}
              style={{ paddingLeft: `${10 + 16 * (chapter.level - topLevel)}px` }}
              aria-current={chapter === current}
              onClick={() => goTo(i)}
            >
              <span>{chapter.title || "Untitled"}</span>
              <small title={plural(chapter.words, "word")}>{numbers.format(chapter.words)}</small>
            </button>
          </li>
        ))}
      </ol>
    </Panel>
  );
}
