// A laptop's images. They travel by the HTTP API, beside the edits; docs/features.md has the whole story.
//
// The engine decides each step (internal/imagesync), and the page does the I/O. The page also holds the round, so that
// goes on through a change of engine.

import type { Delta } from "../delta.js";
import type { Summary } from "../messages.js";
import { fetchApi } from "../api.js";
import { pathOf } from "../paths.js";
import { remember } from "../remember.js";
import { callWith, levelWith } from "../token.js";
import { imagesIn, maxImageBytes, prefix, sourceOf, typeOf } from "./source.js";
import { keyOf, type Held, type ImageStore } from "./store.js";
import { Transfers } from "./transfers.js";

type Bytes = Uint8Array<ArrayBuffer>;

const [firstPause, longestPause] = [250, 30_000];

/** See `imagesync.Together`. */
const [together, togetherBytes] = [4, 256 << 10];

interface Service {
  url: string;
  tokenFor(manuscript: string): string;
  maySend(): boolean;
}

/** What the engine can tell of the texts. */
interface Texts {
  /** All that the laptop holds. If one of them is named, the list may have only that, with its `images`. */
  list(name?: string): Promise<Summary[]>;
  isOpen(name: string): boolean;
  /** Takes an `imagesync.Round`. */
  next(round: object): Promise<Step>;
}

/** See `imagesync.Step`. */
export type Step = Partial<
  Record<"keep" | "lost" | "expired" | "sent" | "givenUp" | "upload", string[]> &
    Record<"ask" | "refusal" | "absent", string> & { again: boolean }
>;

