import { Check, CloudOff, Eye, Laptop, RefreshCw, TriangleAlert, X, type IconNode } from "lucide";
import type { ComponentChildren } from "preact";
import type { Schema } from "prosemirror-model";
import { useEffect, useRef, useState } from "preact/hooks";
import type { Manuscript, Notice } from "../../src/browser.js";
import { textOf, type Delta } from "../../src/delta.js";
import { markLimit, pinExpiryDays } from "../access/account.js";
import { EvictionWarning } from "./eviction.js";
import { useFallbacks, type Fallbacks } from "./fallbacks.js";
import { GatewayBanner } from "./gateway.js";
import { downloadVersion } from "./my-version.js";
import { download, Icon, plural, Tool, useRefresh } from "../ui.js";
import type { Unsent } from "./unsent.js";

interface Work {
  doc: Manuscript;
  notes: Manuscript;
  /** The unsent edits in all other manuscripts on this device; undefined until that is known. */
  elsewhere?: Unsent[];
}

/** Says where the work is. Comments count as work too. It says "Saved" only if nothing on the device is unsent. */
export function StatusPill(work: Work) {
  const latest = useRef(work);
  latest.current = work;
  const [[state, icon, text, detail], show] = useState(() => describe(work));
  useEffect(() => {
    // Every keystroke passes through "writing" and "syncing", so those are shown only if they last.
    let passing = false;
    const timer = setInterval(() => {
      const now = describe(latest.current);
      const wasPassing = passing;
      passing = now[0] === "writing" || now[0] === "syncing";
      if (!passing || wasPassing) show(now);
    }, 200);
    return () => clearInterval(timer);
  }, [work.doc]);
  return (
    <div class="status" role="status" data-state={state} title={detail}>
      <Icon of={icon} /> <span>{text}</span>
    </div>
  );
}

/** Why the service refuses the comments, if any are waiting. A link need not allow comments at all. */
const commentsError = ({ status }: Manuscript) => (status.waiting > 0 ? status.error : undefined);

function describe({ doc, notes, elsewhere }: Work): [state: string, icon: IconNode, text: string, detail: string] {
  const { connected, caughtUp, readOnly } = doc.status;
  const error = doc.status.error ?? commentsError(notes);
  const waiting = doc.status.waiting + notes.status.waiting;
  const others = elsewhere?.reduce((sum, entry) => sum + entry.waiting, 0) ?? 0;
  const where = elsewhere?.length === 1 ? `“${elsewhere[0].name}”` : `${elsewhere?.length} other manuscripts`;
  const counts = [
    waiting > 0 && `${plural(waiting, "edit")} waiting`,
    others > 0 && (waiting > 0 ? `${others} more in ${where}` : `${plural(others, "edit")} waiting in ${where}`),
  ]
    .filter(Boolean)
    .join(", ");
  const queue = counts && ` · ${counts}`;
  const safe = "Your work is on this laptop’s disk";
  if (
    doc.status.state === "writing" ||
    notes.status.state === "writing" ||
    elsewhere?.some(({ unwritten }) => unwritten)
  )
    return ["writing", Laptop, "Saving…", "Writing to this laptop’s disk."];
  if (error) return ["error", TriangleAlert, `Not syncing${queue}`, error];
  if (!connected)
    return ["offline", CloudOff, `Offline${queue}`, `${safe}, and will be sent when the server can be reached.`];
  if (!caughtUp || !elsewhere)
    return ["syncing", RefreshCw, `Catching up${queue}`, "Fetching what was written while this laptop was away."];
  if (others > 0) {
    const stuck = elsewhere.some(({ obstacle }) => obstacle);
    return [stuck ? "offline" : "syncing", Laptop, counts, `${safe}, but the server does not have all of it yet.`];
  }
  if (readOnly) return ["saved", Eye, "Read only", "Your link lets you read this manuscript."];
  if (waiting > 0) return ["syncing", Laptop, "On this laptop", `${safe}, and is on its way to the server.`];
  if (!doc.editable) return ["saved", Check, "Comments only", "The server has all of your comments. You may not edit."];
  return ["saved", Check, "Saved", "The server has everything."];
}

