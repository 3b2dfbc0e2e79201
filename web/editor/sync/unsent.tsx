// Edits anywhere on this device that the server has not saved: in any manuscript, under any account.

import { useEffect, useState } from "preact/hooks";
import { connect, laptopsOnDevice, type Stet, type StoredLaptop, type Summary } from "../../src/browser.js";
import { hasExpired, levelWith, readToken, tokenFor } from "../../src/token.js";
import { accounts, linkTo, serviceUrl, type Account, pinExpiryDays, markLimit } from "../access/account.js";
import { ArchiveBanner } from "./archive.js";
import { forgetFallbacks } from "./fallbacks.js";
import { renewerFor, SessionBanner } from "../access/sign-in.js";
import { commentsOf, isComments } from "../../src/threads.js";
import { engineFiles } from "../engine-files.js";
import { Dialog, plural } from "../ui.js";

/** A manuscript with unsent edits. Those of its comments count as its own. */
export interface Unsent {
  subject: string;
  name: string;
  waiting: number;
  /** Whether a failing disk lacks some of them. */
  unwritten?: boolean;
  /** Why they cannot be sent even online, if that is known. */
  obstacle?: string;
}

const lookEvery = 1000;

/** Returns undefined until the whole device has been looked at. */
export function useUnsent(stet: Stet, account: Account): Unsent[] | undefined {
  const [mine, setMine] = useState(stet.unsent);
  const [others, setOthers] = useState<StoredLaptop[]>();
  useEffect(() => {
    setMine(stet.unsent);
    return stet.on("unsent", setMine);
  }, [stet]);
  useEffect(() => watchOthers(account.subject, setOthers), [account.subject]);
  if (!mine || !others) return undefined;
  return [{ subject: account.subject, unsent: mine }, ...others].flatMap(({ subject, unsent }) =>
    gather(subject, unsent),
  );
}

/** Reports the other accounts' laptops when they change. One with edits to send is run until it has sent them. */
function watchOthers(except: string, report: (laptops: StoredLaptop[]) => void): () => void {
  const senders = new Map<string, Stet>();
  let reported = "";
  let stopped = false;
  const look = async () => {
    const laptops = (await laptopsOnDevice(serviceUrl)).filter(({ subject }) => subject !== except);
    if (stopped) return;
    for (const { subject, unsent, running } of laptops) {
      const account = accounts().find((account) => account.subject === subject);
      const sender = senders.get(subject);
      if (sender && unsent.length === 0) {
        senders.delete(subject);
        void sender.close();
      } else if (sender && account) sender.setToken(account.tokens);
      else if (account && unsent.length > 0 && !running)
        senders.set(
          subject,
          connect({
            ...engineFiles,
            url: serviceUrl,
            token: account.tokens,
            getToken: renewerFor(account),
            pinExpiryDays,
            markLimit,
          }),
        );
    }
    // Only a laptop that is running knows what the service has refused.
    const told = laptops.map((laptop) => ({ ...laptop, unsent: senders.get(laptop.subject)?.unsent ?? laptop.unsent }));
    if (JSON.stringify(told) !== reported) report(told);
    reported = JSON.stringify(told);
  };
  const tryLook = () => void look().catch((error) => console.warn("Other accounts could not be checked:", error));
  const timer = setInterval(tryLook, lookEvery);
  tryLook();
  return () => {
    stopped = true;
    clearInterval(timer);
    for (const sender of senders.values()) void sender.close();
  };
}

function gather(subject: string, summaries: Summary[]): Unsent[] {
  const byName = new Map<string, Unsent>();
  for (const summary of summaries) {
    const name = isComments(summary.name) ? summary.name.slice(0, -commentsOf("").length) : summary.name;
    const entry = byName.get(name) ?? { subject, name, waiting: 0 };
    entry.waiting += summary.waiting;
    entry.unwritten ||= summary.unwritten;
    entry.obstacle ??= obstacleTo(subject, summary);
    byName.set(name, entry);
  }
  return [...byName.values()];
}

function obstacleTo(subject: string, { name, error }: Summary): string | undefined {
  const tokens = accounts().find((account) => account.subject === subject)?.tokens ?? [];
  if (tokens.length === 0) return "This browser has no link for that account. Open one, or sign in, to send them.";
  if (!error) return undefined;
  const token = tokenFor(tokens, name);
  if (hasExpired(token) && readToken(token)!.isFromProvider) return "They are sent once your sign-in has been renewed.";
  if (hasExpired(token)) return "The link that you had for it has expired. Open a new one to send them.";
  if (["none", "read"].includes(levelWith(token, name))) return "Open a link that lets you edit it, to send them.";
  return `The server says: ${error}.`;
}

/** Destroys a manuscript's unsent edits, under any account. That needs no token. */
async function discard({ subject, name }: Unsent) {
  const { database } = (await laptopsOnDevice(serviceUrl)).find((laptop) => laptop.subject === subject)!;
  const token = accounts().find((account) => account.subject === subject)?.tokens ?? "";
  const stet = connect({ ...engineFiles, url: serviceUrl, token, database });
  try {
    await stet.discard(name);
    await stet.discard(commentsOf(name));
    await forgetFallbacks(stet, subject, name);
  } finally {
    await stet.close();
  }
}

/** Banners for unsent edits that will stay unsent until the writer does something. */
export function UnsentBanners({ account, unsent = [] }: { account: Account; unsent?: Unsent[] }) {
  const [doomed, setDoomed] = useState<Unsent>();
  const known = accounts().map(({ subject }) => subject);
  const banner = (entry: Unsent) => {
    const { subject, name, waiting, obstacle } = entry;
    return (
      <div class="notice unsent" role="alert" key={`${subject} ${name}`}>
        <p>
          <b>
            {plural(waiting, "edit")} to “{name}”{subject !== account.subject && `, made as ${subject},`}{" "}
            {waiting === 1 ? "is" : "are"} only on this laptop.
          </b>{" "}
          {obstacle}
        </p>
        {known.includes(subject) && <button onClick={() => (location.hash = linkTo({ subject }, name))}>Show</button>}
        <button onClick={() => setDoomed(entry)}>Discard…</button>
      </div>
    );
  };
  const confirm = () => {
    setDoomed(undefined);
    discard(doomed!).catch((error) => alert(error.message));
  };
  return (
    <>
      <SessionBanner account={account} />
      <ArchiveBanner />
      {unsent.filter(({ obstacle }) => obstacle).map(banner)}
      {doomed && (
        <Dialog title={`Discard ${plural(doomed.waiting, "edit")}?`} onClose={() => setDoomed(undefined)}>
          <p>
            “{doomed.name}” will be removed from this laptop, and what the server does not have will be gone for good.
            To keep a copy, show the manuscript and download it first.
          </p>
          <footer>
            <button class="primary" onClick={() => setDoomed(undefined)}>
              Keep them
            </button>
            <button onClick={confirm}>Discard for good</button>
          </footer>
        </Dialog>
      )}
    </>
  );
}
