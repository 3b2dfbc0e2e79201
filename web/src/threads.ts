// Comment threads. The engine reads them and decides what may be done (../../threads). This signs for it, and makes its patches.

import { count, type Delta } from "./delta.js";
import { callOn, type Service } from "./files.js";
import type { Manuscript } from "./manuscript.js";
import type { Range } from "./messages.js";
import type { Signatures } from "./signatures.js";
import { levelWith, readToken } from "./token.js";

/** What people have said about some words. Those have the mark `{comment: [id]}`. */
export interface Thread {
  id: string;
  /** How the words began, in case they are deleted. */
  quote: string;
  remarks: Remark[];
  resolved: boolean;
  /** Where the words were when it was listed, with one range for each paragraph. There are none if they have been deleted. */
  ranges: Range[];
}

/** It starts a thread, or replies in it. */
export interface Remark {
  id: string;
  /** Plain text. */
  text: string;
  /** By its author's clock, in ISO 8601. */
  time: string;
  edited: boolean;
  /** The name in its author's token. If the service does not vouch for that, it starts with "(unverified) ". */
  author: string;
  verified: boolean;
  /** That token's, if it is verified. */
  subject?: string;
  /** This laptop's user wrote it. */
  own: boolean;
}

export interface ThreadsOptions {
  /** What signs and checks remarks. By default its key is in `localStorage`, or under Node in the laptop's directory. */
  signatures?: Signatures;
}

interface Action {
  kind: "start" | "reply" | "resolve" | "reopen" | "reword" | "delete";
  thread: string;
  remark?: string;
  text?: string;
  quote?: string;
}

interface Signed {
  message: string;
  signature: string;
}

/** See ../internal/engine/queries.go. */
interface Answer {
  toSign?: string;
  toCheck?: Signed[];
  threads?: Thread[];
  /** Those that were started in another book of this name. */
  foreign?: Record<string, boolean>;
  patch?: Delta;
  retraction?: object;
  gone?: string;
}

/** The name of the manuscript that holds what people have said about another. */
export const commentsOf = (name: string) => `${name}/comments`;
export const isComments = (name: string) => name.endsWith("/comments");

/** @internal */
export const newId = () => crypto.randomUUID().slice(-12);

/**
 * The comment threads of one manuscript. Changes work offline, and resolve when they are on this laptop's disk. Undo leaves
 * them alone. With a token that may not write, rewording and deleting need the service.
 */
export class Threads {
  readonly #doc: Manuscript;
  readonly #service: Service;
  readonly #listeners = new Set<() => void>();
  #signatures!: Signatures;
  #unfollowKeys = () => {};
  #keys = "";
  /** The engine is asked one thing at a time, so that changes keep their order. */
  #last: Promise<unknown> = Promise.resolve();