const answerOf = async (response: Response) => ({ status: response.status, body: await response.text() });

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
  /** Set while the store cannot be read. Any manuscript may then have unsent images. The error is shown once it has lasted. */
  #unreadable?: { names: string[]; error?: string };
  /** Images on their way to the disk, by manuscript. */
  readonly #adding = new Map<string, number>();
  /** Images that were put in a text here, and that the disk does not have as unsent yet. */
  readonly #placed = new Map<string, Held>();
  /** The write for each of those. Without it, every edit would write again all that are still waiting. */
  readonly #filed = new WeakMap<Held, Promise<void>>();
  /** The manuscripts that `#work` is running for, and whether it must go round again. */
  readonly #due = new Map<string, boolean>();
  /** The last visit to each manuscript that has one under way. */
  readonly #visits = new Map<string, Promise<Step>>();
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
    this.ready = this.#reload().then(() => void this.#finishLeaving().catch(() => {}));
    store.then(
      (opened) => opened.onChange?.(() => void this.#reload()),
      () => {},
    );
  }

  /** How many images the service has not saved, by manuscript. */
  get unsent(): Map<string, number> {
    if (this.#unsent) return this.#unsent;
    this.#unsent = countUnsent(new Map([...this.#held, ...this.#placed]).values());
    for (const [name, count] of this.#adding) this.#unsent.set(name, (this.#unsent.get(name) ?? 0) + count);
    for (const name of this.#unreadable?.names ?? []) this.#unsent.set(name, this.#unsent.get(name) ?? 1);
    return this.#unsent;
  }

  unsentIn(name: string): number {
    return this.unsent.get(name) ?? (this.#unreadable ? 1 : 0);
  }

  /** Whether an image is on its way to the disk, for one manuscript or for any. */
  isAdding(name?: string): boolean {
    return name === undefined ? this.#adding.size > 0 : this.#adding.has(name);
  }

  /** Why the service will not take a manuscript's images, if it has said, or why they cannot be read. */
  refusal(name: string): string | undefined {
    return this.#unreadable?.error ?? this.#refusals.get(name);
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

  /** Follows a change to an open manuscript's text, made on this page or not. */
  noteChange(name: string, patch: Delta, isOwn: boolean): void {
    const sources = imagesIn(patch);
    if (isOwn && sources.size > 0) {
      const placed = [...sources].filter((src) => this.#has({ name, src }));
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
    const findUnshown = Promise.all([this.#summaryOf(name).catch(() => {}), this.ready]).then(([text]) =>
      Object.values(this.#known(name)).filter(({ src }) => text?.images?.includes(src) === false),
    );
    const [unshown, result] = await Promise.all([findUnshown, leaveText()]);
    if (!(await this.#removeIfLeft(name, unshown))) return result;
    const { again, refusal, absent } = await this.#visit(name);
    if (again) this.sync(name);
    if (refusal ?? absent)
      throw new Error(`stet: ${name} has been left, but its unsent images stay on this laptop: ${refusal ?? absent}`);
    return result;
  }

  /** Resolves once the disk has every image that an open text shows. It rejects if it cannot get one just now. */
  async holdAll(name: string): Promise<void> {
    await this.ready;
    await this.#visit(name);
    const lacking = (await this.#summaryOf(name))?.images?.filter((src) => !this.#has({ name, src })).length;
    if (lacking) throw new Error(`stet: ${name} lacks ${lacking} of its images; they cannot be fetched or stored`);
  }

  /** Removes a manuscript's images from this laptop at once. */
  async discard(name: string): Promise<void> {
    await this.ready;
    if (this.#unreadable) await this.#readHeld();
    for (const [key, image] of this.#placed) if (image.name === name) this.#placed.delete(key);
    for (const image of Object.values(this.#known(name))) await this.#remove(image);
    this.#refusals.delete(name);
    this.#changed();
  }

  async close(): Promise<void> {
    this.#closing.abort(new Error("stet: the client is closed"));
    this.retry();
    for (const name of new Set([...this.#placed.values()].map(({ name }) => name))) await this.#filePlaced(name);
    await this.#store.then((store) => store.close()).catch(() => {});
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
      if (!(await this.#visit(name)).again) pause = firstPause;
      else {
        if (!this.#due.get(name)) await this.#sleep(pause);
        pause = Math.min(2 * pause, longestPause);
        this.#due.set(name, true);
      }
    }
    this.#due.delete(name);
  }

  /** Does all that a manuscript's images need, after any earlier visit, and resolves with the last step. */
  #visit(name: string): Promise<Step> {
    const visitNow = () => this.#visitNow(name).catch(() => ({ again: true }));
    const visit = Promise.resolve(this.#visits.get(name)).then(visitNow);
    void visit.then(() => this.#visits.get(name) === visit && this.#visits.delete(name));
    this.#visits.set(name, visit);
    return visit;
  }

  async #visitNow(name: string): Promise<Step> {
    await this.#filePlaced(name);
    const held = this.#known(name);
    if (this.#held.size === 0 && !this.#texts.isOpen(name)) return {};
    const summary = await this.#summaryOf(name).catch(() => ({ images: undefined })); // its text may be damaged
    const fetched = this.#fetchAll(name, summary?.images).catch(() => false);
    const last = await this.#runRound(name, held, summary).finally(() => fetched);
    if (!summary && (!last.again || last.absent)) await this.#removeIfLeft(name, Object.values(held));
    return (await fetched) ? last : { ...last, again: true };
  }

  /** Stores the images that were put in a text as unsent. On a full disk they stay in memory, and are sent all the same. */
  async #filePlaced(name: string) {
    for (const [key, image] of [...this.#placed]) {
      if (image.name !== name) continue;
      try {
        await remember(this.#filed, image, () => this.#file(image));
      } catch {
        this.#filed.delete(image);
        continue;
      }
      if (this.#placed.get(key) === image) this.#placed.delete(key);
    }
  }

  /** Stores what is known of an image. One that is from another manuscript is copied. */
  async #file(image: Held) {
    if (!this.#has(image)) return;
    await this.#write(image, this.#held.has(keyOf(image)) ? undefined : await this.#read(image.src));
  }

  /** `held` is from before the text was read, so it tells whether any tab has put an image in the text since. */
  async #runRound(name: string, held: Record<string, Held>, text?: Pick<Summary, "images">): Promise<Step> {
    const [shown, left] = text ? [text.images, false] : [Object.keys(held), true];
    const placed = () =>
      Object.values(this.#known(name)).some((now) => now.unsent && now.shown !== held[now.src]?.shown);
    const onlyReads = levelWith(this.#service.tokenFor(name), name) === "read";
    const uploaded: Record<string, { status: number }> = {};
    for (let asked; ;) {
      const round: object = { now: Date.now(), held, shown, placed: placed(), onlyReads, left, asked, uploaded };
      const step = await this.#texts.next(round);
      await this.#apply(name, step, placed);
      if (step.ask) asked = await this.#call("POST", name, "", step.ask).then(answerOf);
      else if (!step.upload) {
        if (step.refusal) this.#refusals.set(name, step.refusal);
        else if (!step.again) this.#refusals.delete(name);
        this.#changed();
        return step;
      }
      await this.#upload(name, [...(step.upload ?? [])], uploaded);
    }
  }

  /** Sends images until one fails, and notes the answers. */
  async #upload(name: string, sources: string[], uploaded: Record<string, { status: number }>) {
    const put = async ([src, bytes]: [string, Bytes?]) => {
      uploaded[src] = bytes ? await this.#call("PUT", name, src, bytes).then(answerOf) : { status: 0 };
    };
    while (sources.length > 0) {
      const batch: [string, Bytes?][] = [];
      for (let size = 0; sources.length > 0 && batch.length < together && size < togetherBytes;) {
        const src = sources.shift()!;
        const bytes = await this.#read(src);
        batch.push([src, bytes]);
        size += bytes?.length ?? 0;
      }
      for (const call of await Promise.allSettled(batch.map(put))) if (call.status === "rejected") throw call.reason;
      if (batch.some(([src]) => uploaded[src].status >= 300)) return;
    }
  }

  /** Makes a step's changes to the disk. */
  async #apply(name: string, step: Step, placed: () => boolean) {
    const isUnsent = (src: string) =>
      this.#placed.has(keyOf({ name, src })) || this.#held.get(keyOf({ name, src }))?.unsent;
    const image = (src: string, unsent = false) => ({ name, src, unsent, shown: Date.now() });
    const markSent = async (src: string) => {
      this.#placed.delete(keyOf({ name, src }));
      if (isUnsent(src)) await this.#write(image(src));
    };
    for (const src of step.keep ?? []) if (!isUnsent(src)) await this.#file(image(src)).catch(() => {});
    for (const src of step.lost ?? []) await this.#file(image(src, true)).catch(() => {});
    for (const src of step.expired ?? []) if (!isUnsent(src)) await this.#remove(image(src)).catch(() => {});
    for (const src of step.sent ?? []) await markSent(src);
    for (const src of step.givenUp ?? []) if (!placed()) await markSent(src);
  }

  /** Puts on the disk each image that an open text shows, and says whether the service had them all. */
  async #fetchAll(name: string, shown: string[] = []): Promise<boolean> {
    if (!this.#texts.isOpen(name)) return true;
    let hasAll = true;
    for (const src of shown) if (!this.#has({ name, src }) && !(await this.#download(name, src))) hasAll = false;
    return hasAll;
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

  /** Calls the API for one image, or for all if `src` is empty. */
  async #call(method: string, name: string, src: string, body?: string | Bytes): Promise<Response> {
    if (!this.#service.maySend()) throw new Error("the laptop is held offline");
    const path = `${pathOf(name)}/images${src && `/${src.slice(prefix.length)}`}`;
    const response = await callWith(
      () => this.#service.tokenFor(name),
      (token) => {
        const bytes = typeof body === "string" ? new TextEncoder().encode(body) : body;
        const call = {
          method,
          body: bytes,
          headers: { Authorization: `Bearer ${token}` },
          signal: this.#closing.signal,
        };
        return fetchApi(this.#service.url, path, call, (url, call) => this.#transfers.fetch(url, call));
      },
    );
    if (response.ok && src) this.#transfers.passed();
    return response;
  }

  /** Resolves with nothing if the laptop does not hold the manuscript. */
  async #summaryOf(name: string): Promise<Summary | undefined> {
    return (await this.#texts.list(name)).find((summary) => summary.name === name);
  }

  /** A manuscript's images by source, with those that the disk does not have as unsent yet. */
  #known(name: string): Record<string, Held> {
    const images = [...this.#held.values(), ...this.#placed.values()].filter((image) => image.name === name);
    return Object.fromEntries(images.map((image) => [image.src, image]));
  }

  /** Whether any of this laptop's manuscripts has an image. */
  #has(image: Pick<Held, "name" | "src">): boolean {
    return this.#held.has(keyOf(image)) || [...this.#held.values()].some(({ src }) => src === image.src);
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

  /** If the store cannot be read the text still works, and this is tried again. */
  async #reload() {
    try {
      await this.#readHeld();
    } catch {
      const isNews = !this.#unreadable;
      const unreadable = (this.#unreadable ??= { names: [] });
      unreadable.names = (await this.#texts.list().catch(() => [])).map(({ name }) => name);
      this.#changed();
      if (isNews) void this.#keepReading();
    }
  }

  async #keepReading() {
    for (let pause = 4 * firstPause; this.#unreadable; pause = Math.min(2 * pause, longestPause)) {
      await this.#sleep(pause, { keepsAlive: false });
      if (this.#closing.signal.aborted) return;
      await this.#readHeld().catch((error) => {
        if (this.#unreadable) this.#unreadable.error = `this laptop's images cannot be read: ${error.message}`;
        this.#changed();
      });
    }
    await this.#finishLeaving().catch(() => {});
  }

  /** Reads what the disk holds. Any tab sends what is unsent, since the one that added it may be closed. */
  async #readHeld() {
    const all = await (await this.#store).list();
    this.#unreadable = undefined;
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

  #sleep(milliseconds: number, { keepsAlive = true } = {}): Promise<void> {
    return new Promise((resolve) => {
      const wake = () => {
        clearTimeout(timer);
        this.#sleepers.delete(wake);
        resolve();
      };
      const timer = setTimeout(wake, this.#closing.signal.aborted ? 0 : milliseconds);
      if (!keepsAlive) timer.unref?.(); // under Node, a laptop that could not start lets the process end
      this.#sleepers.add(wake);
    });
  }
}
