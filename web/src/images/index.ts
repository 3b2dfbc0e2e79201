// A laptop's images. They travel by the HTTP API, beside the edits; docs/features.md has the whole story.
//
// The rule is that whoever has an image which the text refers to gives it to a service that lacks it. So one comes back
// after an undo, a paste into another manuscript, or a restore.
//
// So an image counts as unsent from when it is added, or this laptop puts it in a text, until the service is known to have
// it. The service is asked about all that a text shows whenever that has caught up, open or not, and before it is left.

import type { Delta } from "../delta.js";
import type { Summary } from "../messages.js";
import { pathOf } from "../paths.js";
import { callWith, levelWith } from "../token.js";
import { imagesIn, maxImageBytes, prefix, sourceOf, typeOf } from "./source.js";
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
  maySend(): boolean;
}

/** An open manuscript, and the images that its text shows. */
interface Shown {
  name: string;
  isLoaded(): boolean;
  images(): Set<string>;
}

/** What the engine can tell of the texts. */
interface Texts {
  /** All that the laptop holds. If one of them is named, the list may have only that, with its `images`. */
  list(name?: string): Promise<Summary[]>;
}

/** An answer that trying again at once will not change. */
class Refusal extends Error {}

/** The service has no such manuscript. Its first edit may yet create it. */
class Absent extends Error {}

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
  readonly #texts: Texts;
  readonly #changed: () => void;
  #held = new Map<string, Held>();
  /** What `unsent` returned last. Every keystroke asks for it. */
  #unsent?: Map<string, number>;
  /** Images on their way to the disk, by manuscript. */
  readonly #adding = new Map<string, number>();
  /** Images that were put in a text here, and that the disk does not have as unsent yet. */
  readonly #placed = new Map<string, Held>();
  readonly #open = new Set<Shown>();
  /** The manuscripts that `#work` is running for, and whether it must go round again. */
  readonly #due = new Map<string, boolean>();
  /** The last visit to each manuscript that has one under way. */
  readonly #visits = new Map<string, Promise<void>>();
  readonly #refusals = new Map<string, string>();
  readonly #downloads = new Map<string, Promise<Bytes | undefined>>();
  readonly #sleepers = new Set<() => void>();
  readonly #transfers = new Transfers();
  readonly #closing = new AbortController();

  constructor(store: Promise<ImageStore>, service: Service, texts: Texts, changed: () => void) {
    this.#texts = texts;
    this.#store = store;
    this.#service = service;
    this.#changed = () => {
      this.#unsent = undefined;
      changed();
    };
    // If the store cannot be opened, the text still works, and `add` says why.
    this.ready = this.#reload().catch(() => {});
    void this.ready.then(() => this.#finishLeaving()).catch(() => {});
    store.then(
      (opened) => opened.onChange?.(() => void this.#reload().catch(() => {})),
      () => {},
    );
  }

  /** How many images the service has not saved, by manuscript. */
  get unsent(): Map<string, number> {
    if (this.#unsent) return this.#unsent;
    this.#unsent = countUnsent(new Map([...this.#held, ...this.#placed]).values());
    for (const [name, count] of this.#adding) this.#unsent.set(name, (this.#unsent.get(name) ?? 0) + count);
    return this.#unsent;
  }

  /** Whether an image is on its way to the disk, for one manuscript or for any. */
  isAdding(name?: string): boolean {
    return name === undefined ? this.#adding.size > 0 : this.#adding.has(name);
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

  /** Follows a change to an open manuscript's text, made on this page or not. */
  noteChange(name: string, patch: Delta, isOwn: boolean): void {
    const sources = imagesIn(patch);
    if (isOwn && sources.size > 0) {
      const held = new Set([...this.#held.values()].map(({ src }) => src));
      const placed = [...sources].filter((src) => held.has(src));
      for (const src of placed) this.#placed.set(keyOf({ name, src }), { name, src, unsent: true, shown: Date.now() });
      this.#changed();
      void this.#filePlaced(name);
    }
    const mayRemoveRefused = this.#refusals.has(name) && patch.some((op) => op.delete);
    if (sources.size > 0 || mayRemoveRefused) this.sync(name);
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

  /**
   * Has the engine leave a manuscript, and then removes its images. Those that the text showed go only once the service
   * is known to have them, which may be later, even after a restart. It rejects if the service will not take some.
   * The engine may answer long after it has removed the text. If that has been opened again by then, all is left alone.
   */
  async leave<T>(name: string, leaveText: () => Promise<T>): Promise<T> {
    const [unshown, result] = await Promise.all([this.#unshown(name), leaveText()]);
    if (!(await this.#removeIfLeft(name, unshown))) return result;
    await this.#visit(name).catch((error) => {
      this.sync(name);
      if (error instanceof Refusal || error instanceof Absent)
        throw new Error(`stet: ${name} has been left, but its unsent images stay on this laptop: ${error.message}`);
    });
    return result;
  }

  /** Removes a manuscript's images from this laptop at once. */
  async discard(name: string): Promise<void> {
    await this.ready;
    for (const [key, image] of this.#placed) if (image.name === name) this.#placed.delete(key);
    for (const image of this.#heldFor(name)) await this.#remove(image);
    this.#refusals.delete(name);
    this.#changed();
  }

  async close(): Promise<void> {
    this.#closing.abort(new Error("stet: the client is closed"));
    this.retry();
    for (const name of new Set([...this.#placed.values()].map(({ name }) => name))) await this.#filePlaced(name);
    await this.#store.then((store) => store.close()).catch(() => {});
  }

  /** The images that are held for a manuscript, and that its text is known not to show. */
  async #unshown(name: string): Promise<Held[]> {
    const [summary] = await Promise.all([this.#summaryOf(name).catch(() => {}), this.ready]);
    return this.#heldFor(name).filter(({ src }) => summary?.images?.includes(src) === false);
  }

  /** Removes those of some images that are sent, unless the laptop holds their manuscript again. Says whether it is left. */
  async #removeIfLeft(name: string, images: Held[]): Promise<boolean> {
    if (await this.#summaryOf(name).catch(() => true)) return false;
    for (const image of images) if (this.#held.get(keyOf(image))?.unsent === false) await this.#remove(image);
    return true;
  }

  /** Takes up the images of manuscripts that were left just before the laptop last stopped. */
  async #finishLeaving() {
    if (this.#held.size === 0) return;
    const held = new Set((await this.#texts.list()).map(({ name }) => name));
    for (const { name } of this.#held.values()) if (!held.has(name) && !this.#due.has(name)) this.sync(name);
  }

  async #work(name: string) {
    await this.ready;
    await this.#sleep(firstPause); // it looks at the whole text, which should first be on the screen
    for (let pause = firstPause; this.#due.get(name) && !this.#closing.signal.aborted;) {
      this.#due.set(name, false);
      try {
        await this.#visit(name);
        pause = firstPause;
      } catch {
        if (!this.#due.get(name)) await this.#sleep(pause);
        pause = Math.min(2 * pause, longestPause);
        this.#due.set(name, true);
      }
    }
    this.#due.delete(name);
  }

  /** Does all that a manuscript's images need, after any earlier visit. It rejects if some of that must be tried again. */
  #visit(name: string): Promise<void> {
    const visitNow = () => this.#visitNow(name);
    const visit = (this.#visits.get(name) ?? Promise.resolve()).then(visitNow, visitNow).finally(() => {
      if (this.#visits.get(name) === visit) this.#visits.delete(name);
    });
    this.#visits.set(name, visit);
    return visit;
  }

  async #visitNow(name: string) {
    await this.#filePlaced(name);
    const before = this.#lastShown(name);
    const open = [...this.#open].find((manuscript) => manuscript.name === name && manuscript.isLoaded());
    if (open) {
      const shown = open.images();
      const outcomes = await Promise.allSettled([this.#supply(name, before, shown), this.#fetchAll(name, shown)]);
      for (const outcome of outcomes) if (outcome.status === "rejected") throw outcome.reason;
      return;
    }
    if (this.#held.size === 0) return;
    const held = this.#heldFor(name);
    const summary = await this.#summaryOf(name).catch(() => ({ images: undefined })); // its text may be damaged
    if (summary) return this.#supply(name, before, summary.images && new Set(summary.images));

    // It has been left. A service that has no such manuscript may have deleted it, or may be yet to recover it.
    let absent: Absent | undefined;
    await this.#supply(name, before, new Set(held.map(({ src }) => src))).catch((error) => {
      if (!(error instanceof Absent)) throw error;
      absent = error;
    });
    await this.#removeIfLeft(name, held);
    if (absent && this.unsent.has(name)) throw absent;
  }

  /** Stores the images that were put in a text as unsent. On a full disk they stay in memory, and are sent all the same. */
  async #filePlaced(name: string) {
    for (const [key, image] of [...this.#placed]) {
      if (image.name !== name) continue;
      try {
        await this.#file(image);
      } catch {
        continue;
      }
      if (this.#placed.get(key) === image) this.#placed.delete(key);
    }
  }

  /** Stores what is known of an image. One that is from another manuscript is copied. */
  async #file(image: Held) {
    await this.#write(image, this.#held.has(keyOf(image)) ? undefined : await this.#read(image.src));
  }

  /**
   * Tells the service which images the text needs, and uploads those that it lacks and this laptop has. `shown` is unset if
   * that is not known. An image that is refused, and that the text does not show, stays for an undo but is no longer unsent.
   * `before` is `#lastShown` from before the text was read. It tells which images any tab has put in the text since.
   */
  async #supply(name: string, before: Map<string, number>, shown?: Set<string>) {
    const placed = [...this.#placed.values()].filter((image) => image.name === name);
    const unsent = new Set([...this.#heldFor(name).filter(({ unsent }) => unsent), ...placed].map(({ src }) => src));
    const onlyReads = levelWith(this.#service.tokenFor(name), name) === "read";
    const images = [...new Set([...(shown ?? []), ...unsent])];
    const refused = new Map<string, Refusal>();
    const noteRefusal = (sources: Iterable<string>) => (error: unknown) => {
      if (!(error instanceof Refusal)) throw error;
      for (const src of sources) refused.set(src, error);
    };
    const upload = async (answer: Response) => {
      const missing: { images: string[] } = await answer.json();
      for (const src of missing.images) {
        const bytes = await this.#read(src);
        if (!bytes) continue;
        const isLost = !unsent.has(src);
        const file = (unsent: boolean) => this.#file({ name, src, unsent, shown: Date.now() }).catch(() => {});
        unsent.add(src);
        if (isLost) await file(true);
        await this.#call("PUT", name, src, bytes).catch(async (error) => {
          if (isLost && error instanceof Absent) await file(false); // it was saved, and has gone with its manuscript
          noteRefusal([src])(error);
        });
      }
    };
    if (unsent.size > 0 || (images.length > 0 && !onlyReads))
      await this.#call("POST", name, "", JSON.stringify({ images })).then(upload, noteRefusal(unsent));

    const isStuck = (src: string) =>
      refused.has(src) && ((shown?.has(src) ?? true) || this.#lastShown(name).get(src) !== before.get(src));
    const stuck = [...refused].filter(([src]) => isStuck(src));
    for (const [src] of stuck) unsent.delete(src);
    for (const image of placed)
      if (unsent.has(image.src) && this.#placed.get(keyOf(image)) === image) this.#placed.delete(keyOf(image));
    if (stuck.length > 0) this.#refusals.set(name, stuck[0][1].message);
    else this.#refusals.delete(name);
    this.#changed();
    for (const image of this.#heldFor(name))
      if (image.unsent && unsent.has(image.src) && !isStuck(image.src)) await this.#write({ ...image, unsent: false });
    if (stuck.length > 0) throw stuck[0][1];
  }

  /** Puts each image that the text shows on the disk, and removes those that it has not shown for long. */
  async #fetchAll(name: string, shown: Set<string>) {
    const now = Date.now();
    for (const image of this.#heldFor(name)) {
      if (image.unsent) continue;
      if (shown.has(image.src) && image.shown < now - day) await this.#write({ ...image, shown: now });
      else if (image.shown < now - keepUnshown) await this.#remove(image);
    }
    let lacking = 0;
    for (const src of shown) {
      if (this.#held.has(keyOf({ name, src })) || this.#placed.has(keyOf({ name, src }))) continue;
      const pasted = await this.#read(src); // from another manuscript, by a co-editor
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
    if (!this.#service.maySend()) throw new Error("the laptop is held offline");
    const path = `v1/${pathOf(name)}/images${src && `/${src.slice(prefix.length)}`}`;
    const response = await callWith(
      () => this.#service.tokenFor(name),
      (token) =>
        this.#transfers.fetch(new URL(path, this.#service.url.replace(/\/?$/, "/")), {
          method,
          body: typeof body === "string" ? new TextEncoder().encode(body) : body,
          headers: { Authorization: `Bearer ${token}` },
          signal: this.#closing.signal,
        }),
    );
    if (response.ok && src) this.#transfers.passed();
    if (response.ok || (method === "GET" && response.status === 404)) return response;
    const { error: reason } = await response.json().catch(() => ({}));
    const error = reason ?? response.statusText;
    if (response.status === 404) throw reason ? new Absent(error) : new Error(error); // a proxy's says nothing
    // A token may be renewed. For an upload, 429 means that a quota is used up.
    const { status } = response;
    const isTemporary = status >= 500 || status === 401 || status === 408 || (status === 429 && method !== "PUT");
    throw isTemporary ? new Error(error) : new Refusal(`an image cannot be saved: ${error}`);
  }

  /** Resolves with nothing if the laptop does not hold the manuscript. */
  async #summaryOf(name: string): Promise<Summary | undefined> {
    return (await this.#texts.list(name)).find((summary) => summary.name === name);
  }

  #heldFor(name: string): Held[] {
    return [...this.#held.values()].filter((image) => image.name === name);
  }

  /** When each of a manuscript's images was last known to be shown, by source. Putting one in the text changes that. */
  #lastShown(name: string): Map<string, number> {
    const images = [...this.#held.values(), ...this.#placed.values()].filter((image) => image.name === name);
    return new Map(images.map(({ src, shown }) => [src, shown]));
  }

  /** Reads an image that any of this laptop's manuscripts has. */
  async #read(src: string): Promise<Bytes | undefined> {
    for (const image of this.#held.values()) {
      const bytes = image.src === src ? await (await this.#store).read(image) : undefined;
      if (bytes) return bytes;
    }
  }

  async #write(image: Held, bytes?: Bytes) {
    if (await (await this.#store).write(image, bytes)) this.#held.set(keyOf(image), image);
    else this.#held.delete(keyOf(image));
    this.#changed();
  }

  async #remove(image: Held) {
    await (await this.#store).remove(image);
    this.#held.delete(keyOf(image));
    this.#changed();
  }

  /** Reads what the disk holds. Any tab sends what is unsent, since the one that added it may be closed. */
  async #reload() {
    const all = await (await this.#store).list();
    this.#held = new Map(all.map((image) => [keyOf(image), image]));
    this.#changed();
    for (const name of this.unsent.keys()) if (!this.#due.has(name)) this.sync(name);
  }

  #countAdding(name: string, by: number) {
    const count = (this.#adding.get(name) ?? 0) + by;
    if (count > 0) this.#adding.set(name, count);
    else this.#adding.delete(name);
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
