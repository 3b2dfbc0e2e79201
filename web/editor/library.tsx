// Which manuscripts a person has, on this laptop and on the server, and making and deleting them.

import { useEffect, useState } from "preact/hooks";
import type { Listed, Stet, Summary } from "../src/browser.js";
import { levelOn, tokenFor } from "../src/token.js";
import { api, ApiError, isNew, linkTo, listOnServer, pathOf, setNew, type Account } from "./access/account.js";
import { forgetFallbacks } from "./sync/fallbacks.js";
import { commentsOf, isComments } from "../src/threads.js";
import { Confirm, Dialog, listen, plural, Prompt } from "./ui.js";

/** The manuscripts that an account's tokens grant by name. */
export const grantedByName = ({ grants }: Account) =>
  Object.keys(grants).filter((name) => !name.endsWith("*") && !isComments(name));

/** The server is asked every few seconds whether so many of this laptop's manuscripts have left the trash. */
const watchedInTrash = 5;

export type Library = ReturnType<typeof useLibrary>;

/** Offline, the names are those that this laptop holds, and none is known to be deleted. */
export function useLibrary(
  stet: Stet,
  account: Account,
  current: string | undefined,
  closeCurrent: () => Promise<void>,
) {
  const [held, setHeld] = useState<Summary[]>([]);
  const [server, setServer] = useState({
    listed: [] as Listed[],
    trashed: [] as Listed[],
    absent: new Map<string, Absence>(),
  });
  const [changes, setChanges] = useState(0);
  useEffect(() => {
    let isLatest = true;
    const refresh = () => void stet.list().then(setHeld, () => {});
    let askAgainAt = Infinity;
    let inTrash: string[] = [];
    const timer = setInterval(() => (refresh(), performance.now() > askAgainAt && ask()), 2000);
    const trashTimer = setInterval(async () => {
      for (const name of inTrash) if ((await absenceOf(account, name)) !== "trashed") return ask();
    }, 5000);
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
      const answers = await Promise.all(unlisted.map((name) => absenceOf(account, name)));
      const absent = new Map(unlisted.flatMap((name, i) => (answers[i] ? [[name, answers[i]] as const] : [])));
      if (!isLatest) return;
      inTrash = unlisted.filter((name) => absent.get(name) === "trashed").slice(0, watchedInTrash);
      setServer({ listed, trashed, absent });
    };
    const ask = () => void look().catch(() => {});
    const stop = listen(window, "focus", ask); // the writer may be back from importing one
    ask();
    return () => ((isLatest = false), clearInterval(timer), clearInterval(trashTimer), stop());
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
    names: names.filter((name) => !server.absent.has(name)),
    /** Those that the server has deleted. A laptop keeps its copy until its writer removes that. */
    deleted: names.filter((name) => server.absent.get(name) === "deleted"),
    /** This laptop's copies of those in the trash that this account may not bring back. */
    heldInTrash: names.filter((name) => server.absent.get(name) === "trashed"),
    /** Those in the trash that this account may bring back. */
    trashed: server.trashed,
    isTrashed,
    titleOf,
    isHeld: (name: string) => held.some((summary) => summary.name === name && !summary.missing),
    /** How many edits of a manuscript and its comments only this laptop has. */
    unsentOf: (name: string) =>
      held.filter((one) => [name, commentsOf(name)].includes(one.name)).reduce((sum, one) => sum + one.waiting, 0),
    refresh: () => setChanges((n) => n + 1),
  };
}

const accountFor = ({ tokens }: Account, name: string) => ({ token: tokenFor(tokens, name) });

type Absence = "deleted" | "trashed";

/** Asks why a name has no manuscript in use. It is undefined if it has one, or the server does not soon say. */
const absenceOf = (account: Account, name: string): Promise<Absence | undefined> =>
  new Promise((resolve) => {
    const timer = setTimeout(resolve, 10_000, undefined);
    void api(accountFor(account, name), "GET", pathOf(name, ""))
      .then(
        () => undefined,
        (error): Absence | undefined => {
          if (!(error instanceof ApiError) || error.cause !== 404) return undefined;
          return "code" in error.answer && error.answer.code === "in_trash" ? "trashed" : "deleted";
        },
      )
      .then(resolve)
      .finally(() => clearTimeout(timer));
  });

/** What a name must start with, if the account may make manuscripts at all. */
export const prefixFor = ({ grants }: Account) =>
  Object.entries(grants)
    .find(([name, level]) => name.endsWith("*") && ["write", "admin"].includes(level))?.[0]
    .slice(0, -1);

/** The service takes 200 bytes, and the name of a manuscript's comments must fit too. */
const longestName = 200 - commentsOf("").length;

const nameInTrash =
  "The trash has a manuscript of that name. Choose another, or have that one brought back or deleted for good.";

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
    if (isTrashed(name)) return nameInTrash;
    if (deleted.includes(name)) return "This laptop has a deleted manuscript of that name. Remove that first.";
    // What is typed under that name would end up in the other manuscript, once that is back.
    return absenceOf(account, name).then((absence) => {
      if (absence === "trashed") throw new Error(nameInTrash);
      if (!names.includes(name)) setNew(account, name, true);
      location.hash = linkTo(account, name);
    });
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
  const isOnlyCopy = isDeleted || library.heldInTrash.includes(name);
  const [fromTrash] = useState(library.isTrashed(name)); // somebody may have brought it back since it was listed
  const remove = async () => {
    if (!isOnlyCopy) await api(accountFor(account, name), "DELETE", pathOf(name, fromTrash ? "?trashed=true" : ""));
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
  if (!isOnlyCopy && !fromTrash)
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
  const unsent = library.unsentOf(name);
  return (
    <Confirm
      title={`${isOnlyCopy ? "Remove" : "Delete"} “${name}”?`}
      action={isOnlyCopy ? "Remove for good" : "Delete for good"}
      onConfirm={() => run(remove)}
      onClose={onClose}
    >
      {isDeleted
        ? "The server no longer has it, so this laptop’s copy may be the last. To keep the text, open it and download it first."
        : isOnlyCopy
          ? "It is in the server’s trash, from which an admin can bring it back."
          : "Its text, comments, versions and images will be erased from the server and this laptop. This cannot be undone."}
      {unsent > 0 && ` This laptop has ${plural(unsent, "edit")} that the server lacks, which would be lost.`}
    </Confirm>
  );
}
