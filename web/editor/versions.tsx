// A manuscript's versions: the list, and the comparison that takes the page's place while one is chosen.
// The server holds them, compares them and makes the edits that restore them, so all of this needs a connection.

import { useEffect, useRef, useState } from "preact/hooks";
import type { Manuscript } from "../src/browser.js";
import { levelOn } from "../src/token.js";
import { api, pathOf, type Account } from "./access/account.js";
import { ChangedText, groupsOf, isOnlyComments, selectedPassage, type Change, type Passage } from "./changes.js";
import { ago, bytes, Confirm, Dialog, download, listen, Panel, plural, Prompt } from "./ui.js";

/** These are described in docs/openapi.yaml. */
interface Version {
  id: number;
  reason: keyof typeof reasons;
  name?: string;
  author: string;
  time: string;
  until?: string;
  expires?: string;
  length: number;
}

const reasons = {
  named: "Named",
  deletion: "Before a large deletion",
  gathered: "With the words of many deletions",
  import: "Before an import",
  restore: "Before a restore",
  fallback: "Before offline edits were merged",
  export: "As exported",
  hour: "At the end of an hour’s work",
};

const titleOf = (version: Version) => version.name ?? reasons[version.reason];
const dateOf = (time: string) => new Date(time).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });

/** Whether a version is of a day, given as 2027-01-05. One from the end of an hour is of all the days on which the text read so. */
function isOfDay({ time, until = time }: Version, day: string) {
  const [start, end] = ["00:00", "24:00"].map((clock) => Date.parse(`${day}T${clock}`));
  return Date.parse(time) < end && Date.parse(until) >= start;
}

interface Props {
  doc: Manuscript;
  account: Account;
  /** Whether Suggest is on, which a restore knows nothing of. */
  suggesting: boolean;
  onAuthors(): void;
  onClose(): void;
}

/** Calls the API about versions. What was just typed is sent first, if it can be, so that the answer includes it. */
async function call({ doc, account }: Props, method: string, rest = "", body?: unknown): Promise<Response> {
  if (doc.status.connected)
    await Promise.race([doc.saved().catch(() => {}), new Promise((resolve) => setTimeout(resolve, 10_000))]);
  if (method === "POST" && doc.status.waiting > 0)
    throw new Error("Some of your edits have not reached the server yet. Try again when they have.");
  return api(account, method, pathOf(doc.name, `/versions${rest}`), body);
}

/** Waits for an action, and says how it went. */
type Act = <T>(action: Promise<T>, success?: string | ((result: T) => string)) => Promise<void>;

export function Versions(props: Props) {
  const { doc, onClose } = props;
  const [list, setList] = useState<{ versions: Version[]; stored_bytes: number }>();
  const [chosenId, choose] = useState<number>();
  const [name, setName] = useState("");
  const [day, setDay] = useState("");
  const [message, setMessage] = useState<{ text: string; problem?: boolean }>();
  /** How many actions have finished. Each may have changed the list, and the present text. */
  const [finished, setFinished] = useState(0);
  const complain = (error: Error) => setMessage({ text: error.message, problem: true });
  useEffect(() => {
    let isCurrent = true;
    call(props, "GET", day && doc.editable ? "?hourly=true" : "")
      .then((response) => response.json())
      .then((answer) => isCurrent && setList(answer), complain);
    return () => void (isCurrent = false);
  }, [finished, !day]);
  const listed = list?.versions.filter((version) => (day ? isOfDay(version, day) : version.reason !== "hour"));

  const act: Act = async (action, success) => {
    setMessage(undefined);
    await action.then(
      (result) => success && setMessage({ text: typeof success === "string" ? success : success(result) }),
      complain,
    );
    setFinished((n) => n + 1);
  };
  const save = (event: Event) => {
    event.preventDefault();
    void act(call(props, "POST", "", { name }).then(() => setName("")));
  };
  const chosen = list?.versions.find(({ id }) => id === chosenId);
  return (
    <>
      <Panel title="Versions" onClose={onClose}>
        {doc.editable && (
          <form class="naming" onSubmit={save}>
            <input
              aria-label="Name for the present text"
              placeholder="Name the present text"
              value={name}
              onInput={(event) => setName(event.currentTarget.value)}
            />
            <button disabled={!name.trim()}>Keep</button>
          </form>
        )}
        <div class="past">
          <label>
            On a day <input type="date" value={day} onInput={(event) => setDay(event.currentTarget.value)} />
          </label>
          {doc.editable && <button onClick={props.onAuthors}>Who wrote this?</button>}
        </div>
        {message && (
          <p class={message.problem ? "problem" : "done"} role="alert">
            {message.text}
          </p>
        )}
        <ul class="versions">
          {listed?.map((version) => (
            <li key={version.id}>
              <button aria-current={version === chosen} onClick={() => choose(version.id)}>
                <b class={version.reason}>{titleOf(version)}</b>
                <small title={dateOf(version.time)}>
                  {[
                    day ? dateOf(version.time) : ago(Date.parse(version.time)),
                    version.author.split("/").at(-1),
                    plural(version.length, "character"),
                  ]
                    .filter(Boolean)
                    .join(" · ")}
                </small>
              </button>
            </li>
          ))}
        </ul>
        {day && listed?.length === 0 && (
          <p class="hint">
            None is from that day. The text may not have changed since, or the server may keep no history.
          </p>
        )}
        {list && !day && (
          <p class="hint">
            {list.versions.length > 0 ? `They take ${bytes(list.stored_bytes)} on the server.` : "There are none yet."}{" "}
            A named version is kept until it is erased. The server also keeps one for a time from just before each large
            deletion, import or restore. Links to read or comment do not show them.
          </p>
        )}
      </Panel>
      {chosen && (
        <Comparison
          key={chosen.id}
          {...props}
          version={chosen}
          others={list!.versions.filter((one) => one !== chosen && (one.reason !== "hour" || listed!.includes(one)))}
          finished={finished}
          act={act}
          problem={message?.problem ? message.text : undefined}
          onBack={() => choose(undefined)}
        />
      )}
    </>
  );
}

