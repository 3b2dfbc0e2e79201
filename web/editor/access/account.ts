// Who is signed in. A link brings a token in its fragment, which never reaches a server or its logs.

import type { Listed } from "../../src/browser.js";
import { fetchApi } from "../../src/api.js";
import { fetchOnce } from "../../src/keys.js";
import {
  callWith,
  levelWith,
  limitTokens,
  hasExpired,
  higher,
  noteAnswer,
  payloadOf,
  readToken,
  tokenFor,
  type Level,
} from "../../src/token.js";

/**
 * A person, as the subject of their tokens. Each is one laptop, whatever their tokens grant today. A browser may hold
 * several, such as its owner and the guest of a shared link.
 */
export interface Account {
  subject: string;
  /** One for each link that they have opened, the newest first. */
  tokens: string[];
  /** The best of those for the manuscript in the address. It changes when the service refuses one. */
  readonly token: string;
  /** What they allow together. */
  grants: Record<string, Level>;
}

export interface Route {
  account?: Account;
  doc?: string;
  /** Set if the link's token could not be read. */
  broken?: boolean;
}

export const serviceUrl = new URL(".", location.href).href;

/** The key in localStorage of the accounts' tokens. */
export const tokensKey = "stet.tokens";

const storedTokens = (): string[] => JSON.parse(localStorage.getItem(tokensKey) ?? "[]");

/** The accounts in this browser, the last used first. */
export function accounts(doc = ""): Account[] {
  const stored = storedTokens();
  const subjects = new Set(stored.flatMap((token) => readToken(token)?.subject ?? []));
  return [...subjects].map((subject) =>
    accountOf(
      subject,
      stored.filter((token) => readToken(token)?.subject === subject),
      doc,
    ),
  );
}

function accountOf(subject: string, tokens: string[], doc: string): Account {
  // With only expired tokens, the writer can still work offline on what those allowed.
  const fresh = tokens.filter((token) => !hasExpired(token));
  const grants: Record<string, Level> = Object.create(null);
  for (const token of fresh.length > 0 ? fresh : tokens)
    for (const [pattern, level] of Object.entries(readToken(token)!.grants))
      grants[pattern] = higher(grants[pattern] ?? "none", level);
  return {
    subject,
    tokens,
    grants,
    get token() {
      return tokenFor(tokens, doc);
    },
  };
}

/** A link to read or comment shows a manuscript as it is, and the service refuses it the versions. */
export const seesVersions = ({ token }: Account, doc: string) =>
  !readToken(token)?.isGuest || !["read", "comment"].includes(levelWith(token, doc));

export const linkTo = (account: Pick<Account, "subject">, doc?: string) =>
  `#${new URLSearchParams({ as: account.subject, ...(doc && { doc }) })}`;

/** Who and what the address is for. */
export function addressed(): { token: string | null; doc?: string; subject?: string } {
  const params = new URLSearchParams(location.hash.slice(1));
  const [token, doc, known] = [params.get("token"), params.get("doc") || undefined, accounts()];
  const subject = token
    ? readToken(token)?.subject
    : (known.find(({ subject }) => subject === params.get("as")) ?? known[0])?.subject;
  return { token, doc, subject };
}

/** Reads the address. A token in it is stored, and taken out so that it is not passed on by mistake. */
export function route(): Route {
  const [{ token, doc, subject }, known] = [addressed(), accounts()];
  if (subject === undefined) return { broken: !!token };

  const theirs = known.find((account) => account.subject === subject)?.tokens ?? [];
  // Anybody can make a link with any subject. So until the service has taken its token, that pushes out no other.
  const all = [...new Set(token ? [token, ...theirs] : theirs)];
  const fitting = limitTokens(all);
  const hasRoom = theirs.every((old) => fitting.includes(old) || hasExpired(old));
  const tokens = hasRoom ? fitting : limitTokens(theirs);
  if (all.length > 1) void tryTokens(subject, all, hasRoom ? undefined : token);
  const others = known.filter((account) => account.subject !== subject).flatMap((account) => account.tokens);
  localStorage.setItem(tokensKey, JSON.stringify([...tokens, ...others]));
  history.replaceState(null, "", linkTo({ subject }, doc));
  return { account: accountOf(subject, tokens, doc ?? ""), doc };
}

/** Asks the service about a person's tokens, and puts those that it takes first. One of them may be waiting for room. */
async function tryTokens(subject: string, tokens: string[], waiting?: string | null) {
  const isTaken = async (token: string) => {
    const response = await fetchApi(serviceUrl, "manuscripts?limit=1&prefix=%00", {
      headers: { Authorization: `Bearer ${token}` },
    });
    noteAnswer(token, response.status);
    return response.ok;
  };
  const answers = await Promise.all(
    tokens.map(async (token) => !hasExpired(token) && isTaken(token).catch(() => false)),
  );
  const stored = storedTokens(); // they may have been renewed or signed out meanwhile
  const theirs = stored.filter((token) => readToken(token)?.subject === subject);
  const newer = theirs.filter((token) => !tokens.includes(token));
  const taken = tokens.filter((token, i) => answers[i] && (theirs.includes(token) || token === waiting));
  const ordered = limitTokens([...newer, ...taken, ...theirs]);
  if (ordered.join() !== theirs.join()) store([...ordered, ...stored.filter((token) => !theirs.includes(token))]);
}

/** Tells this tab too, as the browser tells others. */
function store(tokens: string[]) {
  localStorage.setItem(tokensKey, JSON.stringify(tokens));
  dispatchEvent(new StorageEvent("storage", { key: tokensKey }));
}

