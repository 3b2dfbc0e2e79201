// A laptop's images. They travel by the HTTP API, beside the edits; docs/features.md has the whole story.
//
// The rule is that whoever has an image which the text refers to gives it to a service that lacks it. So one comes back
// after an undo, a paste into another manuscript, or a restore.

import type { Summary } from "../messages.js";
import { levelWith } from "../token.js";
import { maxImageBytes, prefix, sourceOf, typeOf } from "./source.js";
import { keyOf, type Held, type ImageStore } from "./store.js";
import { Transfers } from "./transfers.js";

type Bytes = Uint8Array<ArrayBuffer>;

const day = 24 * 60 * 60 * 1000;
/** How long an image is kept that the text no longer shows, in case of an undo. */
const keepUnshown = 30 * day;
const [firstPause, longestPause] = [250, 30_000];

interface Service {
  url: string;
  tokenFor(manuscript: string): string;
}

/** An open manuscript, and the images that its text shows. */
interface Shown {
  name: string;
  images(): Set<string>;
}

/** An answer that trying again at once will not change. */
class Refusal extends Error {}

/** Counts unsent images among the manuscripts' waiting edits. */
export function withImages(summaries: Summary[], unsent: Map<string, number>): Summary[] {
  const others = [...unsent.keys()].filter((name) => !summaries.some((summary) => summary.name === name));
  return [...summaries, ...others.map((name) => ({ name, waiting: 0 }))].map((summary) => ({
    ...summary,
    waiting: summary.waiting + (unsent.get(summary.name) ?? 0),
  }));
}

export function countUnsent(images: Iterable<Held>): Map<string, number> {
  const counts = new Map<string, number>();
  for (const { name, unsent } of images) if (unsent) counts.set(name, (counts.get(name) ?? 0) + 1);
  return counts;
}

export class Images {
  /** Resolves once `unsent` can be believed. */
  readonly ready: Promise<void>;

  readonly #store: Promise<ImageStore>;
  readonly #service: Service;
  readonly #changed: () => void;
  #held = new Map<string, Held>();
  /** What `unsent` returned last. Every keystroke asks for it. */
  #unsent?: Map<string, number>;
  /** Images on their way to the disk, by manuscript. */
  readonly #adding = new Map<string, number>();
  readonly #open = new Set<Shown>();
  /** The manuscripts that `#work` is running for, and whether it must go round again. */
  readonly #due = new Map<string, boolean>();
  readonly #refusals = new Map<string, string>();
  readonly #downloads = new Map<string, Promise<Bytes | undefined>>();
  readonly #sleepers = new Set<() => void>();
  readonly #transfers = new Transfers();
  readonly #closing = new AbortController();

  constructor(store: Promise<ImageStore>, service: Service, changed: () => void) {
    this.#store = store;
    this.#service = service;
    this.#changed = () => {
      this.#unsent = undefined;
      changed();
    };
    // If the store cannot be opened, the text still works, and `add` says why.
    this.ready = this.#reload().catch(() => {});
    store.then(
      (opened) => opened.onChange?.(() => void this.#reload().catch(() => {})),
      () => {},
    );
  }

