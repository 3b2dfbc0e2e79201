// One thread: its remarks, what can be done to them, and the box for the next.

import { Check, Pencil, RotateCcw, Trash2 } from "lucide";
import type { ComponentChildren } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Remark, Thread } from "../../src/browser.js";
import type { Comments } from "./commenting.js";
import { ago, Avatar, Confirm, plural, Tool } from "../ui.js";

interface Props {
  thread: Thread;
  comments: Comments;
}

/** Runs an action, and shows on the card why it has failed. */
type Attempt = (action: Promise<unknown>) => void;

export function Card({ thread, comments, children }: Props & { children?: ComponentChildren }) {
  const [problem, setProblem] = useState("");
  const attempt: Attempt = (action) => {
    setProblem("");
    action.catch((error) => setProblem(error.message.replace(/^stet: /, "")));
  };
  const [isActive, draft] = [thread.id === comments.active, comments.drafts.get(thread.id)];
  return (
    <article
      class={`card ${isActive ? "active" : ""} ${thread.resolved ? "resolved" : ""}`}
      onClick={(event) => (event.target as Element).closest("button, dialog") || comments.choose(thread.id)}
    >
      {children}
      {thread.remarks.map((note) => (
        <RemarkView key={JSON.stringify(note)} note={note} thread={thread} comments={comments} attempt={attempt} />
      ))}
      {(draft || (isActive && !thread.resolved && !comments.readOnly)) && (
        <Box thread={thread} comments={comments} attempt={attempt} />
      )}
      {problem && (
        <p class="problem" role="alert">
          {problem}
        </p>
      )}
    </article>
  );
}

function RemarkView({ note, thread, comments, attempt }: Props & { note: Remark; attempt: Attempt }) {
  const { drafts, readOnly } = comments;
  const [asking, setAsking] = useState(false);
  const isFirst = note === thread.remarks[0];
  const mayDelete = note.own || (isFirst && thread.resolved && comments.mayDeleteAny);
  const draft = drafts.get(thread.id);
  const replies = thread.remarks.length - 1;
  return (
    <div class="remark">
      <header>
        <Author note={note} />
        {isFirst && !readOnly && (
          <Tool
            icon={thread.resolved ? RotateCcw : Check}
            label={thread.resolved ? "Reopen" : "Resolve"}
            onClick={() => attempt(comments.setResolved(thread, !thread.resolved))}
          />
        )}
      </header>
      <p class={draft?.rewords && draft.rewords === note.id ? "reworded" : ""}>{note.text}</p>
      <footer>
        <time>
          {ago(Date.parse(note.time))}
          {note.edited && ", edited"}
        </time>
        {note.own && !readOnly && !thread.resolved && (
          <Tool
            icon={Pencil}
            label="Edit remark"
            disabled={!!draft?.text}
            onClick={() => comments.reword(thread, note)}
          />
        )}
        {mayDelete && !readOnly && (
          <Tool icon={Trash2} label={isFirst ? "Delete thread" : "Delete remark"} onClick={() => setAsking(true)} />
        )}
      </footer>
      {asking && (
        <Confirm
          title={isFirst ? "Delete this thread?" : "Delete this remark?"}
          action="Delete"
          onConfirm={() => attempt(isFirst ? comments.deleteThread(thread) : comments.deleteRemark(thread, note))}
          onClose={() => setAsking(false)}
        >
          It will be gone for everybody{isFirst && replies > 0 && `, with ${plural(replies, "later remark")}`}. This
          cannot be undone.
        </Confirm>
      )}
    </div>
  );
}

/** Who wrote a note. A name that the service does not vouch for never looks like one that it does. */
function Author({ note: { author, verified, subject } }: { note: Remark }) {
  if (!verified)
    return (
      <span class="author unverified" title="This was imported, or changed since, or written under another’s name.">
        <small>Unverified</small> <i>{author.replace("(unverified) ", "")}</i>
      </span>
    );
  return (
    <span class="author verified" title={`Signed by ${subject}`}>
      <Avatar name={author} /> <b>{author}</b>
    </span>
  );
}

/** Each summons is answered once, or a card that is drawn again later would take the focus from the text. */
const answered = new WeakSet<object>();

function Box({ thread, comments, attempt }: Props & { attempt: Attempt }) {
  const { drafts, summons, editor } = comments;
  const input = useRef<HTMLTextAreaElement>(null);
  // It happens before the next key can arrive, which would otherwise replace the selected text.
  useLayoutEffect(() => {
    if (summons?.thread !== thread.id || answered.has(summons)) return;
    answered.add(summons);
    input.current!.focus({ preventScroll: !!input.current!.closest(".margin") });
  }, [summons]);

  const draft = drafts.get(thread.id);
  const text = draft?.text ?? "";
  const isNew = thread.remarks.length === 0;
  const isRewording = thread.remarks.some(({ id }) => id && id === draft?.rewords);
  const submit = (event: Event) => {
    event.preventDefault();
    attempt(comments.post(thread));
  };
  const leave = () => {
    comments.choose(undefined);
    editor.view.focus();
  };
  const keys = (event: KeyboardEvent) => {
    if (event.isComposing) return;
    if (event.key === "Escape") leave();
    else if (event.key === "Enter" && !event.shiftKey) submit(event);
  };
  const write = (text: string) =>
    drafts.set({ ...drafts.get(thread.id), thread: thread.id, quote: thread.quote, text });
  return (
    <form onSubmit={submit}>
      <textarea
        ref={input}
        rows={1}
        placeholder={isNew ? "Add a comment" : isRewording ? "Your remark" : "Reply"}
        value={text}
        onFocus={() => comments.choose(thread.id)}
        onInput={(event) => write(event.currentTarget.value)}
        onKeyDown={keys}
      />
      {(isNew || isRewording || text) && (
        <footer>
          {draft ? (
            <button type="button" onClick={() => (drafts.delete(thread.id), leave())}>
              Cancel
            </button>
          ) : (
            <button type="button" onClick={() => attempt(comments.deleteThread(thread))}>
              Remove
            </button>
          )}
          <button class="primary" disabled={!text.trim() || comments.readOnly}>
            {isNew ? "Comment" : isRewording ? "Save" : "Reply"}
          </button>
        </footer>
      )}
    </form>
  );
}