/** Stores the provider's token in place of its last one for that person. */
export function replaceProviderToken(token: string) {
  const { subject } = readToken(token)!;
  const isReplaced = (old: string) => readToken(old)?.subject === subject && readToken(old)?.isFromProvider;
  const kept = accounts().flatMap(({ tokens }) => tokens.filter((old) => !isReplaced(old)));
  store([token, ...kept]);
}

const linksPrefix = (subject: string) => `stet.links.[${JSON.stringify(subject)},`;

/** The key in localStorage of the links to a manuscript that somebody has given away. See share.tsx. */
export const linksKey = ({ subject }: Account, doc: string) => `${linksPrefix(subject)}${JSON.stringify(doc)}]`;

/** Removes a person's tokens, and the links that they have shared, whether those were only copied here or opened too. */
export function forgetTokens(subject: string) {
  const subjects = [subject, `guest of ${subject}`];
  for (const key of Object.keys(localStorage))
    if (subjects.some((each) => key.startsWith(linksPrefix(each)))) localStorage.removeItem(key);
  store(accounts().flatMap((account) => (subjects.includes(account.subject) ? [] : account.tokens)));
}

/** Stores a link under a guest's name in the place of the one that was traded for it, if that is still there. Earlier trades go. */
export function replaceToken(old: string, fresh: string) {
  const [stored, { sub, jti }] = [storedTokens(), payloadOf(fresh)];
  const isSameLink = (token: string) => jti && payloadOf(token).jti === jti && payloadOf(token).sub === sub;
  const isOutdated = (token: string) => stored.includes(old) && readToken(token) && isSameLink(token);
  store(stored.flatMap((token) => (token === old ? fresh : isOutdated(token) ? [] : token)));
}

/** The key in localStorage of the name that a guest goes by. See guest.tsx. */
export const guestNameKey = ({ subject }: Account) => `stet.guest.${JSON.stringify(subject)}`;

/** Takes "Maria (guest of Ann)" apart. A link of release 1.0 or 1.1 has only the host's part. */
export function parseGuestName(name: string): { own: string; host: string } {
  const [, own = "", host = name] = /^([^()]+) \((guest of .*)\)$/s.exec(name) ?? [];
  return { own, host };
}

export function writerName(account: Account): string {
  const { name = "", isGuest } = readToken(account.token) ?? {};
  const own = isGuest && localStorage.getItem(guestNameKey(account));
  return own ? `${own} (${parseGuestName(name).host})` : name || "Anonymous";
}

const newKey = (account: Account, doc: string) => `stet.new.${JSON.stringify([account.subject, doc])}`;

/** A manuscript that the writer has just made is blank, not missing, even before the server has heard of it. */
export const isNew = (account: Account, doc: string) => localStorage.getItem(newKey(account, doc)) !== null;

export function setNew(account: Account, doc: string, isNew: boolean) {
  if (isNew) localStorage.setItem(newKey(account, doc), "");
  else localStorage.removeItem(newKey(account, doc));
}

export { pathOf } from "../../src/paths.js";

/** Calls the HTTP API. */
export async function api(
  account: Pick<Account, "token">,
  method: string,
  path: string,
  body?: unknown,
  more: Record<string, string> = {},
): Promise<Response> {
  const sent = body instanceof Blob ? body : JSON.stringify(body);
  const call = (token: string) => {
    const headers = { ...more, Authorization: `Bearer ${token}`, "Content-Type": "application/json" };
    return fetchOnce(serviceUrl, path, { method, headers, body: sent });
  };
  const response = await callWith(() => account.token, call).catch(() => {
    throw new Error("The server cannot be reached. Try again when you are online.");
  });
  if (response.ok) return response;
  throw new ApiError(response.status, await response.json().catch(() => ({})));
}

/** An answer that is not a success. Its cause is the status. */
export class ApiError extends Error {
  readonly answer: object;

  constructor(status: number, answer: { error?: string }) {
    super(answer.error ?? `The server answered ${status}.`, { cause: status });
    this.answer = answer;
  }
}

/** The names that the server lists for a person, or those in the trash. Tokens that grant the same are asked about once. */
export async function listOnServer(
  account: Account,
  trashed = false,
): Promise<{ listed: Listed[]; isPartial: boolean }> {
  const byGrants = new Map<string, string>();
  for (const token of account.tokens.toReversed())
    if (!hasExpired(token) || token === account.tokens[0])
      byGrants.set(JSON.stringify(readToken(token)!.grants), token);
  const tokens = [...byGrants].filter(([grants]) => !trashed || grants.includes('"admin"')).map(([, token]) => token);
  const lists = await Promise.allSettled(tokens.map((token) => listWith(token, trashed)));
  return {
    listed: lists.flatMap((list) => (list.status === "fulfilled" ? list.value : [])),
    isPartial: lists.some((list) => list.status === "rejected" && !(list.reason.cause < 500)),
  };
}

/** Up to about a thousand. */
async function listWith(token: string, trashed: boolean): Promise<Listed[]> {
  const listed: Listed[] = [];
  for (let after = ""; ;) {
    const { manuscripts, next } = await (
      await api({ token }, "GET", `manuscripts?${new URLSearchParams({ after, ...(trashed && { trashed: "true" }) })}`)
    ).json();
    for (const { erase_time: eraseTime, ...row } of manuscripts) listed.push({ ...row, eraseTime });
    if (!(after = next) || listed.length >= 1000) return listed;
  }
}

/** For how long the service keeps history for a laptop that has only looked at a manuscript, and is silent. */
export const pinExpiryDays = 30;

/** The most comments that are shown on one character. Thousands of them would hang the page. */
export const markLimit = 64;