  /** How many images the service has not saved, by manuscript. */
  get unsent(): Map<string, number> {
    if (this.#unsent) return this.#unsent;
    this.#unsent = countUnsent(this.#held.values());
    for (const [name, count] of this.#adding)
      if (count > 0) this.#unsent.set(name, (this.#unsent.get(name) ?? 0) + count);
    return this.#unsent;
  }

  /** Why the service will not take a manuscript's images, if it has said. */
  refusal(name: string): string | undefined {
    return this.#refusals.get(name);
  }

  async add(name: string, file: Blob): Promise<string> {
    if (file.size > maxImageBytes) throw new Error("An image may have at most 10 MiB.");
    this.#countAdding(name, 1);
    try {
      const bytes = new Uint8Array(await file.arrayBuffer());
      if (!typeOf(bytes)) throw new Error("An image must be a PNG, JPEG, GIF, WebP or AVIF file.");
      const src = await sourceOf(bytes);
      await this.#write({ name, src, unsent: true, shown: Date.now() }, bytes);
      this.sync(name);
      return src;
    } finally {
      this.#countAdding(name, -1);
    }
  }

  /** Waits until this laptop or the service has an image. */
  async get(name: string, src: string, signal?: AbortSignal): Promise<Blob> {
    await this.ready;
    for (let pause = firstPause; ; pause = Math.min(2 * pause, longestPause)) {
      signal?.throwIfAborted();
      this.#closing.signal.throwIfAborted();
      const bytes = (await this.#read(src)) ?? (await this.#download(name, src).catch(() => undefined));
      if (bytes) return new Blob([bytes], { type: typeOf(bytes) });
      await this.#sleep(pause);
    }
  }

  /** Keeps on this laptop, and on the service, the images that a manuscript shows. Returns a function that stops it. */
  follow(manuscript: Shown): () => void {
    this.#open.add(manuscript);
    return () => void this.#open.delete(manuscript);
  }

  /** Says that a manuscript may have images to send or fetch. */
  sync(name: string): void {
    const running = this.#due.has(name);
    this.#due.set(name, true);
    if (running) this.retry();
    else void this.#work(name);
  }

  /** Says that the laptop has connected anew, so that a transfer that has gone silent is soon made again. */
  reconnected(): void {
    this.#transfers.reconnected();
  }

  /** The network may be back, or there is a new token. */
  retry(): void {
    for (const wake of [...this.#sleepers]) wake();
  }

  /** Removes a manuscript's images from this laptop. */
  async forget(name: string, { evenUnsent }: { evenUnsent: boolean }): Promise<void> {
    for (const image of this.#heldFor(name)) if (evenUnsent || !image.unsent) await this.#remove(image);
    this.#changed();
  }

  async close(): Promise<void> {
    this.#closing.abort(new Error("stet: the client is closed"));
    this.retry();
    await this.#store.then((store) => store.close()).catch(() => {});
  }

  async #work(name: string) {
    await this.ready;
    await this.#sleep(firstPause); // it looks at the whole text, which should first be on the screen
    for (let pause = firstPause; this.#due.get(name) && !this.#closing.signal.aborted;) {
      this.#due.set(name, false);
      const shown = [...this.#open].find((manuscript) => manuscript.name === name)?.images();
      const [sending, fetching] = await Promise.allSettled([this.#supply(name, shown), this.#fetchAll(name, shown)]);
      if (sending.status === "rejected" && sending.reason instanceof Refusal)
        this.#refusals.set(name, sending.reason.message);
      else this.#refusals.delete(name);
      this.#changed();
      if (sending.status === "fulfilled" && fetching.status === "fulfilled") {
        pause = firstPause;
      } else {
        if (!this.#due.get(name)) await this.#sleep(pause);
        pause = Math.min(2 * pause, longestPause);
        this.#due.set(name, true);
      }
    }
    this.#due.delete(name);
  }

  /** Tells the service which images the text needs, and uploads those that it lacks and this laptop has. */
  async #supply(name: string, shown = new Set<string>()) {
    const unsent = this.#heldFor(name).filter((image) => image.unsent);
    const onlyReads = levelWith(this.#service.tokenFor(name), name) === "read";
    if (unsent.length === 0 && (shown.size === 0 || onlyReads)) return;
    const images = [...new Set([...shown, ...unsent.map(({ src }) => src)])];
    const missing: { images: string[] } = await (await this.#call("POST", name, "", JSON.stringify({ images }))).json();
    for (const src of missing.images) {
      const bytes = await this.#read(src);
      if (bytes) await this.#call("PUT", name, src, bytes);
    }
    for (const image of unsent) await this.#write({ ...image, unsent: false });
  }

  /** Puts each image that the text shows on the disk, and removes those that it has not shown for long. */
  async #fetchAll(name: string, shown?: Set<string>) {
    if (!shown) return;
    const now = Date.now();
    for (const image of this.#heldFor(name)) {
      if (image.unsent) continue;
      if (shown.has(image.src) && image.shown < now - day) await this.#write({ ...image, shown: now });
      else if (image.shown < now - keepUnshown) await this.#remove(image);
    }
    let lacking = 0;
    for (const src of shown) {
      if (this.#held.has(keyOf({ name, src }))) continue;
      const pasted = await this.#read(src); // from another manuscript
      if (pasted) await this.#write({ name, src, unsent: false, shown: now }, pasted);
      else if (!(await this.#download(name, src))) lacking++;
    }
    if (lacking > 0) throw new Error("some images have not reached the service yet");
  }

  /** Resolves with nothing if the service lacks the image. Callers who ask at the same time share one request. */
  #download(name: string, src: string): Promise<Bytes | undefined> {
    const key = keyOf({ name, src });
    const fetchAndKeep = async () => {
      const response = await this.#call("GET", name, src);
      if (!response.ok) return undefined;
      const bytes = new Uint8Array(await response.arrayBuffer());
      if ((await sourceOf(bytes)) !== src) throw new Error("the service sent another image");
      // A full disk must not hide an image.
      if (!this.#held.has(key))
        await this.#write({ name, src, unsent: false, shown: Date.now() }, bytes).catch(() => {});
      return bytes;
    };
    const download = this.#downloads.get(key) ?? fetchAndKeep().finally(() => this.#downloads.delete(key));
    this.#downloads.set(key, download);
    return download;
  }

  /** Calls the API for one image, or for all if `src` is empty. It fails unless that succeeds, or a GET finds nothing. */
  async #call(method: string, name: string, src: string, body?: string | Bytes): Promise<Response> {
    const path = `v1/manuscripts/${encodeURIComponent(name)}/images${src && `/${src.slice(prefix.length)}`}`;
    const response = await this.#transfers.fetch(new URL(path, this.#service.url.replace(/\/?$/, "/")), {
      method,
      body: typeof body === "string" ? new TextEncoder().encode(body) : body,
      headers: { Authorization: `Bearer ${this.#service.tokenFor(name)}` },
      signal: this.#closing.signal,
    });
    if (response.ok && src) this.#transfers.passed();
    if (response.ok || (method === "GET" && response.status === 404)) return response;
    const { error = response.statusText } = await response.json().catch(() => ({}));
    // A token may be renewed, and a new manuscript is created by its first edit.
    const isTemporary = response.status >= 500 || response.status === 401 || response.status === 404;
    throw isTemporary ? new Error(error) : new Refusal(`an image cannot be saved: ${error}`);
  }

  #heldFor(name: string): Held[] {
    return [...this.#held.values()].filter((image) => image.name === name);
  }

  /** Reads an image that any of this laptop's manuscripts has. */
  async #read(src: string): Promise<Bytes | undefined> {
    for (const image of this.#held.values()) {
      const bytes = image.src === src ? await (await this.#store).read(image) : undefined;
      if (bytes) return bytes;
    }
  }

  async #write(image: Held, bytes?: Bytes) {
    await (await this.#store).write(image, bytes);
    this.#held.set(keyOf(image), image);
    this.#changed();
  }

  async #remove(image: Held) {
    await (await this.#store).remove(image);
    this.#held.delete(keyOf(image));
  }

  /** Reads what the disk holds. Any tab sends what is unsent, since the one that added it may be closed. */
  async #reload() {
    const all = await (await this.#store).list();
    this.#held = new Map(all.map((image) => [keyOf(image), image]));
    this.#changed();
    for (const name of this.unsent.keys()) if (!this.#due.has(name)) this.sync(name);
  }

  #countAdding(name: string, by: number) {
    this.#adding.set(name, (this.#adding.get(name) ?? 0) + by);
    this.#changed();
  }

  #sleep(milliseconds: number): Promise<void> {
    return new Promise((resolve) => {
      const wake = () => {
        clearTimeout(timer);
        this.#sleepers.delete(wake);
        resolve();
      };
      const timer = setTimeout(wake, this.#closing.signal.aborted ? 0 : milliseconds);
      this.#sleepers.add(wake);
    });
  }
}
