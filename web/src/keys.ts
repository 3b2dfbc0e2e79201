// The service makes a call only once for each key, so a call that is repeated must have the key that it had before.

/** The key of each change that has not succeeded yet, by what it asks. It may have been made all the same. */
const unanswered = new Map<string, string>();

/** @internal `fetch`, with the header `Idempotency-Key` on a change. */
export async function fetchOnce(url: string | URL, init: RequestInit): Promise<Response> {
  if ((init.method ?? "GET") === "GET") return fetch(url, init);
  // The service tells files apart by itself.
  const asked = JSON.stringify([init.method, url, typeof init.body === "string" && init.body]);
  const isRepeat = unanswered.has(asked);
  const key = unanswered.get(asked) ?? crypto.getRandomValues(new BigUint64Array(2)).join("-");
  unanswered.set(asked, key);
  const response = await fetch(url, { ...init, headers: { ...init.headers, "Idempotency-Key": key } });
  if (response.ok || (response.status < 500 && !isRepeat)) unanswered.delete(asked);
  return response;
}
