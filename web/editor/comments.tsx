import type { Editor } from "@tiptap/core";
import { Check, RotateCcw, Trash2 } from "lucide";
import { useEffect, useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import type { Manuscript, Signatures, Signer } from "../src/browser.js";
import { visibleBlocks } from "../src/prosemirror/long-text.js";
import { addNote, authorOf, deleteThread, newId, readThreads, signNote, type Note, type Thread } from "./threads.js";
import { onEditor } from "./toolbar.js";
import { ago, Avatar, listen, Panel, Tool, useRefresh } from "./ui.js";

type Comments = ReturnType<typeof useComments>;

/** The threads of a manuscript, and all that can be done to them. */
export function useComments(editor: Editor, notes: Manuscript, signatures: Signatures, writer: () => string) {
  const version = useRefresh((refresh) => [notes.on("change", refresh)], [notes], 0);
  const threads = useMemo(() => readThreads(notes), [version]);
  const [chosen, choose] = useState<string>();
  /** A thread that has its mark, but no remark yet. */
  const [draft, setDraft] = useState<Thread>();
  const type = editor.schema.marks.comment;
  const unmark = (id: string) =>
    editor.view.dispatch(editor.state.tr.removeMark(0, editor.state.doc.content.size, type.create({ id })));

  useEffect(() => {
    const follow = () => {
      const { $head } = editor.state.selection;
      const marks = [...($head.nodeAfter?.marks ?? []), ...($head.nodeBefore?.marks ?? [])];
      const ids: string[] = marks.flatMap((mark) => (mark.type === type ? mark.attrs.id : []));
      choose(ids.find((id) => threads.get(id)?.resolved === false) ?? ids.find((id) => !threads.has(id)));
    };
    editor.on("selectionUpdate", follow);
    return () => void editor.off("selectionUpdate", follow);
  }, [threads]);

  const active = draft?.id ?? chosen;
  // A mark may have no remarks: a program made it, or its writer left before saying anything.
  const bare = useMemo(
    () =>
      chosen && !threads.has(chosen) && !notes.readOnly
        ? { id: chosen, quote: "", remarks: [], resolved: false }
        : undefined,
    [chosen, threads],
  );
  useEffect(() => {
    const rule = (id: string, style: string) => `.page [data-comment="${CSS.escape(id)}"] { ${style} }`;
    const rules = [...threads.values()]
      .filter((t) => t.resolved)
      .map((t) => rule(t.id, "background: none; box-shadow: none"));
    highlights.replaceSync([...rules, active ? rule(active, "background: var(--mark-strong)") : ""].join("\n"));
  }, [threads, active]);

  return {
    editor,
    threads,
    draft,
    bare: draft ?? bare,
    active,
    choose,
    notes,
    signatures,
    readOnly: notes.readOnly,
    start() {
      const { from, to, empty } = editor.state.selection;
      if (empty || notes.readOnly) return;
      if (draft) unmark(draft.id);
      const id = newId();
      setDraft({
        id,
        quote: editor.state.doc.textBetween(from, Math.min(to, from + 200), " "),
        remarks: [],
        resolved: false,
      });
      editor.view.dispatch(editor.state.tr.addMark(from, to, type.create({ id })));
    },
    async add(thread: Thread, note: Pick<Note, "text" | "resolved">) {
      const signed = await signNote(notes, signatures, {
        thread: thread.id,
        by: writer(),
        ...note,
        quote: thread === draft ? thread.quote : undefined,
      });
      void addNote(notes, signed);
      setDraft(undefined);
      choose(note.resolved ? undefined : thread.id);
    },
    remove(thread: Thread) {
      unmark(thread.id);
      void deleteThread(notes, thread.id);
      choose(undefined);
      setDraft(undefined);
    },
  };
}

const highlights = new CSSStyleSheet();
document.adoptedStyleSheets.push(highlights);

/** The open threads whose text is on the screen, each beside its text. */
export function Margin({ comments }: { comments: Comments }) {
  const { editor, threads, bare, active } = comments;
  const ref = useRef<HTMLDivElement>(null);
  const scroller = () => ref.current!.closest(".scroller")!;
  useRefresh(
    (refresh) => [onEditor(editor, refresh), listen(scroller(), "scroll", refresh), listen(window, "resize", refresh)],
    [editor],
  );

  const anchors = new Map<Thread, Element>();
  for (const block of threads.size > 0 || bare ? visibleBlocks(editor.view, 400) : []) {
    for (const span of block.querySelectorAll("[data-comment]")) {
      const id = span.getAttribute("data-comment")!;
      const thread = id === bare?.id ? bare : threads.get(id);
      if (thread && !thread.resolved && !anchors.has(thread)) anchors.set(thread, span);
    }
  }
  const shown = [...anchors.keys()];
  // Scrolling away must not throw out a remark that is half written.
  const current = bare ?? threads.get(active ?? "");
  if (current && !current.resolved && !anchors.has(current) && ref.current?.contains(document.activeElement))
    shown.push(current);

  useLayoutEffect(() => {
    const cards = [...ref.current!.children] as HTMLElement[];
    const origin = ref.current!.getBoundingClientRect().top;
    const tops = shown.map((thread, i) => {
      const anchor = anchors.get(thread);
      return anchor ? anchor.getBoundingClientRect().top - origin - 10 : cards[i].offsetTop;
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
  const { editor, threads, draft } = comments;
  const version = useRefresh((refresh) => [onEditor(editor, refresh)], [editor], 1000);
  const places = useMemo(() => {
    const found = new Map<string, number>();
    editor.state.doc.descendants((node, pos) => {
      for (const { attrs } of node.marks) if (threads.has(attrs.id) && !found.has(attrs.id)) found.set(attrs.id, pos);
    });
    return found;
  }, [version, threads]);
  const all = [...threads.values()].sort((a, b) => (places.get(a.id) ?? -1) - (places.get(b.id) ?? -1));
  const card = (thread: Thread) => {
    const place = places.get(thread.id);
    const show = () => place !== undefined && editor.chain().setTextSelection(place).focus().run();
    return (
      <Card key={thread.id} thread={thread} comments={comments}>
        <blockquote onClick={show}>
          {place === undefined && thread !== draft ? (
            <del title="This text was deleted">{thread.quote}</del>
          ) : (
            thread.quote
          )}
        </blockquote>
        {place === undefined && thread !== draft && <small>The text was deleted.</small>}
      </Card>
    );
  };
  return (
    <Panel title="Comments" onClose={onClose}>
      {all.length === 0 && !draft && (
        <p class="hint">No comments yet. Select some words and press the speech bubble in the toolbar.</p>
      )}
      {draft && card(draft)}
      {all.filter((thread) => !thread.resolved).map(card)}
      {all.some((thread) => thread.resolved) && <h3>Resolved</h3>}
      {all.filter((thread) => thread.resolved).map(card)}
    </Panel>
  );
}

/** Who wrote a note. A name that the service does not vouch for never looks like one that it does. */
function Author({ note, comments: { notes, signatures } }: { note: Note; comments: Comments }) {
  const [author, setAuthor] = useState<Signer | "checking" | undefined>("checking");
  useLayoutEffect(() => {
    const check = () => void authorOf(notes, signatures, note).then(setAuthor);
    check();
    return signatures.onChange(check);
  }, []);
  if (author === "checking") return <span class="author" />;
  if (!author)
    return (
      <span class="author unverified" title="This was imported, or changed since, or written under another’s name.">
        <small>Unverified</small> <i>{note.by}</i>
      </span>
    );
  return (
    <span class="author verified" title={`Signed by ${author.subject}`}>
      <Avatar name={author.name} /> <b>{author.name}</b>
    </span>
  );
}

function Card({
  thread,
  comments,
  children,
}: {
  thread: Thread;
  comments: Comments;
  children?: preact.ComponentChildren;
}) {
  const [text, setText] = useState("");
  const input = useRef<HTMLTextAreaElement>(null);
  const [isDraft, isActive] = [thread === comments.draft, thread.id === comments.active];
  useEffect(() => void (isDraft && input.current?.focus({ preventScroll: true })), [isDraft]);
  const isBare = thread.remarks.length === 0;
  const submit = (event: Event) => {
    event.preventDefault();
    if (text.trim()) void comments.add(thread, { text: text.trim() });
    setText("");
  };
  const cancel = () => {
    if (isDraft) comments.remove(thread);
    setText("");
    comments.choose(undefined);
    comments.editor.view.focus();
  };
  const keys = (event: KeyboardEvent) => {
    if (event.key === "Escape") cancel();
    else if (event.key === "Enter" && !event.shiftKey && !event.isComposing) submit(event);
  };
  return (
    <article
      class={`card ${isActive ? "active" : ""} ${thread.resolved ? "resolved" : ""}`}
      onClick={(event) => (event.target as Element).closest("button") || comments.choose(thread.id)}
    >
      {children}
      {thread.remarks.map((note, i) => (
        <div class="remark" key={note.id}>
          <header>
            <Author key={JSON.stringify(note)} note={note} comments={comments} /> <time>{ago(note.at)}</time>
            {i === 0 && !comments.readOnly && !thread.resolved && (
              <Tool icon={Check} label="Resolve" onClick={() => comments.add(thread, { resolved: true })} />
            )}
            {i === 0 && !comments.readOnly && thread.resolved && (
              <>
                <Tool icon={RotateCcw} label="Reopen" onClick={() => comments.add(thread, { resolved: false })} />
                <Tool icon={Trash2} label="Delete thread" onClick={() => comments.remove(thread)} />
              </>
            )}
          </header>
          <p>{note.text}</p>
        </div>
      ))}
      {(isActive || text) && !comments.readOnly && !thread.resolved && (
        <form onSubmit={submit}>
          <textarea
            ref={input}
            rows={1}
            placeholder={isBare ? "Add a comment" : "Reply"}
            value={text}
            onInput={(e) => setText(e.currentTarget.value)}
            onKeyDown={keys}
          />
          {(isBare || text) && (
            <footer>
              {isBare && !isDraft ? (
                <button type="button" onClick={() => comments.remove(thread)}>
                  Remove
                </button>
              ) : (
                <button type="button" onClick={cancel}>
                  Cancel
                </button>
              )}
              <button class="primary" disabled={!text.trim()}>
                {isBare ? "Comment" : "Reply"}
              </button>
            </footer>
          )}
        </form>
      )}
    </article>
  );
}
