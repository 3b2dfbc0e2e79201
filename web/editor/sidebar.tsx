import { ArchiveRestore, Cloud, Pencil, Plus, Trash2 } from "lucide";
import { useState } from "preact/hooks";
import { levelOn } from "../src/token.js";
import { accounts, linkTo, writerName, type Account } from "./access/account.js";
import { GuestNamePrompt, isGuest } from "./access/guest.js";
import { grantedByName, NewManuscript, prefixFor, RemoveManuscript, type Library } from "./library.js";
import { SignOut } from "./access/sign-in.js";
import { Avatar, Icon, plural, Tool } from "./ui.js";
import type { Unsent } from "./sync/unsent.js";

export function Sidebar({ library, unsent = [], onChoose }: { library: Library; unsent?: Unsent[]; onChoose(): void }) {
  const { account, current } = library;
  const [asking, setAsking] = useState<"new" | "name">();
  const [doomed, setDoomed] = useState<string>();
  const [problem, setProblem] = useState("");
  const others = accounts().filter(({ subject }) => subject !== account.subject);
  const badge = (subject: string, name: string) => {
    const waiting = unsent.find((entry) => entry.subject === subject && entry.name === name)?.waiting;
    return (
      waiting && (
        <i class="waiting" title={`${plural(waiting, "edit")} waiting`}>
          {waiting}
        </i>
      )
    );
  };
  /** Another account's manuscripts, as far as they are known without starting its laptop. */
  const namesOf = (other: Account) => {
    const waiting = unsent.filter(({ subject }) => subject === other.subject).map(({ name }) => name);
    const all = [...new Set([...grantedByName(other), ...waiting])];
    return all.length > 0 ? all : [""];
  };

  const bringBack = (name: string) => {
    setProblem("");
    library.stet
      .untrash(name)
      .then(library.refresh, (error) => setProblem(`It is still in the trash (${error.message}).`));
  };

  const entry = (name: string) => {
    const isOnlyCopy = library.deleted.includes(name) || library.heldInTrash.includes(name);
    return (
      <li key={name}>
        <a href={linkTo(account, name)} aria-current={name === current} onClick={onChoose}>
          <span title={name}>{library.titleOf(name)}</span>
          {name !== current && !library.isHeld(name) && (
            <i title="Not on this laptop yet">
              <Icon of={Cloud} />
            </i>
          )}
          {name !== current && badge(account.subject, name)}
        </a>
        {(isOnlyCopy || levelOn(account, name) === "admin") && (
          <Tool
            icon={Trash2}
            label={isOnlyCopy ? "Remove this copy" : "Delete this manuscript"}
            onClick={() => (setProblem(""), setDoomed(name))}
          />
        )}
      </li>
    );
  };

  return (
    <nav class="sidebar" aria-label="Manuscripts">
      <a class="brand" href={linkTo(account)}>
        <img src="icon.svg" alt="" width="22" /> Stet
      </a>
      <h2>
        Manuscripts
        {prefixFor(account) !== undefined && (
          <Tool icon={Plus} label="New manuscript" onClick={() => setAsking("new")} />
        )}
      </h2>
      <ul>{library.names.map(entry)}</ul>
      {problem && (
        <p class="problem" role="alert">
          {problem}
        </p>
      )}
      {library.trashed.length > 0 && (
        <details class="trash">
          <summary>Trash</summary>
          <ul>
            {library.trashed.map(({ name, eraseTime }) => (
              <li key={name}>
                <span title={`${name} will be erased on ${new Date(eraseTime!).toLocaleDateString()}`}>
                  {library.titleOf(name)}
                </span>
                <Tool icon={ArchiveRestore} label="Bring it back" onClick={() => bringBack(name)} />
                <Tool icon={Trash2} label="Delete it for good" onClick={() => (setProblem(""), setDoomed(name))} />
              </li>
            ))}
          </ul>
        </details>
      )}
      {library.heldInTrash.length > 0 && (
        <details>
          <summary>In the trash, but on this laptop</summary>
          <ul>{library.heldInTrash.map(entry)}</ul>
        </details>
      )}
      {library.deleted.length > 0 && (
        <details>
          <summary>Deleted, but on this laptop</summary>
          <ul>{library.deleted.map(entry)}</ul>
        </details>
      )}
      {others.length > 0 && <h2>Through other links</h2>}
      <ul>
        {others.flatMap((other) =>
          namesOf(other).map((name) => (
            <li key={`${other.subject} ${name}`}>
              <a href={linkTo(other, name)} title={`As ${other.subject}`}>
                <span>{name || `${other.subject}’s manuscripts`}</span>
                {badge(other.subject, name) || (levelOn(other, name) === "read" && <i>read</i>)}
              </a>
            </li>
          )),
        )}
      </ul>
      <div class="writer" title={`Signed in as ${account.subject}`}>
        <Avatar name={writerName(account)} /> <span>{writerName(account)}</span>
        {isGuest(account) && <Tool icon={Pencil} label="Change your name" onClick={() => setAsking("name")} />}
        <SignOut account={account} />
      </div>
      {asking === "name" && <GuestNamePrompt account={account} onClose={() => setAsking(undefined)} />}
      {asking === "new" && <NewManuscript library={library} onClose={() => setAsking(undefined)} />}
      {doomed !== undefined && (
        <RemoveManuscript library={library} name={doomed} onProblem={setProblem} onClose={() => setDoomed(undefined)} />
      )}
    </nav>
  );
}
