// Who is signed in. A link brings a token in its fragment, which never reaches a server or its logs.

import { readToken, type Claims } from "../src/token.js";

/** A browser may hold several tokens, such as its owner's and that of a shared link. Each is a laptop of its own. */
export interface Account extends Claims {
  id: string;
  token: string;
}

export interface Route {
  account?: Account;
  doc?: string;
  /** Set if the link's token could not be read. */
  broken?: boolean;
}

function parse(token: string): Account | undefined {
  const claims = readToken(token);
  if (!claims) return undefined;
  // A renewed token must find the unsent edits of the one before, so the id depends only on who, where and whether it writes.
  const key = JSON.stringify([
    claims.subject,
    Object.keys(claims.grants).sort(),
    Object.values(claims.grants).every((level) => level === "read"),
  ]);
  const id = [...key]
    .reduce((h, c) => BigInt.asUintN(48, (h ^ BigInt(c.codePointAt(0)!)) * 0x100000001b3n), 0n)
    .toString(36);
  return { ...claims, id, token };
}

/** The accounts in this browser, the last used first. */
export function accounts(): Account[] {
  return (JSON.parse(localStorage.getItem("stet.tokens") ?? "[]") as string[]).flatMap((token) => parse(token) ?? []);
}

export const linkTo = (account: Account, doc?: string) =>
  `#${new URLSearchParams({ as: account.id, ...(doc && { doc }) })}`;

/** Reads the address. A token in it is stored, and taken out so that it is not passed on by mistake. */
export function route(): Route {
  const params = new URLSearchParams(location.hash.slice(1));
  const [token, doc, known] = [params.get("token"), params.get("doc") || undefined, accounts()];
  const account = token ? parse(token) : (known.find(({ id }) => id === params.get("as")) ?? known[0]);
  if (!account) return { broken: !!token };
  localStorage.setItem(
    "stet.tokens",
    JSON.stringify([account, ...known.filter(({ id }) => id !== account.id)].map((a) => a.token)),
  );
  history.replaceState(null, "", linkTo(account, doc));
  return { account, doc };
}

export const writerName = (account: Account) => localStorage.getItem("stet.name") || account.subject || "Anonymous";
export const setWriterName = (name: string) => localStorage.setItem("stet.name", name);

/** The HTTP API's path for something about a manuscript. */
export const pathOf = (doc: string, rest = "") => `manuscripts/${encodeURIComponent(doc)}${rest}`;

/** Calls the HTTP API. */
export async function api(account: Account, method: string, path: string, body?: unknown): Promise<Response> {
  const headers = { Authorization: `Bearer ${account.token}`, "Content-Type": "application/json" };
  const response = await fetch(`v1/${path}`, { method, headers, body: JSON.stringify(body) }).catch(() => {
    throw new Error("The server cannot be reached. Try again when you are online.");
  });
  if (response.ok) return response;
  throw new Error((await response.json().catch(() => ({}))).error ?? `The server answered ${response.status}.`);
}

/** The names that the server lists, up to about a thousand. */
export async function listOnServer(account: Account): Promise<string[]> {
  const names: string[] = [];
  for (let after = ""; ;) {
    const { manuscripts, next } = await (
      await api(account, "GET", `manuscripts?${new URLSearchParams({ after })}`)
    ).json();
    for (const { name } of manuscripts) names.push(name);
    if (!(after = next) || names.length >= 1000) return names;
  }
}
