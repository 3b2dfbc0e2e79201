import { Cloud, Pencil, Plus } from "lucide";
import { useEffect, useState } from "preact/hooks";
import type { Stet, Summary } from "../src/browser.js";
import { levelOn } from "../src/token.js";
import { accounts, linkTo, listOnServer, setNew, writerName, type Account } from "./account.js";
import { GuestNamePrompt, isGuest } from "./guest.js";
import { SignOut } from "./sign-in.js";
import { isComments } from "./threads.js";
import { Avatar, Icon, listen, plural, Prompt, Tool } from "./ui.js";
import type { Unsent } from "./unsent.js";

export function Sidebar({
  stet,
  account,
  unsent = [],
  current,
  onChoose,
}: {
  stet: Stet;
  account: Account;
  unsent?: Unsent[];
  current?: string;
  onChoose(): void;
}) {
  const [held, setHeld] = useState<Summary[]>([]);
  const [remote, setRemote] = useState<string[]>([]);
  const [asking, setAsking] = useState<"new" | "name">();
  useEffect(() => {
    const refresh = () => void stet.list().then(setHeld, () => {});
    const timer = setInterval(refresh, 2000);
    refresh();
    const ask = () => void listOnServer(account).then(setRemote, () => {}); // offline, the list is what this laptop holds
    const stop = listen(window, "focus", ask); // the writer may be back from importing one
    ask();
    return () => (clearInterval(timer), stop());
  }, [current, account.tokens[0]]);

  const named = (a: Account) => Object.keys(a.grants).filter((name) => !name.endsWith("*") && !isComments(name));
  const names = [
    ...new Set([...held.map(({ name }) => name), ...remote, ...named(account), ...(current ? [current] : [])]),
  ];
  const prefix = Object.entries(account.grants)
    .find(([name, level]) => name.endsWith("*") && ["write", "admin"].includes(level))?.[0]
    .slice(0, -1);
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
    const all = [...new Set([...named(other), ...waiting])];
    return all.length > 0 ? all : [""];
  };

  const create = (name: string) => {
    if (!name || isComments(name)) return "Give it a name that does not end in “/comments”.";
    if (!["write", "admin"].includes(levelOn(account, name)))
      return `Your link lets you make only names that start with “${prefix}”.`;
    if (!names.includes(name)) setNew(account, name, true);
    location.hash = linkTo(account, name);
  };

  return (
    <nav class="sidebar" aria-label="Manuscripts">
      <a class="brand" href={linkTo(account)}>
        <img src="icon.svg" alt="" width="22" /> Stet
      </a>
      <h2>
        Manuscripts
        {prefix !== undefined && <Tool icon={Plus} label="New manuscript" onClick={() => setAsking("new")} />}
      </h2>
      <ul>
        {names
          .filter((name) => !isComments(name))
          .sort((a, b) => a.localeCompare(b))
          .map((name) => {
            const local = held.find((summary) => summary.name === name && !summary.missing);
            return (
              <li key={name}>
                <a href={linkTo(account, name)} aria-current={name === current} onClick={onChoose}>
                  <span>{name}</span>
                  {name !== current && !local && (
                    <i title="Not on this laptop yet">
                      <Icon of={Cloud} />
                    </i>
                  )}
                  {name !== current && badge(account.subject, name)}
                </a>
              </li>
            );
          })}
      </ul>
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
      {asking === "new" && (
        <Prompt
          title="New manuscript"
          label="Name"
          value={prefix}
          action="Create"
          onSubmit={create}
          onClose={() => setAsking(undefined)}
        />
      )}
    </nav>
  );
}