/** Shown while this laptop has only looked at the manuscript, so that its pin can expire. */
export function KeepOffline({ doc, notes }: Work) {
  useRefresh((refresh) => [doc.on("status", refresh)], [doc], 300);
  if (!doc.status.pinExpires) return null;
  const why =
    `You have only looked at this manuscript here. If this laptop stays offline for over ${pinExpiryDays} days, ` +
    "edits made on it are merged paragraph by paragraph, not exactly. Editing it, or pressing this, lifts that limit.";
  const keep = () => void Promise.allSettled([doc.keepOffline(), notes.keepOffline()]); // a failing disk has its alarm
  return (
    <button class="keep-offline" title={why} onClick={keep}>
      Kept for {pinExpiryDays} days · Keep offline
    </button>
  );
}

/** What the writer must not miss. A fallback is shown until it is dismissed, even if it happened with no page open. */
export function Notices(props: Work & { subject: string; schema: Schema; children?: ComponentChildren }) {
  const { subject, schema, doc, notes, children } = props;
  const [notices, setNotices] = useState<Notice[]>([]);
  const [ofText, ofComments] = [useFallbacks(subject, doc), useFallbacks(subject, notes)];
  useRefresh((refresh) => [doc.on("status", refresh), notes.on("status", refresh)], [doc], 300);
  useEffect(() => {
    const addTo = (fallbacks: Fallbacks) => (notice: Notice) => {
      if (notice.kind === "fallback") fallbacks.add(notice.message);
      else setNotices((all) => [...all.filter(({ message }) => message !== notice.message), notice]);
    };
    const stops = [doc.on("notice", addTo(ofText)), notes.on("notice", addTo(ofComments))];
    return () => stops.forEach((stop) => stop());
  }, [doc]);

  const saveText = (text: Delta) => void downloadVersion(doc, schema, text);
  const saveComments = (text: Delta) => download(`${notes.name}.txt`, textOf(text));
  const banner = (kind: string, headline: string, text: string, save?: () => void, dismiss?: () => void) => (
    <div class={`notice ${kind}`} role="alert">
      <p>
        <b>{headline}</b> {sentence(text)}
      </p>
      {save && <button onClick={save}>Download my version</button>}
      {dismiss && <Tool icon={X} label="Dismiss" onClick={dismiss} />}
    </div>
  );
  const { error } = doc.status;
  const notesError = commentsError(notes);
  const current = doc.length > 0 ? () => saveText(doc.delta()) : undefined;
  return (
    <div class="notices">
      {!doc.status.connected && <GatewayBanner />}
      {error && banner("alarm", "This manuscript is not syncing; your work stays on this laptop.", error, current)}
      {notesError &&
        banner("alarm", "Your comments are not syncing; they stay on this laptop.", notesError, () =>
          saveComments(notes.delta()),
        )}
      {doc.status.marksHidden &&
        banner(
          "refused",
          "Some comments or formats are not shown.",
          `More than ${markLimit} of them overlap in places. They are all kept, and exports have them.`,
        )}
      {!doc.status.connected && doc.status.waiting + notes.status.waiting > 0 && <EvictionWarning save={current} />}
      <FallbackBanner save={saveText} fallbacks={ofText} headline="Please look over your offline edits." />
      <FallbackBanner save={saveComments} fallbacks={ofComments} headline="Please look over the comments." />
      {notices
        .filter(({ message }) => message !== error)
        .map((notice) => {
          const dismiss = () => setNotices(notices.filter((other) => other !== notice));
          if (notice.kind === "dropped")
            return banner("refused", "Not everything came through.", notice.message, undefined, dismiss);
          if (notice.kind === "refused")
            return banner("refused", "An edit was taken back.", notice.message, undefined, dismiss);
          return banner("alarm", "Something went wrong.", notice.message, current, dismiss);
        })}
      {children}
    </div>
  );
}

const sentence = (text: string) => text[0].toUpperCase() + text.slice(1).replace(/\.?$/, ".");

function FallbackBanner(props: { fallbacks: Fallbacks; headline: string; save(copy: Delta): void }) {
  const { fallbacks, headline, save } = props;
  const { messages, copies, dismiss } = fallbacks;
  if (messages.length + copies.length === 0) return null;
  return (
    <div class="notice fallback" role="alert">
      <p>
        <b>{headline}</b> What this laptop had could not be merged exactly. {messages.map(sentence).join(" ")}
      </p>
      {copies.map(({ time, delta }) => (
        <button key={time} onClick={() => save(delta)}>
          Download my version{copies.length > 1 && ` of ${new Date(time).toLocaleString()}`}
        </button>
      ))}
      <Tool icon={X} label="Dismiss" onClick={dismiss} />
    </div>
  );
}
