// The line at the foot of the page, with the word count, and the outline of chapters.

import type { Editor } from "@tiptap/core";
import { ArrowDown, ArrowUp, ListTree, Search } from "lucide";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { shortcutLetter } from "../src/prosemirror/keys.js";
import { moveChapter, placeNear, stepFrom } from "./content/chapters.js";
import { panelCoversText, reveal } from "./reveal.js";
import { onEditor } from "./toolbar.js";
import { Icon, listen, numbers, Panel, plural, Tool, useRefresh } from "./ui.js";
import { outlineOf, wordsBetween, type Chapter } from "./words.js";

const chapterAt = (chapters: Chapter[], position: number) => chapters.findLast(({ start }) => start <= position);

export function Foot({ editor, onOutline, onFind }: { editor: Editor; onOutline(): void; onFind(): void }) {
  const isDrawn = useRefresh((refresh) => [onEditor(editor, refresh)], [editor], 400) > 0; // counting must not delay opening
  // The editor takes keys as soon as it is drawn, and so must this.
  useLayoutEffect(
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

  const mayMove = editor.isEditable && chapters.length > 1;
  const [drag, setDrag] = useState<{ chapters: Chapter[]; index: number; before?: number }>();
  const [problem, setProblem] = useState("");
  const move = (index: number, before?: number, listed = chapters) => {
    if (before === undefined) return;
    // The list follows the text a moment later, and a co-editor may have changed the chapters since.
    const now = outlineOf(editor.state.doc).chapters;
    const isAsListed =
      now.length === listed.length &&
      now.every(({ title, level }, i) => title === listed[i].title && level === listed[i].level);
    setProblem(isAsListed ? "" : "The chapters have just changed, so nothing was moved.");
    if (isAsListed) moveChapter(editor, now, index, before);
    redraw({});
  };
  const moveByKey = (event: KeyboardEvent, i: number) => {
    if (!mayMove || !event.altKey || (event.key !== "ArrowUp" && event.key !== "ArrowDown")) return;
    event.preventDefault();
    move(i, stepFrom(chapters, i, event.key === "ArrowUp" ? -1 : 1));
    queueMicrotask(() => list.current?.querySelector<HTMLElement>("[aria-current=true]")?.focus());
  };
  const startDrag = (event: DragEvent, index: number) => {
    event.dataTransfer!.setData("application/x-stet-chapter", ""); // which the text takes nothing from
    event.dataTransfer!.effectAllowed = "move";
    setDrag({ chapters, index });
  };
  const dragOver = (event: DragEvent, i: number) => {
    if (!drag) return;
    event.preventDefault();
    const { top, height } = (event.currentTarget as Element).getBoundingClientRect();
    const before = placeNear(drag.chapters, drag.index, event.clientY < top + height / 2 ? i : i + 1);
    if (before !== drag.before) setDrag({ ...drag, before });
  };
  const drop = (event: DragEvent) => {
    event.preventDefault();
    if (drag) move(drag.index, drag.before, drag.chapters);
    setDrag(undefined);
  };
  return (
    <Panel title="Outline" onClose={onClose}>
      <p class="hint">
        {plural(words, "word")}.{chapters.length === 0 && " Make a line a heading, and it is listed here."}
        {mayMove && " Drag a chapter to move it, or press Alt+↑ or Alt+↓ on it."}
      </p>
      {problem && (
        <p class="problem" role="alert">
          {problem}
        </p>
      )}
      <ol class="outline" ref={list}>
        {chapters.map((chapter, i) => (
          <li
            class={
              drag?.before === i
                ? "drop-above"
                : drag?.before === chapters.length && i === drag.before - 1
                  ? "drop-below"
                  : ""
            }
            draggable={mayMove}
            onDragStart={(event) => startDrag(event, i)}
            onDragOver={(event) => dragOver(event, i)}
            onDrop={drop}
            onDragEnd={() => setDrag(undefined)}
            onKeyDown={(event) => moveByKey(event, i)}
          >
            <button
              class={chapter.level === topLevel ? "top" : ""}
              style={{ paddingLeft: `${10 + 16 * (chapter.level - topLevel)}px` }}
              aria-current={chapter === current}
              onClick={() => goTo(i)}
            >
              <span>{chapter.title || "Untitled"}</span>
              <small title={plural(chapter.words, "word")}>{numbers.format(chapter.words)}</small>
            </button>
            {mayMove && chapter === current && (
              <>
                <Tool
                  icon={ArrowUp}
                  label="Move chapter up"
                  class="repeats"
                  disabled={stepFrom(chapters, i, -1) === undefined}
                  onClick={() => move(i, stepFrom(chapters, i, -1))}
                />
                <Tool
                  icon={ArrowDown}
                  label="Move chapter down"
                  class="repeats"
                  disabled={stepFrom(chapters, i, 1) === undefined}
                  onClick={() => move(i, stepFrom(chapters, i, 1))}
                />
              </>
            )}
          </li>
        ))}
      </ol>
    </Panel>
  );
}
