import { Copy, Link2Off } from "lucide";
import { useEffect, useState } from "preact/hooks";
import type { Manuscript } from "../../src/browser.js";
import { api, linksKey, pathOf, type Account } from "./account.js";
import { Confirm, Dialog, Tool } from "../ui.js";

const allowed: Record<string, string> = {
  read: "read the manuscript and its comments",
  comment: "comment on the manuscript but not edit it",
  suggest: "comment, import files as suggestions, and read earlier versions",
  write: "edit, comment, and read earlier versions",
};

/** What the server answered when it was asked for a link at some level, for somebody. */
interface Answer {
  level: string;
  guest: string;
  token?: string;
  expires?: string;
  problem?: string;
  copied?: boolean;
}

/** The service keeps no list of links, so the browser keeps one of those that have been copied from it. */
function useGivenLinks(account: Account, doc: Manuscript) {
  const key = linksKey(account, doc.name);
  const read = () =>
    (JSON.parse(localStorage.getItem(key) ?? "[]") as Answer[]).filter(
      ({ expires }) => Date.parse(expires!) > Date.now(),
    );
  const [given, setGiven] = useState(read);
  const replace = (token: string, ...added: Answer[]) => {
    localStorage.setItem(key, JSON.stringify([...added, ...read().filter((link) => link.token !== token)]));
    setGiven(read);
  };
  return [given, replace] as const;
}

const dayOf = (time: string, dateStyle: "long" | "medium") => new Date(time).toLocaleDateString([], { dateStyle });

export function Share({ doc, account, onClose }: { doc: Manuscript; account: Account; onClose(): void }) {
  const levels = doc.readOnly ? ["read"] : doc.editable ? ["read", "comment", "suggest", "write"] : ["read", "comment"];
  const [level, setLevel] = useState("read");
  const [typed, setTyped] = useState("");
  const [answer, setAnswer] = useState<Answer>();
  const [given, replaceGiven] = useGivenLinks(account, doc);
  const [doomed, setDoomed] = useState<Answer>();
  const [withdrawn, setWithdrawn] = useState(0);
  const [problem, setProblem] = useState("");
  const guest = typed.trim();
  // A link is never shown beside another level or name than its own, or it would give other rights than the dialog says.
  const result: Answer = answer?.level === level && answer.guest === guest ? answer : { level, guest };
  useEffect(() => {
    let current = true; // a late answer must not replace that for the chosen level
    const ask = () =>
      void api(account, "POST", pathOf(doc.name, "/share"), { level, guest })
        .then((response) => response.json())
        .then(({ token, expires }) => ({ token, expires }))
        .catch((error) => ({ problem: error.message }))
        .then((outcome) => current && setAnswer({ level, guest, ...outcome }));
    const timer = setTimeout(ask, guest ? 250 : 0);
    return () => ((current = false), clearTimeout(timer));
  }, [level, guest, withdrawn]);

  const addressOf = ({ token }: Answer) =>
    token ? new URL(`#${new URLSearchParams({ token, doc: doc.name })}`, location.href).href : "";
  const remember = () => result.token && replaceGiven(result.token, result);
  const complain = (error: Error) => setProblem(error.message);
  const copy = async () => {
    remember();
    await navigator.clipboard.writeText(addressOf(result));
    setAnswer((latest) => (latest === result ? { ...result, copied: true } : latest));
  };
  const withdraw = async ({ token }: Answer) => {
    setProblem("");
    await api(account, "POST", "unshare", { token });
    replaceGiven(token!);
    if (token !== result.token) return;
    setAnswer(undefined);
    setWithdrawn((n) => n + 1);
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
      <input
        readOnly
        aria-label="Link"
        value={addressOf(result)}
        onFocus={(event) => event.currentTarget.select()}
        onCopy={remember}
        onDragStart={remember}
      />
      {result.problem ? (
        <p class="problem">{result.problem}</p>
      ) : (
        <p class="hint">
          Anyone with this link can {allowed[level]}
          {result.expires && ` until ${dayOf(result.expires, "long")}`}.
        </p>
      )}
      <footer class="sharing">
        <input
          aria-label="Guest’s name"
          placeholder="Guest’s name (optional)"
          value={typed}
          onInput={(event) => setTyped(event.currentTarget.value)}
        />
        <button class="primary" disabled={!result.token} onClick={() => void copy().catch(complain)}>
          {result.copied ? "Copied" : "Copy link"}
        </button>
      </footer>
      {given.length > 0 && <h3>Copied in this browser</h3>}
      <ul class="pins">
        {given.map((link) => (
          <li key={link.token}>
            <span>{link.guest || "Anybody"}</span>
            <small>
              can {link.level} until {dayOf(link.expires!, "medium")}
            </small>
            <Tool
              icon={Copy}
              label="Copy again"
              onClick={() => void navigator.clipboard.writeText(addressOf(link)).catch(complain)}
            />
            <Tool icon={Link2Off} label="Withdraw" onClick={() => setDoomed(link)} />
          </li>
        ))}
      </ul>
      {problem && <p class="problem">{problem}</p>}
      {doomed && (
        <Confirm
          title={`Withdraw ${doomed.guest ? `${doomed.guest}’s` : "this"} link?`}
          action="Withdraw it"
          onConfirm={() => void withdraw(doomed).catch(complain)}
          onClose={() => setDoomed(undefined)}
        >
          It stops working at once, as do links that were made from it. Edits that its holders have not sent stay on
          their laptops, and their comments will show as unverified.
        </Confirm>
      )}
    </Dialog>
  );
}