  /** @internal Use `Stet.threads`. */
  constructor(
    doc: Manuscript,
    /** `NAME/comments`, for its `status` and notices. */
    readonly manuscript: Manuscript,
    signatures: Signatures,
    service: Service,
  ) {
    this.#doc = doc;
    this.#service = service;
    manuscript.on("change", () => this.#changed());
    this.signWith(signatures);
  }

  /** @internal */
  signWith(signatures: Signatures): void {
    const checkAgain = () => {
      this.#keys = newId();
      this.#changed();
    };
    if (signatures === this.#signatures) return;
    this.#unfollowKeys();
    this.#signatures = signatures;
    this.#unfollowKeys = signatures.onChange(checkAgain);
    checkAgain();
  }

  /** The threads in the order in which they were started, resolved ones included. */
  async list(): Promise<Thread[]> {
    const { threads = [], foreign = {} } = await this.#ask(undefined, (answer) => answer);
    if (threads.length === 0) return threads;
    const all = await this.#withHighlights((ranges) => threads.map((t) => ({ ...t, ranges: ranges.get(t.id) ?? [] })));
    return all.filter((t) => t.ranges.length > 0 || !Object.hasOwn(foreign, t.id));
  }

  /**
   * Starts a thread about some text, and resolves with its id. If your editor has set the mark itself, give its `id`, the
   * `quote`, and a length of 0.
   */
  async start(at: number, length: number, text: string, given: { id?: string; quote?: string } = {}): Promise<string> {
    const doc = this.#doc;
    const words = given.id && length === 0 ? "" : doc.quote(at, length);
    const { id = newId(), quote = words } = given;
    // The mark is set at once, while the positions hold.
    // If the id is on words already, a refusal must be able to tell those from these.
    const provisional = given.id && length > 0 && this.#mayHighlight(id) ? newId() : id;
    const marked = length > 0 && doc.edit(highlight(provisional, at, words), { undoable: false });
    try {
      await Promise.all([this.#act({ kind: "start", thread: id, text, quote }), marked]);
    } catch (error) {
      if (length > 0) await this.#unhighlight(provisional);
      throw error;
    }
    if (provisional !== id) await this.#unhighlight(provisional, { [id]: true });
    return id;
  }

  /** Adds a remark to a thread, which reopens that. It resolves with the remark's id. */
  async reply(thread: string, text: string): Promise<string> {
    const remark = newId();
    await this.#act({ kind: "reply", thread, remark, text });
    return remark;
  }

  /** Resolves a thread, or reopens it. */
  resolve(thread: string, resolved = true): Promise<void> {
    return this.#act({ kind: resolved ? "resolve" : "reopen", thread, remark: newId() });
  }

  /** Changes what a remark of one's own says. */
  reword(thread: string, remark: string, text: string): Promise<void> {
    return this.#act({ kind: "reword", thread, remark, text });
  }

  /** Deletes a reply. Only its author or a writer can. */
  async deleteRemark(thread: string, remark: string): Promise<void> {
    if (!remark) throw new Error("stet: say which remark to delete");
    await this.#act({ kind: "delete", thread, remark });
  }

  /** Deletes a thread and its mark. Only whoever started it, or a writer, can. */
  async delete(thread: string): Promise<void> {
    await this.#act({ kind: "delete", thread });
    await this.#unhighlight(thread);
    if (!this.#doc.readOnly) await this.#doc.unhighlightHidden(thread);
  }

  /** Adds a listener for changes to what the threads say, and returns a function that removes it. */
  on(_type: "change", listener: () => void): () => void {
    this.#listeners.add(listener);
    return () => void this.#listeners.delete(listener);
  }

  /** Resolves when the service has every change so far, and this laptop has caught up; see `Manuscript.saved`. */
  async saved(): Promise<void> {
    await this.#last;
    await Promise.all([this.#doc.saved(), this.manuscript.saved(), this.#signatures.ready()]);
  }

  /** Waits for the disk and stops following the threads. Their manuscript stays open. */
  async close(): Promise<void> {
    this.#unfollowKeys();
    this.#listeners.clear();
    await this.#last;
    await this.manuscript.close();
  }

  #mayHighlight(thread: string): boolean {
    const hasIt = ({ attributes }: Delta[number]) => [attributes?.comment].flat().includes(thread);
    return this.#doc.status.marksHidden || this.#doc.delta().some(hasIt);
  }

  #changed() {
    for (const listener of [...this.#listeners]) listener();
  }

  #withHighlights<T>(use: (ranges: Map<string, Range[]>) => T): Promise<T> {
    return this.#doc.query({ highlights: true }, (all: Record<string, Range[]>) => use(new Map(Object.entries(all))));
  }

  /** The book's ids, unless it has been closed meanwhile. A thread is better stored without them than lost. */
  #book(): Promise<unknown> {
    return this.#doc.query({ book: true }, (ids) => ids).catch(() => undefined);
  }

  async #unhighlight(thread: string, instead: Record<string, true> = {}) {
    const attributes = { comment: { [thread]: null, ...instead } };
    const remove = ({ at, length }: Range) =>
      this.#doc.edit([{ retain: at }, { retain: length, attributes }], { undoable: false });
    await this.#withHighlights((ranges) => Promise.all(ranges.get(thread)?.map(remove) ?? []));
  }

  async #act(action: Action) {
    if (Object.values(action).some((value) => typeof value !== "string"))
      throw new TypeError("stet: a remark, and the id of a thread or remark, must be strings");
    const planned = this.#ask(action, (plan) => ({
      ...plan,
      durable: plan.patch && !plan.retraction && this.manuscript.edit(plan.patch, { undoable: false }),
    }));
    const { retraction, gone, durable } = await this.manuscript.awaitEdit(planned);
    await (retraction ? this.#retract(retraction, gone!) : durable);
  }

  /** Has the engine list the threads or plan an action, once all that it needs has been signed and checked. */
  #ask<T>(action: Action | undefined, use: (answer: Answer) => T): Promise<T> {
    const { manuscript } = this;
    const asking = this.#last.then(async () => {
      const [keys, signer, token] = [this.#keys, this.#signatures, this.#service.tokenFor(manuscript.name)];
      const name = action && ((await signer.sign(() => ""))?.signer ?? readToken(token))?.name;
      const writes = this.#doc.editable && ["write", "admin"].includes(levelWith(token, manuscript.name));
      const check = async ({ message, signature }: Signed) => {
        const by = await signer.verify(message, signature);
        return { message, signature, signer: by && { ...by, own: signer.isOwn(signature) } };
      };
      const signatures: Record<string, string> = {};
      const book = !action || ["start", "reword"].includes(action.kind) ? await this.#book() : undefined;
      const threads = { action, at: Date.now(), name, writes, book, keys, signatures, checked: [] as Signed[] };
      for (;;) {
        const { toSign, toCheck, result } = await manuscript.query({ threads }, (answer: Answer) => ({
          ...answer,
          result: answer.toSign || answer.toCheck ? undefined : use(answer),
        }));
        if (result) return result;
        if (toSign) signatures[toSign] = (await signer.sign(() => toSign))?.signature ?? "";
        threads.checked = await Promise.all(toCheck?.map(check) ?? []);
      }
    });
    this.#last = asking.catch(() => {});
    return asking;
  }

  /** Has the service delete or replace a line, and waits until that has come back. */
  async #retract(retraction: object, line: string) {
    const { manuscript } = this;
    if (!manuscript.status.connected) throw new Error("You can do this once you are online.");
    await manuscript.saved();
    const headers = { "Content-Type": "application/json" };
    await callOn(this.#service, this.#doc.name, "/retract", {
      method: "POST",
      headers,
      body: JSON.stringify(retraction),
    });
    await new Promise<void>((resolve) => {
      const check = () => {
        if (manuscript.status.connected && !manuscript.readOnly && manuscript.text().includes(line)) return;
        for (const stop of stops) stop();
        resolve();
      };
      const stops = [manuscript.on("change", check), manuscript.on("status", check)];
      check();
    });
  }
}

/**
 * @internal Returns the patch that ties a thread to the words at a position. It leaves out the line breaks that open blocks,
 * or the comment would cover a paragraph that a co-editor is adding there.
 */
export function highlight(thread: string, at: number, words: string): Delta {
  const attributes = { comment: { [thread]: true } };
  return words.split("\n").flatMap((part, i) => [{ retain: i ? 1 : at }, { retain: count(part), attributes }]);
}