interface ComparisonProps extends Props {
  version: Version;
  others: Version[];
  finished: number;
  /** For a narrow screen, on which the comparison hides the panel. */
  problem?: string;
  act: Act;
  onBack(): void;
}

function Comparison(props: ComparisonProps) {
  const { doc, account, version, others, finished, act, onBack } = props;
  const [against, setAgainst] = useState("present");
  const [changes, setChanges] = useState<Change[] | Error>();
  const [asking, setAsking] = useState<"name" | "erase" | "revert">();
  const [selected, setSelected] = useState<Passage>();
  const [busy, setBusy] = useState(false);
  const [unconfirmed, setUnconfirmed] = useState<() => void>();
  const root = useRef<HTMLElement>(null);
  useEffect(() => root.current!.focus(), []); // or keys would still go to the manuscript underneath
  useEffect(() => listen(document, "selectionchange", () => setSelected(selectedPassage())), []);
  useEffect(() => {
    let current = true;
    void call(props, "GET", `/${version.id}/changes?with=${against}`)
      .then(async (response) => (await response.json()).changes)
      .catch((error) => error)
      .then((answer) => current && setChanges(answer));
    return () => void (current = false);
  }, [against, finished]);

  const shown = Array.isArray(changes) ? changes : undefined;
  const hasParts = (test: (part: Change["parts"][number]) => boolean) => shown?.some(({ parts }) => parts.some(test));
  /** A change that only touches the selection is not in it, unless all that is selected is added text, which has no length. */
  const isSelected = ({ from, to }: Change) =>
    selected!.from === selected!.to
      ? from <= selected!.to && selected!.from <= to
      : from < selected!.to && selected!.from < to;
  /** It names the changes as they were shown, so that what co-editors have written since is left alone. */
  const restore = async (chosen: Change[] | undefined, passage: Passage | undefined, isWhole: boolean) => {
    setBusy(true);
    const body = { changes: chosen?.filter((change) => !isOnlyComments(change)).map(({ id }) => id), ...passage };
    const restoring = call(props, "POST", `/${version.id}/restore`, body).catch((error) => {
      if (error.cause !== 409 || !chosen || !error.message.endsWith("compare it again")) throw error;
      throw new Error("Nothing was restored, since that text has changed meanwhile. The comparison now shows how.");
    });
    await act<unknown>(
      isWhole ? restoring.then(onBack) : restoring,
      `${isWhole ? `“${titleOf(version)}”` : "The passage"} has been restored.`,
    );
    setBusy(false);
  };
  const askToRestore = (chosen?: Change[], passage?: Passage, isWhole = false) => {
    const go = () => void restore(chosen, passage, isWhole);
    if (props.suggesting || !chosen) setUnconfirmed(() => go);
    else go();
  };
  const followed = version.reason === "import" || version.reason === "restore" ? version.reason : undefined;
  const revert = async () => {
    setBusy(true);
    await act(
      call(props, "POST", `/${version.id}/revert`, {}).then(async (response) => {
        const left = ((await response.json()) as { skipped: { near: string; thread?: string }[] }).skipped;
        const skipped = left.filter(({ thread }) => !thread);
        const threads = left.length - skipped.length;
        const stays =
          threads > 0 ? ` What it added to ${plural(threads, "comment")} stays, as does any resolving.` : "";
        onBack();
        const near = skipped.slice(0, 5).map(({ near }) => `“${near}”`);
        return skipped.length > 0
          ? `The ${followed} has been taken back, but for ${plural(skipped.length, "change")} to words that have been worked on since, near ${near.join(", ")}.${stays}`
          : `The ${followed} has been taken back. Later work is kept.${stays}`;
      }),
      (said) => said,
    );
    setBusy(false);
  };
  const save = () =>
    call(props, "GET", `/${version.id}/content?format=html`).then(async (response) =>
      download(`${doc.name} (${titleOf(version)}).html`, await response.text()),
    );
  const level = levelOn(account, doc.name);
  const mayWrite = doc.editable;
  // Beside another version, nothing shows what a restore would change.
  const mayRestore = mayWrite && against === "present";
  const other = others.find(({ id }) => String(id) === against);
  return (
    <section class="comparison" aria-label="Comparison" tabIndex={-1} ref={root}>
      <header>
        <h2>{titleOf(version)}</h2>
        <p class="hint">
          {version.until
            ? `It read so from ${dateOf(version.time)} to ${dateOf(version.until)}.`
            : `Stored ${dateOf(version.time)}.`}
          {version.expires && ` Kept until ${dateOf(version.expires)}, unless it is named.`}
        </p>
        <div class="actions">
          {mayRestore && (
            <button
              class="primary"
              disabled={busy || !changes}
              onMouseDown={(event) => event.preventDefault()}
              onClick={() => askToRestore(shown && (selected ? shown.filter(isSelected) : shown), selected, !selected)}
            >
              {selected ? "Restore the selection" : "Restore this version"}
            </button>
          )}
          {mayWrite && followed && (
            <button disabled={busy} onClick={() => setAsking("revert")}>
              Take back the {followed}
            </button>
          )}
          {mayWrite && <button onClick={() => setAsking("name")}>{version.name ? "Rename" : "Name it"}</button>}
          <button onClick={() => act(save())}>Download</button>
          {level === "admin" && <button onClick={() => setAsking("erase")}>Erase</button>}
          <button class="back" onClick={onBack}>
            Back
          </button>
        </div>
        {props.problem && <p class="problem">{props.problem}</p>}
        <div class="legend">
          <label>
            Compared with{" "}
            <select
              value={against}
              onChange={(event) => (setChanges(undefined), setAgainst(event.currentTarget.value))}
            >
              <option value="present">the present text</option>
              {others.map((other) => (
                <option key={other.id} value={other.id}>
                  {titleOf(other)}, {dateOf(other.time)}
                </option>
              ))}
            </select>
          </label>
          <span class="removed">Only in this version</span>
          <span class="added">Only in {other ? "the other" : "the present text"}</span>
          <span class="formatted">Formatted differently</span>
          {hasParts((part) => !!part.suggested || part.kind === "suggested") && (
            <span class="suggestion">Only suggested</span>
          )}
          {hasParts((part) => part.kind === "commented") && <span class="commented">Other comments</span>}
        </div>
      </header>
      <div class="changes">
        {!changes && <p class="hint later">Comparing…</p>}
        {changes instanceof Error && <p class="problem">{changes.message}</p>}
        {Array.isArray(changes) && changes.length === 0 && <p class="hint">They read the same.</p>}
        {Array.isArray(changes) &&
          groupsOf(changes).map((group) => (
            <article key={group[0].id}>
              {group.map((change) => (
                <ChangedText change={change} />
              ))}
              {group.length > 1 && <small class="hint">These {group.length} places changed together. </small>}
              {mayRestore && !group.every(isOnlyComments) && (
                <button disabled={busy} onClick={() => askToRestore(group)}>
                  Restore this passage
                </button>
              )}
            </article>
          ))}
      </div>
      {asking === "name" && (
        <Prompt
          title="Name this version"
          label="A named version is kept until it is erased"
          value={version.name}
          action="Save"
          onSubmit={(name) => (name ? void act(call(props, "PATCH", `/${version.id}`, { name })) : "Give it a name.")}
          onClose={() => setAsking(undefined)}
        />
      )}
      {unconfirmed && (
        <Confirm
          title={shown ? "Restore without tracking?" : "Replace all of the present text?"}
          action="Restore"
          onConfirm={unconfirmed}
          onClose={() => setUnconfirmed(undefined)}
        >
          {!shown && "The two could not be compared, so you have not seen what will change. "}
          {props.suggesting &&
            "Suggest is on, but a restore changes the text at once, with nothing to accept or reject. "}
          The present text is kept as a version.
        </Confirm>
      )}
      {asking === "revert" && (
        <Confirm
          title={`Take back the ${followed}?`}
          action="Take it back"
          onConfirm={revert}
          onClose={() => setAsking(undefined)}
        >
          Its changes are undone at once, without tracking, and all that people have written since stays. The present
          text is kept as a version.
        </Confirm>
      )}
      {asking === "erase" && (
        <Dialog title={`Erase “${titleOf(version)}”?`} onClose={() => setAsking(undefined)}>
          <p>Text that is only in this version will be gone for good.</p>
          <footer>
            <button class="primary" onClick={() => setAsking(undefined)}>
              Keep it
            </button>
            <button onClick={() => (setAsking(undefined), act(call(props, "DELETE", `/${version.id}`)))}>
              Erase for good
            </button>
          </footer>
        </Dialog>
      )}
    </section>
  );
}
