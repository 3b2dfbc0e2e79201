import { Download, Upload } from "lucide";
import { useRef, useState } from "preact/hooks";
import type { Manuscript } from "../src/browser.js";
import { lostIn } from "../src/files.js";
import { levelOn } from "../src/token.js";
import { api, ApiError, pathOf, type Account } from "./access/account.js";
import { Dialog, download, Icon, plural } from "./ui.js";

const formats = [
  { name: "docx", label: "Word", endings: ["docx"] },
  { name: "markdown", label: "Markdown", endings: ["md", "markdown"] },
  { name: "html", label: "HTML", endings: ["html", "htm"] },
];
const imported = [...formats, { name: "text", endings: ["txt"] }];

/** A file to import, with what the writer has answered so far. */
interface Attempt {
  file: File;
  /** The If-Match: where the file started, or `*`. */
  base?: string;
  force?: boolean;
  suggest?: boolean;
  /** The writer has said that it is none of the files that were imported before. */
  isAnother?: boolean;
}

/** One way on from a question or a refusal. */
interface Choice {
  label: string;
  detail?: string;
  run(): void;
}

interface Outcome {
  message: string;
  failed?: boolean;
  /** What the file or the manuscript could not keep. */
  lost?: string[];
  choices?: Choice[];
}

/** These are described in docs/openapi.yaml. */
interface Refusal {
  code?: "conflict" | "repeat" | "deleted" | "no_version" | "too_much" | "which_file";
  reason: string;
  base?: string;
  earlier?: { base: string; name: string; time: string }[];
}

interface Version {
  id: number;
  reason: string;
  name?: string;
  author: string;
  time: string;
}

const dateOf = (time: string) => new Date(time).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });
const sentence = (words: string) => words[0].toUpperCase() + words.slice(1);

interface Props {
  doc: Manuscript;
  notes: Manuscript;
  account: Account;
  suggesting: boolean;
  onClose(): void;
}

