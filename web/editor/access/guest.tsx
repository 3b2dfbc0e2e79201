// A guest's own name. One link may be sent to several people, and each must be an author of their own, or one could
// erase what another has suggested. So each browser takes a name, and trades its links for the same under that name.

import { useEffect, useState } from "preact/hooks";
import { X } from "lucide";
import { readToken } from "../../src/token.js";
import { api, guestNameKey, parseGuestName, replaceToken, writerName, type Account } from "./account.js";
import { newId } from "../../src/threads.js";
import { Prompt, Tool } from "../ui.js";

const isVisitor = (name: string) => /^(Visitor \w{4})?$/.test(name);

export const isGuest = (account: Account) => account.tokens.some((token) => readToken(token)?.isGuest);

/** A name that the guest has given stays. Otherwise they take that which a link gives them, or make one up. */
export function useGuestName(account: Account) {
  const key = guestNameKey(account);
  if (isGuest(account) && isVisitor(localStorage.getItem(key) ?? "")) {
    const given = account.tokens.map((token) => parseGuestName(readToken(token)!.name).own);
    const fallback = localStorage.getItem(key) ?? `Visitor ${newId().slice(-4).toUpperCase()}`;
    localStorage.setItem(key, given.find((name) => !isVisitor(name)) ?? fallback);
  }
  const name = isGuest(account) && localStorage.getItem(key);
  useEffect(() => {
    if (!name) return;
    const misnamed = account.tokens.filter((token) => parseGuestName(readToken(token)!.name).own !== name);
    // Offline, or with a link that no longer works, the old token stays.
    void Promise.all(
      misnamed.map((token) =>
        rename(token, name).then(
          (fresh) => [token, fresh],
          () => [],
        ),
      ),
    ).then((pairs) => pairs.forEach(([old, fresh]) => old && replaceToken(old, fresh)));
  }, [name, account.tokens.join()]);
}

const rename = async (token: string, name: string): Promise<string> =>
  (await (await api({ token }, "POST", "guest", { name })).json()).token;

export function GuestNamePrompt({ account, onClose }: { account: Account; onClose(): void }) {
  const { own } = parseGuestName(writerName(account));
  const submit = async (name: string) => {
    const [old, fresh] = [account.token, await rename(account.token, name)];
    localStorage.setItem(guestNameKey(account), parseGuestName(readToken(fresh)!.name).own);
    replaceToken(old, fresh);
  };
  return (
    <Prompt
      title="Your name"
      label="Others see it on your cursor, comments and suggestions"
      value={isVisitor(own) ? "" : own}
      action="Save"
      onSubmit={submit}
      onClose={onClose}
    />
  );
}

/** Asks a guest who has no name yet for one. It does not stand in their way. */
export function GuestBanner({ account }: { account: Account }) {
  const [state, setState] = useState<"asking" | "dismissed">();
  if (state === "dismissed" || !isGuest(account) || !isVisitor(parseGuestName(writerName(account)).own)) return null;
  return (
    <div class="notice guest">
      <p>Others see you as “{writerName(account)}”.</p>
      <button onClick={() => setState("asking")}>Give your name</button>
      <Tool icon={X} label="Not now" onClick={() => setState("dismissed")} />
      {state === "asking" && <GuestNamePrompt account={account} onClose={() => setState(undefined)} />}
    </div>
  );
}
