// Which manuscripts a person has, on this laptop and on the server, and making and deleting them.

import { useEffect, useState } from "preact/hooks";
import type { Listed, Stet, Summary } from "../src/browser.js";
import { levelOn, tokenFor } from "../src/token.js";
import { api, isNew, linkTo, listOnServer, pathOf, setNew, type Account } from "./access/account.js";
import { forgetFallbacks } from "./sync/fallbacks.js";
import { commentsOf, isComments } from "../src/threads.js";
import { Confirm, Dialog, listen, Prompt } from "./ui.js";

/** The manuscripts that an account's tokens grant by name. */
export const grantedByName = ({ grants }: Account) =>
  Object.keys(grants).filter((name) => !name.endsWith("*") && !isComments(name));

export type Library = ReturnType<typeof useLibrary>;

/** Offline, the names are those that this laptop holds, and none is known to be deleted. */
export function useLibrary(
  stet: Stet,
  account: Account,
  current: string | undefined,
  closeCurrent: () => Promise<void>,
) {
  const [held, setHeld] = useState<Summary[]>([]);
  const [server, setServer] = useState({ listed: [] as Listed[], trashed: [] as Listed[], absent: [] as string[] });
  const [changes, setChanges] = useState(0);
  useEffect(() => {
    let isLatest = true;
    const refresh = () => void stet.list().then(setHeld, () => {});
    let askAgainAt = Infinity;
    const timer = setInterval(() => (refresh(), performance.now() > askAgainAt && ask()), 2000);
    refresh();
    const look = async () => {
      askAgainAt = Infinity;
      const [{ listed, isPartial }, { listed: trashed }, here] = await Promise.all([
        listOnServer(account),
        listOnServer(account, true),
        stet.list(),
      ]);
      if (isPartial) askAgainAt = performance.now() + 2000;
      // A list may be late or cut short, so the server is asked about each that it leaves out.
      const fetched = here.filter(({ name, missing }) => !missing && !isComments(name) && !isNew(account, name));
      const unlisted = (isPartial ? [] : fetched)
        .map(({ name }) => name)
        .filter((name) => !listed.some((one) => one.name === name));
      const answers = await Promise.all(unlisted.map((name) => statusOf(account, name)));
      if (isLatest) setServer({ listed, trashed, absent: unlisted.filter((_, i) => answers[i] === 404) });
    };
    const ask = () => void look().catch(() => {});
    const stop = listen(window, "focus", ask); // the writer may be back from importing one
    ask();
    return () => ((isLatest = false), clearInterval(timer), stop());
  }, [current, account.tokens[0], changes]);

  const known = [
    ...held.map(({ name }) => name),
    ...server.listed.map(({ name }) => name),
    ...grantedByName(account),
    ...(current ? [current] : []),
  ];
  const isTrashed = (name: string) => server.trashed.some((one) => one.name === name);
  const names = [...new Set(known)].filter((name) => !isComments(name) && !isTrashed(name));
  // This laptop's own may be newer than the list's, or unsent.
  const titled = [...server.listed, ...server.trashed, ...held.filter(({ missing }) => !missing)];
  const titles = new Map(titled.map(({ name, title }) => [name, title]));
  const titleOf = (name: string) => titles.get(name) || name;
  names.sort((a, b) => titleOf(a).localeCompare(titleOf(b)));
  return {
    stet,
    account,
    current,
    closeCurrent,
    names: names.filter((name) => !server.absent.includes(name)),
    /** Those that the server has deleted. A laptop keeps its copy until its writer removes that. */
    deleted: names.filter((name) => server.absent.includes(name)),
    /** Those in the trash that this account may bring back. */
    trashed: server.trashed,
    isTrashed,
    titleOf,
    isHeld: (name: string) => held.some((summary) => summary.name === name && !summary.missing),
    refresh: () => setChanges((n) => n + 1),
  };
}

const accountFor = ({ tokens }: Account, name: string) => ({ token: tokenFor(tokens, name) });

