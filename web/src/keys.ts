// The service makes a call only once for each key, so a call that is repeated must have the key that it had before.
// Any later write to the same manuscript ends that. The Go twin is internal/unanswered.

import { fetchApi, type Call } from "./api.js";
import { pathOf } from "./paths.js";

interface Try {
  key: string;
  /** The manuscript that it writes to, or else its path. */
  target: string;
  /** When it was last tried, by the clock. */
  time: number;
  /** When its first try began, and when its last failed, in `ticks`. The latter is Infinity while one is under way. */
  began: number;
  failed: number;
}

let ticks = 0;

/** Each change that has not succeeded yet, by what it asks. It may have been made all the same. */
const unanswered = new Map<string, Try>();

/** After so long without a try, asking the same is a new call. */
const keyLifetime = 24 * 60 * 60 * 1000;

/** The path of the manuscript that a call writes to, if any. */
function writtenBy(path: string, { body }: Call): string | undefined {
  const [, book, rest = ""] = /^(manuscripts\/[^/?]+)(.*)/.exec(path) ?? [];
  const asked = () => (typeof body === "string" ? JSON.parse(body) : {});
  if (rest === "/copy") return pathOf(asked().to);
  const onlyReads = ["/share", "/cut", "/anchors/find"].includes(rest) || (rest.endsWith("/revert") && asked().dry_run);
  return onlyReads ? undefined : book;
}

const archiveWatchers = new Set<() => void>();

/** @internal Calls back whenever a change is saved that the service's archive is not known to have, until it is stopped. */
export function onNotArchived(watcher: () => void): () => void {
  archiveWatchers.add(watcher);
  return () => void archiveWatchers.delete(watcher);
}

/** @internal `fetchApi`, with the header `Idempotency-Key` on a change. */
export async function fetchOnce(service: string, path: string, init: Call): Promise<Response> {
  if ((init.method ?? "GET") === "GET") return fetchApi(service, path, init);
  for (const [asked, { time }] of unanswered) if (Date.now() - time > keyLifetime) unanswered.delete(asked);
  // The service tells files apart by itself.
  const asked = JSON.stringify([init.method, service, path, typeof init.body === "string" && init.body]);
  const earlier = unanswered.get(asked);
  const target = `${service} ${writtenBy(path, init) ?? (init.method === "POST" ? asked : path)}`;
  const key = earlier?.key ?? crypto.getRandomValues(new BigUint64Array(2)).join("-");
  const mine: Try = { key, target, time: Date.now(), began: earlier?.began ?? ++ticks, failed: Infinity };
  unanswered.set(asked, mine);
  let isRefused = false;
  try {
    const response = await fetchApi(service, path, { ...init, headers: { ...init.headers, "Idempotency-Key": key } });
    if (response.headers.get("Stet-Archived") === "false") for (const watcher of archiveWatchers) watcher();
    isRefused = !response.ok && response.status < 500;
    if (response.ok || (isRefused && !earlier) || (await onlyLacksArchive(response))) unanswered.delete(asked);
    return response;
  } finally {
    mine.failed = ++ticks;
    // The caller has gone on from those that had failed, so to ask for one of them again is to go back to it.
    for (const [other, tried] of isRefused ? [] : unanswered)
      if (tried.target === target && tried.failed < mine.began) unanswered.delete(other);
  }
}

async function onlyLacksArchive(response: Response): Promise<boolean> {
  if (response.status !== 503) return false;
  const answer = await response
    .clone()
    .json()
    .catch(() => undefined);
  return answer?.code === "not_archived";
}
