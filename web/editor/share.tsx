import { useEffect, useState } from "preact/hooks";
import type { Manuscript } from "../src/browser.js";
import { api, pathOf, type Account } from "./account.js";
import { Dialog } from "./ui.js";

const allowed: Record<string, string> = {
  read: "read the manuscript and its comments",
  comment: "comment on the manuscript but not edit it",
  write: "edit and comment",
};

export function Share({ doc, account, onClose }: { doc: Manuscript; account: Account; onClose(): void }) {
  const levels = doc.readOnly ? ["read"] : doc.editable ? ["read", "comment", "write"] : ["read", "comment"];
  const [level, setLevel] = useState("read");
  const [result, setResult] = useState<{ link?: string; expires?: string; problem?: string; copied?: boolean }>({});
  useEffect(() => {
    let current = true; // a late answer must not show a link for the other level
    setResult({});
    api(account, "POST", pathOf(doc.name, "/share"), { level })
      .then((response) => response.json())
      .then(({ token, expires }) => ({
        link: new URL(`#${new URLSearchParams({ token, doc: doc.name })}`, location.href).href,
        expires,
      }))
      .catch((error) => ({ problem: error.message }))
      .then((answer) => current && setResult(answer));
    return () => void (current = false);
  }, [level]);
  const copy = () => navigator.clipboard.writeText(result.link!).then(() => setResult({ ...result, copied: true }));
  return (
    <Dialog title={`Share “${doc.name}”`} onClose={onClose}>
      <div class="choices" role="radiogroup">
        {levels.map((choice) => (
          <button role="radio" aria-checked={choice === level} onClick={() => setLevel(choice)}>
            Can {choice}
          </button>
        ))}
      </div>
      <input readOnly aria-label="Link" value={result.link ?? ""} onFocus={(event) => event.currentTarget.select()} />
      {result.problem ? (
        <p class="problem">{result.problem}</p>
      ) : (
        <p class="hint">
          Anyone with this link can {allowed[level]}
          {result.expires && ` until ${new Date(result.expires).toLocaleDateString([], { dateStyle: "long" })}`}.
        </p>
      )}
      <footer>
        <button class="primary" disabled={!result.link} onClick={copy}>
          {result.copied ? "Copied" : "Copy link"}
        </button>
      </footer>
    </Dialog>
  );
}
