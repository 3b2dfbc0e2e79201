// One change in a comparison of versions, and the part of it that is selected.

import { count } from "../src/delta.js";
import { colorOf } from "../src/prosemirror/index.js";

/** These are described in docs/openapi.yaml. */
export interface Change {
  id: string;
  from: number;
  to: number;
  parts: Part[];
  group?: string;
}

interface Part {
  kind: "same" | "commented" | "suggested" | "formatted" | "removed" | "added";
  text: string;
  suggested?: "insertion" | "deletion";
  author?: string;
}

export type Passage = Pick<Change, "from" | "to">;

/** A restore leaves comments where they are, so it has nothing to do for such a change. */
export const isOnlyComments = ({ parts }: Change) => parts.every(({ kind }) => kind === "same" || kind === "commented");

/** Gathers the changes that are only restored together, such as the two ends of a move. */
export function groupsOf(changes: Change[]): Change[][] {
  const groups = new Map<string, Change[]>();
  for (const change of changes) {
    const name = change.group ?? change.id;
    if (!groups.get(name)?.push(change)) groups.set(name, [change]);
  }
  return [...groups.values()];
}

function noteOn({ kind, suggested, author }: Part): string | undefined {
  if (suggested) return `${author} suggests ${suggested === "insertion" ? "adding" : "deleting"} this`;
  return kind === "suggested" ? "no longer a suggestion" : undefined;
}

/** Each part records its position in the version, so that a selection can be restored. */
export function ChangedText({ change }: { change: Change }) {
  let at = change.from;
  return (
    <p>
      {change.parts.map((part, i) => {
        const { kind, text, suggested, author = "" } = part;
        const from = at;
        if (kind !== "added") at += count(text);
        // Each replacement is one character for one, so positions hold. A block's marker alone would not show.
        const shown = text === "\n" && kind !== "same" ? "¶" : text.replace(/\u2028/g, "\n").replace(/\ufffc/g, "▣");
        const Tag = suggested === "insertion" ? "ins" : suggested ? "del" : "span";
        const [note, next] = [noteOn(part), change.parts[i + 1]];
        return (
          <Tag
            class={suggested ? `${kind} suggestion` : kind}
            style={suggested && { "--author": colorOf({ name: author }) }}
            data-from={from}
            data-note={next && noteOn(next) === note ? undefined : note}
          >
            {shown}
          </Tag>
        );
      })}
    </p>
  );
}

/** The part of the version that is selected in the comparison, if any is. */
export function selectedPassage(): Passage | undefined {
  const selection = getSelection();
  if (!selection || selection.isCollapsed) return undefined;
  const range = selection.getRangeAt(0);
  const parts = [...document.querySelectorAll<HTMLElement>(".changes [data-from]")].filter((part) =>
    range.intersectsNode(part),
  );
  if (parts.length === 0) return undefined;
  const positionIn = (part: HTMLElement, units: number) =>
    Number(part.dataset.from) + (part.classList.contains("added") ? 0 : count(part.textContent.slice(0, units)));
  const [first, last] = [parts[0], parts.at(-1)!];
  return {
    from: positionIn(first, range.startContainer.parentElement === first ? range.startOffset : 0),
    to: positionIn(last, range.endContainer.parentElement === last ? range.endOffset : Infinity),
  };
}
