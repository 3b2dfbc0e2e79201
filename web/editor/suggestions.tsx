// Tracked changes: the switch for suggesting mode, a bar for the suggestion at the cursor, and a panel of them all.

import type { Editor } from "@tiptap/core";
import { Check, ChevronDown, ChevronUp, PencilLine, X } from "lucide";
import { useEffect, useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import type { Manuscript } from "../src/browser.js";
import { colorOf, offsetAt, positionAt } from "../src/prosemirror/index.js";
import { shortcutLetter } from "../src/prosemirror/keys.js";
import { accept, reject, type Suggestion } from "../src/suggestions/index.js";
import { parseGuestName } from "./access/account.js";
import { proposalsIn, type Proposal } from "./content/proposals.js";
import { reveal } from "./reveal.js";
import { ago, Avatar, Icon, listen, Panel, plural, Tool, useRefresh } from "./ui.js";

export type Review = ReturnType<typeof useSuggestions>;

/**
 * A manuscript's suggestions a moment ago, and what can be done with them. While there are none, typing reads nothing. They
 * are read afresh when their panel opens.
 */
export function useSuggestions(editor: Editor, doc: Manuscript, writer: string, isPanelOpen: boolean) {
  const seen = useMemo(() => ({ any: false }), [doc]);
  const version = useRefresh(
    (refresh) => {
      const moved = () => seen.any && refresh();
      editor.on("selectionUpdate", moved);
      const changed = doc.on("change", ({ patch }) => {
        const types = patch.flatMap((op) => Object.keys(op.attributes ?? {}));
        if (seen.any || types.some((type) => /insertion|deletion|dropped|restyle/.test(type))) refresh();
      });
      return [changed, () => void editor.off("selectionUpdate", moved)];
    },
    [doc],
    200,
  );
  const all = useMemo(() => proposalsIn(doc), [doc, version, isPanelOpen]);
  seen.any = all.length > 0;
  const cursorNow = () => offsetAt(editor.view, editor.state.selection.head);
  const cursor = useMemo(cursorNow, [version]);
  const current = all.findLast(({ parts }) => parts.some(({ from, to }) => from <= cursor && cursor <= to));

  // The mode outlasts a reload, or a copy editor would go on typing into the text without noticing.
  const storageKey = `stet.suggesting.${JSON.stringify([parseGuestName(writer).host, doc.name])}`;
  const [suggesting, setSuggesting] = useState(() => localStorage.getItem(storageKey) !== null);
  useLayoutEffect(() => {
    editor.commands.suggestAs(suggesting ? writer : undefined);
    if (suggesting) localStorage.setItem(storageKey, "");
    else localStorage.removeItem(storageKey);
  }, [suggesting, writer]);
  useEffect(
    () =>
      listen(editor.view.dom, "keydown", (event: KeyboardEvent) => {
        if (!event.altKey || shortcutLetter(event) !== "s") return;
        event.preventDefault();
        setSuggesting((on) => !on);
      }),
    [editor],
  );

  const show = (suggestion?: Suggestion) => {
    if (!suggestion) return;
    const pos = positionAt(editor.view, suggestion.to);
    reveal(editor, pos, pos);
    editor.view.focus();
  };
  return {
    doc,
    all,
    current,
    suggesting,
    toggle: () => setSuggesting(!suggesting),
    show,
    showNext() {
      const [now, cursor] = [proposalsIn(doc), cursorNow()];
      show(now.find(({ from }) => from > cursor) ?? now[0]);
    },
    showPrevious() {
      const [now, cursor] = [proposalsIn(doc), cursorNow()];
      show(now.findLast(({ to }) => to < cursor) ?? now.at(-1));
    },
  };
}

export function SuggestingSwitch({ review }: { review: Review }) {
  return (
    <button
      class="suggesting"
      aria-pressed={review.suggesting}
      title="Track what you type and delete, for somebody to accept or reject (Ctrl+Alt+S)"
      onMouseDown={(event) => event.preventDefault()}
      onClick={review.toggle}
    >
      <Icon of={PencilLine} /> <span>Suggest</span>
    </button>
  );
}

function Verdicts({ doc, suggestion, then }: { doc: Manuscript; suggestion: Proposal; then?(): void }) {
  if (!doc.editable) return null;
  const give = (verdict: typeof accept) => () => {
    void verdict(doc, suggestion.parts);
    then?.();
  };
  return (
    <>
      <Tool icon={Check} label="Accept" class="accept" onClick={give(accept)} />
      <Tool icon={X} label="Reject" class="reject" onClick={give(reject)} />
    </>
  );
}

const longest = 160;

function excerpt(text: string): string {
  const shown = text.slice(0, longest).replace(/\n+/g, "¶").replaceAll("\u2028", "↵").replaceAll("\ufffc", "▣");
  return (shown.trim() === "" ? shown.replaceAll(" ", "␣") : shown) + (text.length > longest ? "…" : "");
}

function Wording({ suggestion: { author, inserted, deleted, isMove } }: { suggestion: Proposal }) {
  return (
    <p class="wording" style={{ "--author": colorOf({ name: author }) }}>
      {isMove && (inserted && deleted ? "Moved: " : inserted ? "Moved here:" : "Moved from here: ")}
      {deleted && <del>{excerpt(deleted)}</del>} {inserted && <ins>{excerpt(inserted)}</ins>}
      {!deleted && !inserted && "A change of style"}
    </p>
  );
}

/** It floats over the top of the page while the cursor is in a suggestion. */
export function SuggestionBar({ review }: { review: Review }) {
  const { doc, current, all } = review;
  if (!current) return null;
  return (
    <div class="suggestion-bar" role="group" aria-label="Suggestion at the cursor">
      <Avatar name={current.author} /> <b>{current.author}</b>
      <Wording suggestion={current} />
      <Verdicts doc={doc} suggestion={current} then={review.showNext} />
      <hr />
      <small>
        {all.indexOf(current) + 1} of {all.length}
      </small>
      <Tool icon={ChevronUp} label="Previous suggestion" class="repeats" onClick={review.showPrevious} />
      <Tool icon={ChevronDown} label="Next suggestion" class="repeats" onClick={review.showNext} />
    </div>
  );
}

const mostListed = 100;

export function SuggestionsPanel({ review, onClose }: { review: Review; onClose(): void }) {
  const { doc, current } = review;
  const [chosen, choose] = useState("");
  const authors = [...new Set(review.all.map(({ author }) => author))].sort();
  const author = authors.includes(chosen) ? chosen : "";
  const listed = author ? review.all.filter((suggestion) => suggestion.author === author) : review.all;
  // A copy edit has thousands, so the list is of those around the cursor.
  const first = Math.max(0, Math.min(listed.indexOf(current!) - mostListed / 2, listed.length - mostListed));
  const rest = listed.length - first - mostListed;
  const active = useRef<HTMLElement>(null);
  useEffect(() => active.current?.scrollIntoView({ block: "nearest" }), [current?.from]);

  return (
    <Panel title="Suggestions" onClose={onClose}>
      {listed.length === 0 && (
        <p class="hint">No suggestions are open. Press Suggest, and what you type or delete is tracked for review.</p>
      )}
      {authors.length > 1 && (
        <select aria-label="Whose suggestions" value={author} onChange={(event) => choose(event.currentTarget.value)}>
          <option value="">Everybody’s</option>
          {authors.map((name) => (
            <option value={name}>{name}’s</option>
          ))}
        </select>
      )}
      {listed.length > 0 && doc.editable && (
        <p class="choices">
          <button
            onClick={() =>
              void accept(
                doc,
                listed.flatMap(({ parts }) => parts),
              )
            }
          >
            Accept all {listed.length}
          </button>
          <button
            onClick={() =>
              void reject(
                doc,
                listed.flatMap(({ parts }) => parts),
              )
            }
          >
            Reject all {listed.length}
          </button>
        </p>
      )}
      {first > 0 && <p class="hint">{plural(first, "earlier suggestion")} not listed.</p>}
      {listed.slice(first, first + mostListed).map((suggestion) => (
        <article
          class={`card suggestion remark ${suggestion === current ? "active" : ""}`}
          ref={suggestion === current ? active : undefined}
          onClick={(event) => (event.target as Element).closest("button") || review.show(suggestion)}
        >
          <header>
            <span class="author" title="The name is as its author gave it. The service does not vouch for it.">
              <Avatar name={suggestion.author} /> <b>{suggestion.author}</b>
            </span>
            <time>{Date.parse(suggestion.time ?? "") ? ago(Date.parse(suggestion.time!)) : ""}</time>
            <Verdicts doc={doc} suggestion={suggestion} />
          </header>
          <Wording suggestion={suggestion} />
        </article>
      ))}
      {rest > 0 && <p class="hint">And {plural(rest, "later suggestion")}.</p>}
    </Panel>
  );
}