/** Exports and imports. The server converts, so it must first have all that was written here. */
export function Files({ doc, notes, account, suggesting, onClose }: Props) {
  const [outcome, setOutcome] = useState<Outcome>();
  const [busy, setBusy] = useState(false);
  const picker = useRef<HTMLInputElement>(null);
  const maySuggest = !doc.readOnly && ["suggest", "write", "admin"].includes(levelOn(account, doc.name));
  const suggests = doc.editable ? suggesting : maySuggest;

  async function show(doing: string, work: () => Promise<Outcome>) {
    setBusy(true);
    setOutcome({ message: doing });
    try {
      if (!doc.status.connected) throw new Error("The server cannot be reached. Try again when you are online.");
      await Promise.all([doc.saved(), notes.status.waiting > 0 && notes.saved()]);
      setOutcome(await work());
    } catch (error) {
      setOutcome({ message: (error as Error).message, failed: true });
    }
    setBusy(false);
  }

  const save = ({ name, endings }: (typeof formats)[number]) =>
    show("Exporting…", async () => {
      const response = await api(account, "GET", pathOf(doc.name, `/content?format=${name}&with_version=true`));
      download(`${doc.name}.${endings[0]}`, await response.blob());
      return { message: "Exported.", lost: lostIn(response) };
    });

  const load = (attempt: Attempt): void =>
    void show("Importing…", async () => {
      const { file, base, force = false, suggest = false, isAnother } = attempt;
      const format = imported.find(({ endings }) => endings.includes(file.name.split(".").at(-1)!.toLowerCase()));
      if (!format) throw new Error("Choose a Word (.docx), Markdown, HTML or text file.");
      // A page cannot write the new version into the file, as the command does. So the server asks which file this is.
      const query = `format=${format.name}&with_version=true&force=${force}&suggest=${suggest}&ask=${!isAnother}`;
      const path = pathOf(doc.name, `/content?${query}&file_name=${encodeURIComponent(file.name.toWellFormed())}`);
      try {
        const response = await api(account, "PUT", path, file, base ? { "If-Match": base } : {});
        const { inserted, deleted, merged, lost } = await response.json();
        const how = suggest ? "Suggested" : merged ? "Merged with newer changes" : "Imported";
        return { message: `${how}: ${plural(inserted, "character")} added, ${deleted} removed.`, lost };
      } catch (error) {
        const refusal = error instanceof ApiError && (error.answer as Refusal);
        if (refusal && refusal.code) return explain(refusal, attempt);
        throw error;
      }
    });

  /** Turns a refusal into a question. Nothing has been changed. */
  function explain({ code, reason, base, earlier = [] }: Refusal, attempt: Attempt): Outcome {
    const again = (label: string, detail: string, answer: Partial<Attempt>): Choice => ({
      label,
      detail,
      run: () => load({ ...attempt, ...answer }),
    });
    const refused = (message: string, ...choices: Choice[]) => ({ message, failed: true, choices });
    switch (code) {
      case "which_file":
        return {
          message: "Is this a file that you have imported before, with further changes?",
          choices: [
            ...earlier.map(({ base, name, time }) =>
              again(
                `Yes, it is ${name || "that file"}`,
                `Imported ${dateOf(time)}. What it no longer has is deleted.`,
                {
                  base,
                },
              ),
            ),
            again("No, it is another copy", "What was imported before stays.", { isAnother: true }),
          ],
        };
      case "no_version":
        return refused(
          "This file does not say which version it started from, so it would replace the text as it is now.",
          { label: "Choose its version", detail: "Newer work is then kept.", run: () => offerVersions(attempt) },
          again("Import anyway", "The manuscript will read like the file.", { force: true }),
        );
      case "too_much":
        return refused(
          `${sentence(reason)}.`,
          again("Import anyway", `That text is ${attempt.suggest ? "struck out" : "deleted"}.`, { force: true }),
        );
      case "repeat":
        return refused(
          `${sentence(reason)}.`,
          again("Make its changes again", "Any that somebody has taken back will return.", { base }),
        );
      default:
        if (attempt.suggest)
          return refused(
            `${sentence(reason)}.`,
            again("Suggest all that differs", "That includes taking back the newer work.", { base }),
          );
        return refused(
          `${sentence(reason)}.`,
          ...(code === "conflict"
            ? [
                again("Import as suggestions", "The newer work stays, with the file’s wording beside it.", {
                  suggest: true,
                }),
              ]
            : []),
          again("Discard the newer work", "The manuscript will read like the file.", { base }),
        );
    }
  }

  const offerVersions = (attempt: Attempt) =>
    void show("Looking for versions…", async () => {
      const response = await api(account, "GET", pathOf(doc.name, "/versions"));
      const { versions }: { versions: Version[] } = await response.json();
      const choices = versions
        .filter(({ reason }) => reason === "export" || reason === "named")
        .map(({ id, name, author, time }) => ({
          label: name ?? "As exported",
          detail: `${dateOf(time)} · ${author}`,
          run: () => load({ ...attempt, base: String(id) }),
        }));
      if (choices.length === 0) throw new Error("No export and no named version is kept.");
      return {
        message: "Which version did the file start from? All that differs from it counts as your change.",
        choices,
      };
    });

  const choose = () => {
    const file = picker.current!.files?.[0];
    picker.current!.value = ""; // so that the same file can be chosen again
    if (file) load({ file, suggest: suggests });
  };

  return (
    <Dialog title="Export and import" onClose={onClose}>
      <p class="hint">
        An exported file can be edited elsewhere and imported again. What others have written meanwhile is kept.
        {suggests && " The file’s changes will arrive as suggestions."}
      </p>
      <div role="status">
        {outcome && <p class={outcome.failed ? "problem" : ""}>{outcome.message}</p>}
        {!!outcome?.lost?.length && (
          <ul class="hint" aria-label="Not kept">
            {outcome.lost.map((line) => (
              <li>{sentence(line)}</li>
            ))}
          </ul>
        )}
      </div>
      <input
        ref={picker}
        type="file"
        hidden
        aria-label="File to import"
        accept={imported.flatMap(({ endings }) => endings.map((ending) => `.${ending}`)).join()}
        onChange={choose}
      />
      {outcome?.choices ? (
        <>
          <ul class="versions">
            {outcome.choices.map(({ label, detail, run }) => (
              // The second click of a double click would answer the next question unseen.
              <li>
                <button onClick={(event) => event.detail < 2 && run()}>
                  <b class="named">{label}</b>
                  <small>{detail}</small>
                </button>
              </li>
            ))}
          </ul>
          <footer>
            <button onClick={() => setOutcome(undefined)}>Cancel</button>
          </footer>
        </>
      ) : (
        <footer>
          {formats.map((format) => (
            <button disabled={busy} class={format === formats.at(-1) ? "last" : ""} onClick={() => save(format)}>
              <Icon of={Download} /> {format.label}
            </button>
          ))}
          <button disabled={busy || !(doc.editable || maySuggest)} onClick={() => picker.current!.click()}>
            <Icon of={Upload} /> Import…
          </button>
        </footer>
      )}
    </Dialog>
  );
}
