// "While you were away": a banner while the laptop has something to tell, and a panel in which to go through it.

import type { Editor } from "@tiptap/core";
import { X } from "lucide";
import { useEffect, useState } from "preact/hooks";
import type { AwayReport, Manuscript, Part, Stray } from "../../src/browser.js";
import { offsetAt, positionAt } from "../../src/prosemirror/index.js";
import { panelCoversText, reveal } from "../reveal.js";
import { Panel, plural, Tool } from "../ui.js";

/** The manuscript's report, or undefined while there is nothing to tell. */
export function useAwayReport(doc: Manuscript): AwayReport | undefined {
  const [report, setReport] = useState<AwayReport>();
  useEffect(() => {
    let revision = doc.status.away;
    const ask = () => void doc.away().then(setReport, () => {});
    ask();
    return doc.on("status", ({ away }) => {
      if (away !== revision) ask();
      revision = away;
    });
  }, [doc]);
  return report && report.changes.length + report.strays.length > 0 ? report : undefined;
}

const dismissAll = (doc: Manuscript, { strays }: AwayReport) =>
  doc.dismiss({ changes: true, strays: strays.map(({ id }) => id) });

const howMany = (n: number, more: boolean, thing: string) => (more ? "over " : "") + plural(n, thing);

function summaryOf({ changes, strays, moreChanges, moreStrays }: AwayReport): string {
  const changed = `others changed ${howMany(changes.length, moreChanges, "passage")}`;
  const landed = `${howMany(strays.length, moreStrays, "edit")} crossed somebody else’s`;
  if (strays.length === 0) return `${changed}.`;
  return changes.length === 0 ? `${landed}.` : `${changed}, and ${landed}.`;
}

export function AwayBanner({ doc, report, onReview }: { doc: Manuscript; report?: AwayReport; onReview(): void }) {
  if (!report) return null;
  return (
    <div class={report.strays.length > 0 ? "away-banner strays" : "away-banner"} role="status">
      <p>
        <b>While you were away,</b> {summaryOf(report)}
      </p>
      <button onClick={onReview}>See what changed</button>
      <Tool icon={X} label="Dismiss what changed" onClick={() => dismissAll(doc, report)} />
    </div>
  );
}

interface Props {
  doc: Manuscript;
  editor: Editor;
  onClose(): void;
}

type Range = { from: number; to: number };

/** The text may have changed since the report was fetched, so a place is picked from a fresh one. */
async function show({ doc, editor, onClose }: Props, pick: (report: AwayReport) => Range | undefined) {
  const range = pick(await doc.away());
  if (!range) return;
  reveal(editor, positionAt(editor.view, range.from), positionAt(editor.view, range.to));
  if (panelCoversText()) onClose();
  else editor.view.focus();
}

export function AwayPanel({ report, ...props }: Props & { report?: AwayReport }) {
  const { onClose } = props;
  useEffect(() => void (report || onClose()), [report]);
  if (!report) return null;
  const { changes, strays } = report;
  const showChange = (i: number) =>
    show(props, (fresh) => {
      const alike = fresh.changes.find(({ parts }) => JSON.stringify(parts) === JSON.stringify(changes[i].parts));
      return fresh.changes.length === changes.length ? fresh.changes[i] : (alike ?? fresh.changes[i]);
    });
  return (
    <Panel title="While you were away" onClose={onClose}>
      {strays.length > 0 && (
        <>
          <h3>Edits that crossed</h3>
          <p class="hint">Both were made, but the result may not be what either of you meant.</p>
          {strays.map((stray) => (
            <StrayCard key={stray.id} stray={stray} {...props} />
          ))}
          {report.moreStrays && <p class="hint">There were more than can be listed.</p>}
        </>
      )}
      {changes.length > 0 && (
        <>
          <h3>What others changed</h3>
          {changes.map(({ parts }, i) => (
            <Quote class="card change" parts={parts} onClick={() => showChange(i)} />
          ))}
          {report.moreChanges && <p class="hint">There were more, further on.</p>}
        </>
      )}
      <footer>
        <button onClick={() => dismissAll(props.doc, report)}>Dismiss all</button>
      </footer>
    </Panel>
  );
}

const bothCorrected = "You and somebody else changed the same words, and both changes stand";

/** For the writer of the first act, and for the other. */
const headlines: Record<Stray["kind"], [mine: string, theirs: string]> = {
  stranded: [
    "You edited a passage that has been deleted or rewritten",
    "Somebody edited a passage that you have deleted or rewritten",
  ],
  returned: [
    "Words that you deleted are back, as somebody moved or kept them",
    "Words that somebody deleted are back, as you moved or kept them",
  ],
  vanished: ["A passage that you moved has been deleted", "You deleted a passage that somebody had moved"],
  doubled: [bothCorrected, bothCorrected],
  overtaken: [
    "Your move crossed somebody else’s, so this is not in the order that you chose",
    "Somebody’s move crossed yours, so this is not in the order that they chose",
  ],
  joined: [
    "Somebody joined two paragraphs that you have moved apart",
    "You joined two paragraphs that somebody had moved apart",
  ],
};

function StrayCard({ stray, ...props }: Props & { stray: Stray }) {
  const { doc, editor } = props;
  const placeIn = (report: AwayReport) => report.strays.find(({ id }) => id === stray.id)?.left;
  const moveToCursor = async () => {
    const left = placeIn(await doc.away());
    if (!left) return;
    const moving = doc.move(left.from, left.to - left.from, offsetAt(editor.view, editor.state.selection.head));
    editor.view.focus();
    await moving;
    doc.dismiss({ strays: [stray.id] });
  };
  return (
    <article class="card stray">
      <header>
        <b>{headlines[stray.kind][stray.mine ? 0 : 1]}</b>
        <Tool icon={X} label="Leave it as it is" onClick={() => doc.dismiss({ strays: [stray.id] })} />
      </header>
      <Quote parts={stray.was} onClick={() => show(props, placeIn)} />
      {doc.editable && stray.kind === "stranded" && stray.left.from < stray.left.to && (
        <p class="choices">
          <button
            title="Moves the words to where the cursor is in the text"
            onClick={() => moveToCursor().catch(() => {})} // a refusal is also a notice
          >
            Move to cursor
          </button>
        </p>
      )}
    </article>
  );
}

const readable = (text: string) => text.replace(/[\n\u2028]/g, " ¶ ").replaceAll("\ufffc", "▣");

const tags = { same: "span", added: "ins", removed: "del", restored: "ins", formatted: "mark", moved: "em" } as const;

const labels: Partial<Record<Part["kind"], string>> = { moved: "Moved here", restored: "Back again" };

function Quote({ parts, onClick, class: extra = "" }: { parts: Part[]; class?: string; onClick(): void }) {
  return (
    <button class={`quote ${extra}`} title="Show in the text" onClick={onClick}>
      {parts.map(({ kind, text }) => {
        const Tag = tags[kind];
        const label = labels[kind];
        return (
          <>
            {label && <small class="label">{label}</small>}
            <Tag>{readable(text)}</Tag>
          </>
        );
      })}
    </button>
  );
}
