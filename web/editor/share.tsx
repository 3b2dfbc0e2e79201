import { useEffect, useState } from "preact/hooks";
import type { Manuscript } from "../src/browser.js";
import { api, pathOf, type Account } from "./account.js";
import { Dialog } from "./ui.js";

const allowed: Record<string, string> = {
  read: "read the manuscript and its comments",
  comment: "comment on the manuscript but not edit it",
  write: "edit and comment",
};

/** What the server answered when it was asked for a link at some level. */
interface Answer {
  level: string;
  link?: string;
  expires?: string;
  problem?: string;
  copied?: boolean;
}

export function Share({ doc, account, onClose }: { doc: Manuscript; account: Account; onClose(): void }) {
  const levels = doc.readOnly ? ["read"] : doc.editable ? ["read", "comment", "write"] : ["read", "comment"];
  const [level, setLevel] = useState("read");
  const [answer, setAnswer] = useState<Answer>();
  // A link is never shown beside another level than its own, or it would give other rights than the dialog says.
  const result: Answer = answer?.level === level ? answer : { level };
  useEffect(() => {
    let current = true; // a late answer must not replace that for the chosen level
    void api(account, "POST", pathOf(doc.name, "/share"), { level })
      .then((response) => response.json())
      .then(({ token, expires }) => ({
        link: new URL(`#${new URLSearchParams({ token, doc: doc.name })}`, location.href).href,
        expires,
      }))
      .catch((error) => ({ problem: error.message }))
      .then((outcome) => current && setAnswer({ level, ...outcome }));
    return () => void (current = false);
  }, [level]);
  const copy = async () => {
    await navigator.clipboard.writeText(result.link!);
    setAnswer((latest) => (latest === result ? { ...result, copied: true } : latest));
  };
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
