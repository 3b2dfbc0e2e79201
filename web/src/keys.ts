// The service makes a call only once for each key, so a call that is repeated must have the key that it had before.

import { fetchApi, type Call } from "./api.js";

interface Try {
  key: string;
  /** Calls with the same one undo each other. */
  target: string;
  time: number;
}

/** Each change that has not succeeded yet, by what it asks, the oldest first. It may have been made all the same. */
const unanswered = new Map<string, Try>();

/** After so long without a try, asking the same is a new call. */
const keyLifetime = 24 * 60 * 60 * 1000;

const targetOf = (url: string) => url.replace(/\/(content\?.*|versions\/\d+\/(restore|revert))$/, "/content");

/** @internal `fetchApi`, with the header `Idempotency-Key` on a change. */
export async function fetchOnce(service: string, path: string, init: Call): Promise<Response> {
  if ((init.method ?? "GET") === "GET") return fetchApi(service, path, init);
  const url = `${service} ${path}`;
  for (const [asked, { time }] of unanswered) if (Date.now() - time > keyLifetime) unanswered.delete(asked);
  // The service tells files apart by itself.
  const asked = JSON.stringify([init.method, url, typeof init.body === "string" && init.body]);
  const [earlier, target] = [unanswered.get(asked), targetOf(url)];
  const key = earlier?.key ?? crypto.getRandomValues(new BigUint64Array(2)).join("-");
  unanswered.set(asked, { key, target, time: Date.now() });
  const response = await fetchApi(service, path, { ...init, headers: { ...init.headers, "Idempotency-Key": key } });
  // The caller has gone on from its earlier calls, so to ask for one of those again is to go back to it.
  for (const [other, tried] of response.ok && unanswered.has(asked) ? unanswered : []) {
    if (other === asked) break;
    if (tried.target === target && (init.method !== "POST" || target.endsWith("/content"))) unanswered.delete(other);
  }
  if (response.ok || (response.status < 500 && !earlier)) unanswered.delete(asked);
  return response;
}
