import { Download, Upload } from "lucide";
import { useRef, useState } from "preact/hooks";
import type { Manuscript } from "../src/browser.js";
import { api, pathOf, type Account } from "./account.js";
import { Dialog, download, Icon, plural } from "./ui.js";

const formats = [
  { name: "docx", label: "Word", endings: ["docx"] },
  { name: "markdown", label: "Markdown", endings: ["md", "markdown", "txt"] },
  { name: "html", label: "HTML", endings: ["html", "htm"] },
];

interface Outcome {
  message: string;
  failed?: boolean;
  /** What the file or the manuscript could not keep. */
  lost?: string[];
  /** A file that was refused, but may be imported if the writer insists. */
  doubtful?: File;
}

/** The statuses with which the server asks for `force`, in words for a writer. */
const doubts: Record<number, string> = {
  422: "This file is empty, or would delete most of the manuscript.",
  428: "This file was not exported from this manuscript, so it would replace the text as it is now.",
};

/** Exports and imports. The server converts, so it must first have all that was written here. */
export function Files(props: { doc: Manuscript; notes: Manuscript; account: Account; onClose(): void }) {
  const { doc, notes, account, onClose } = props;
  const [outcome, setOutcome] = useState<Outcome>();
  const [busy, setBusy] = useState(false);
  const picker = useRef<HTMLInputElement>(null);

  async function attempt(doing: string, work: () => Promise<Outcome>, file?: File) {
    setBusy(true);
    setOutcome({ message: doing });
    try {
      if (!doc.status.connected) throw new Error("The server cannot be reached. Try again when you are online.");
      await Promise.all([doc.saved(), notes.status.waiting > 0 && notes.saved()]);
      setOutcome(await work());
    } catch (error) {
      const { message, cause } = error as Error;
      const doubt = doubts[cause as number];
      setOutcome({ message: doubt ?? message, failed: true, doubtful: doubt ? file : undefined });
    }
    setBusy(false);
  }

  const save = ({ name, endings }: (typeof formats)[number]) =>
    attempt("Exporting…", async () => {
      const response = await api(account, "GET", pathOf(doc.name, `/content?format=${name}&with_version=true`));
      download(`${doc.name}.${endings[0]}`, await response.blob());
      // Each of these ends with its count, and a browser joins them with commas.
      return { message: "Exported.", lost: response.headers.get("Stet-Lost")?.split(/(?<=\d\)), /) };
    });

  const load = (file: File, force: boolean) => {
    const work = async () => {
      const format = formats.find(({ endings }) => endings.includes(file.name.split(".").at(-1)!.toLowerCase()));
      if (!format) throw new Error("Choose a Word (.docx), Markdown or HTML file.");
      const path = pathOf(doc.name, `/content?format=${format.name}&with_version=true&force=${force}`);
      const { inserted, deleted, merged, lost } = await (await api(account, "PUT", path, file)).json();
      const how = merged ? "Merged with newer changes" : "Imported";
      return { message: `${how}: ${plural(inserted, "character")} added, ${deleted} removed.`, lost };
    };
    return attempt("Importing…", work, file);
  };

  const choose = () => {
    const file = picker.current!.files?.[0];
    picker.current!.value = ""; // so that the same file can be chosen again
    if (file) void load(file, false);
  };

  return (
    <Dialog title="Export and import" onClose={onClose}>
      <p class="hint">
        An exported file can be edited elsewhere and imported again. What others have written meanwhile is kept.
      </p>
      <div role="status">
        {outcome && <p class={outcome.failed ? "problem" : ""}>{outcome.message}</p>}
        {!!outcome?.lost?.length && (
          <ul class="hint" aria-label="Not kept">
            {outcome.lost.map((line) => (
              <li>{line[0].toUpperCase() + line.slice(1)}</li>
            ))}
          </ul>
        )}
      </div>
      <input
        ref={picker}
        type="file"
        hidden
        aria-label="File to import"
        accept={formats.flatMap(({ endings }) => endings.map((ending) => `.${ending}`)).join()}
        onChange={choose}
      />
      <footer>
        {formats.map((format) => (
          <button disabled={busy} class={format === formats.at(-1) ? "last" : ""} onClick={() => save(format)}>
            <Icon of={Download} /> {format.label}
          </button>
        ))}
        {outcome?.doubtful ? (
          <button class="primary" onClick={() => load(outcome.doubtful!, true)}>
            Import anyway
          </button>
        ) : (
          <button disabled={busy || !doc.editable} onClick={() => picker.current!.click()}>
            <Icon of={Upload} /> Import…
          </button>
        )}
      </footer>
    </Dialog>
  );
}