const statusOf = (account: Account, name: string): Promise<unknown> =>
  api(accountFor(account, name), "GET", pathOf(name, "")).then(
    ({ status }) => status,
    (error) => error.cause,
  );

/** What a name must start with, if the account may make manuscripts at all. */
export const prefixFor = ({ grants }: Account) =>
  Object.entries(grants)
    .find(([name, level]) => name.endsWith("*") && ["write", "admin"].includes(level))?.[0]
    .slice(0, -1);

/** The service takes 200 bytes, and the name of a manuscript's comments must fit too. */
const longestName = 200 - commentsOf("").length;

export function NewManuscript({
  library: { account, names, deleted, isTrashed },
  onClose,
}: {
  library: Library;
  onClose(): void;
}) {
  const create = (name: string) => {
    if (!name) return "Give it a name.";
    if (new TextEncoder().encode(name).length > longestName) return "That name is too long. Give it a shorter one.";
    if (/\p{Cc}/u.test(name) || !name.isWellFormed()) return "A name cannot have tabs or other control characters.";
    if (isComments(name)) return "Give it a name that does not end in “/comments”.";
    if (!["write", "admin"].includes(levelOn(account, name)))
      return `Your link lets you make only names that start with “${prefixFor(account)}”.`;
    if (isTrashed(name)) return "The trash has a manuscript of that name. Bring that back, or delete it for good.";
    if (deleted.includes(name)) return "This laptop has a deleted manuscript of that name. Remove that first.";
    if (!names.includes(name)) setNew(account, name, true);
    location.hash = linkTo(account, name);
  };
  return (
    <Prompt
      title="New manuscript"
      label="Name"
      value={prefixFor(account)}
      action="Create"
      onSubmit={create}
      onClose={onClose}
    />
  );
}

interface Removal {
  library: Library;
  name: string;
  onProblem(message: string): void;
  onClose(): void;
}

/**
 * Puts a manuscript in the trash, which leaves this laptop's copy with any unsent edits. Or it deletes one for everybody, unless that has
 * been done, and removes the copy.
 */
export function RemoveManuscript({ library, name, onProblem, onClose }: Removal) {
  const { stet, account, current, closeCurrent } = library;
  const isDeleted = library.deleted.includes(name);
  const remove = async () => {
    if (!isDeleted) await api(accountFor(account, name), "DELETE", pathOf(name, ""));
    if (name === current) await closeCurrent();
    for (const each of [name, commentsOf(name)]) await stet.discard(each);
    await forgetFallbacks(stet, account.subject, name);
    setNew(account, name, false);
  };
  const trash = async () => {
    await api(accountFor(account, name), "POST", pathOf(name, "/trash"));
    if (name === current) await closeCurrent();
  };
  const run = (action: () => Promise<void>) =>
    void action()
      .catch((error) => onProblem(error.message))
      .finally(library.refresh);
  if (!isDeleted && !library.isTrashed(name))
    return (
      <Dialog title={`Delete “${name}”?`} onClose={onClose}>
        <p>
          In the trash nobody can open it, but it can be brought back for a time. Deleting it for good erases its text,
          comments, versions and images from the server and this laptop, and cannot be undone.
        </p>
        <footer>
          <button class="primary" onClick={onClose}>
            Keep it
          </button>
          <button onClick={() => (onClose(), run(trash))}>Move to the trash</button>
          <button onClick={() => (onClose(), run(remove))}>Delete for good</button>
        </footer>
      </Dialog>
    );
  return (
    <Confirm
      title={`${isDeleted ? "Remove" : "Delete"} “${name}”?`}
      action={isDeleted ? "Remove for good" : "Delete for good"}
      onConfirm={() => run(remove)}
      onClose={onClose}
    >
      {isDeleted
        ? "The server no longer has it, so this laptop’s copy may be the last. To keep the text, open it and download it first."
        : "Its text, comments, versions and images will be erased from the server and this laptop. This cannot be undone."}
    </Confirm>
  );
}
