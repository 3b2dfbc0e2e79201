// Who wrote the selected words, or the paragraph that the cursor is in. Only the server knows, so this needs a connection.

import type { Editor } from "@tiptap/core";
import { useEffect, useState } from "preact/hooks";
import type { AuthorRun, Manuscript } from "../src/browser.js";
import { offsetAt } from "../src/prosemirror/index.js";
import { api, pathOf, type Account } from "./access/account.js";
import { onEditor } from "./toolbar.js";
import { Panel, useRefresh } from "./ui.js";

const ways = {
  typing: "",
  edit: "through the API",
  import: "by an import or a restore",
  merge: "in a merge of offline edits",
  undo: "by bringing it back",
};

const [mostAsked, mostListed] = [20_000, 200];

const hourOf = (time: string) => new Date(time).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });

function rangeIn({ state, view }: Editor): [number, number] {
  const { empty, from, to, $head } = state.selection;
  const [start, end] = (empty ? [$head.start(), $head.end()] : [from, to]).map((position) => offsetAt(view, position));
  return [start, Math.min(end, start + mostAsked)];
}

export function AuthorsPanel(props: { editor: Editor; doc: Manuscript; account: Account; onClose(): void }) {
  const { editor, doc, account } = props;
  useRefresh((refresh) => [onEditor(editor, refresh), doc.on("status", refresh)], [editor], 600);
  const [from, to] = rangeIn(editor);
  const [runs, setRuns] = useState<AuthorRun[] | Error>();
  // The server counts in what it has saved, so it is asked only when that is all.
  const isWaiting = doc.status.connected && doc.status.state !== "saved";
  useEffect(() => {
    if (isWaiting) return;
    let isCurrent = true;
    void api(account, "GET", pathOf(doc.name, `/authors?from=${from}&to=${to}`))
      .then(async (response) => (await response.json()).runs)
      .catch((error) => (error.cause === 409 ? new Error("This server does not keep who wrote what.") : error))
      .then((answer) => isCurrent && setRuns(answer));
    return () => void (isCurrent = false);
  }, [from, to, isWaiting, doc.status.connected]);

  const listed = Array.isArray(runs) ? runs.filter(({ text }) => text.trim()) : [];
  return (
    <Panel title="Who wrote this?" onClose={props.onClose}>
      <p class="hint">Select some words, or put the cursor in a paragraph. Pasted text counts as its paster’s.</p>
      {!runs && <p class="hint later">Asking…</p>}
      {runs instanceof Error && <p class="problem">{runs.message}</p>}
      {listed.slice(0, mostListed).map(({ at, text, subject, time, via }) => (
        <article key={at} class="card authored">
          <blockquote>{text.replaceAll("\ufffc", "▣")}</blockquote>
          <small>
            <b>{via ? subject || "Somebody" : "Not known"}</b>
            {[via && ways[via], time && `in the hour from ${hourOf(time)}`].map((part) => part && ` · ${part}`)}
          </small>
        </article>
      ))}
      {listed.length > mostListed && <p class="hint">And {listed.length - mostListed} more.</p>}
    </Panel>
  );
}
