// A call of the HTTP API may take any time, as long as bytes keep moving. It is given up after a silence, and sooner if the
// laptop has connected anew meanwhile, since that suggests a change of network. The Go twin is client/progress.go.
//
// But the system's buffers take bytes in bursts, so a very slow link can look silent. So each call that is given up doubles
// the patience, and each image that passes halves it.
//
// After a silence the idle connections may be dead too, and a page cannot close them. So until the service has answered
// again, a call is given up sooner, and that doubles nothing.

import { isFromService, markHeader } from "../api.js";

type Bytes = Uint8Array<ArrayBuffer>;

const [silentFor, silentIfMoved] = [30, 5]; // seconds
const maxDoublings = 6;
const pooledConnections = 6; // that a browser keeps to one server
const piece = 16 << 10;

interface Call {
  method: string;
  headers: Record<string, string>;
  body?: Bytes;
  signal: AbortSignal;
}

export class Transfers {
  #connections = 0;
  #doublings = 0;
  /** Calls that were given up since the last answer. */
  #silences = 0;

  /** Says that the laptop has connected anew. */
  reconnected(): void {
    this.#connections++;
  }

  /** Says that a whole image has passed. */
  passed(): void {
    this.#doublings = Math.max(this.#doublings - 1, 0);
  }

  /** Like `fetch`, but resolves only when the whole answer is here. */
  async fetch(url: URL, call: Call): Promise<Response> {
    const [connections, doublings, silences] = [this.#connections, this.#doublings, this.#silences];
    const giveUp = new AbortController();
    let silence = 0;
    const watch = setInterval(() => {
      const usual = connections === this.#connections ? silentFor : silentIfMoved;
      const patience = silences > 0 ? silentIfMoved * Math.max(1, silences - pooledConnections) : usual << doublings;
      if (++silence <= patience) return;
      if (silences === 0) this.#doublings = Math.min(doublings + 1, maxDoublings);
      this.#silences = silences + 1;
      giveUp.abort(new Error("the server has gone silent"));
    }, 1000);
    try {
      const send = call.body && isBrowser() ? sendByRequest : sendByFetch;
      const signal = AbortSignal.any([call.signal, giveUp.signal]);
      const response = await send(url, { ...call, signal }, () => (silence = 0));
      this.#silences = 0;
      return response;
    } finally {
      clearInterval(watch);
    }
  }
}

// A DOM that is emulated under Node has no workers.
const isBrowser = () => typeof XMLHttpRequest === "function" && typeof Worker === "function";

const answerOf = (parts: BlobPart[], status: number, mark: string | null) =>
  new Response(status === 204 ? null : new Blob(parts), { status, headers: mark ? { [markHeader]: mark } : {} });

/** A browser's `fetch` says nothing of an upload's progress. */
function sendByRequest(url: URL, { method, headers, body, signal }: Call, moved: () => void): Promise<Response> {
  return new Promise((resolve, reject) => {
    signal.throwIfAborted();
    const request = new XMLHttpRequest();
    request.open(method, url);
    request.responseType = "arraybuffer";
    for (const [name, value] of Object.entries(headers)) request.setRequestHeader(name, value);
    request.upload.onprogress = request.onprogress = moved;
    request.onload = () => resolve(answerOf([request.response], request.status, request.getResponseHeader(markHeader)));
    request.onerror = request.onabort = () => reject(signal.reason ?? new Error("the server cannot be reached"));
    signal.addEventListener("abort", () => request.abort());
    request.send(body);
  });
}

async function sendByFetch(url: URL, { body, ...call }: Call, moved: () => void): Promise<Response> {
  const upload = body && {
    body: inPieces(body, moved),
    duplex: "half",
    headers: { ...call.headers, "Content-Length": String(body.length) },
  };
  const response = await fetch(url, { ...call, ...upload });
  if (!isFromService(response)) return response;
  const reader = response.body?.getReader();
  const parts: BlobPart[] = [];
  for (let next = await reader?.read(); next?.value; next = await reader?.read()) {
    parts.push(next.value);
    moved();
  }
  return answerOf(parts, response.status, response.headers.get(markHeader));
}

function inPieces(bytes: Bytes, moved: () => void): ReadableStream<Bytes> {
  let sent = 0;
  return new ReadableStream({
    pull(stream) {
      if (sent >= bytes.length) return stream.close();
      stream.enqueue(bytes.subarray(sent, sent + piece));
      sent += piece;
      moved();
    },
  });
}
