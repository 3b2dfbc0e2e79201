// A page's way to whichever engine is running, and its turn to run one. See tabs.ts.

import type { Listener, Transport } from "./client.js";
import type { Setup } from "./messages.js";
import { channelName, readEngineId, tabsInSight, turnLock } from "./tabs.js";
import type { FromTab, FromWorker, ToTabs, ToWorker } from "./tabs.js";

/** A page that was stopped may have missed the engine's last messages, or a change of engine. So it keeps asking. */
const askEvery = 2000;

/** Milliseconds between telling the worker of a freeze and letting that come. */
const warning = 100;

const sleep = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

/** Takes a lock, and keeps it until the signal. */
function hold(name: string, signal: AbortSignal, options: LockOptions, whenHeld = () => {}) {
  const keep = () =>
    signal.aborted ||
    new Promise((release) => {
      signal.addEventListener("abort", release);
      whenHeld();
    });
  navigator.locks.request(name, options, keep).catch(() => {}); // it is no longer wanted, or has been stolen
}

/** Whether some tab runs a database's engine, or is starting it. */
async function isLed(database: string): Promise<boolean> {
  const { held = [] } = await navigator.locks.query();
  return held.some(({ name }) => name === turnLock(database));
}

export class Tab implements Transport {
  readonly #id = crypto.randomUUID();
  readonly #database: string;
  readonly #worker: Worker;
  readonly #listener: Listener;
  readonly #closing = new AbortController();
  /** It is unset while the browser keeps the page for its Back button. */
  #joined?: { toEngine: BroadcastChannel; leaving: AbortController; hasLock: boolean };
  /** Gives up the tab's own lock. */
  #lock?: AbortController;
  #isFrozen = false;
  #canLead = false;
  /** Set while the page has the turn to lead, or waits for it. */
  #turn?: AbortController;
  /** The id of the newest engine. */
  #engine = "";
  /** How many messages that has sent to this tab, and how often it has been heard from in any way. */
  #received = 0;
  #heard = 0;
  /** What the page has said since it was shown again, until an engine answers. */
  #unsent?: string[];

  constructor(setup: Setup, worker: Worker, listener: Listener) {
    [this.#database, this.#worker, this.#listener] = [setup.database, worker, listener];
    worker.onerror = (event) => this.#fail(event.message || "the worker could not be loaded; set workerUrl");
    worker.onmessage = async ({ data: { error, goesOn } }: MessageEvent<FromWorker>) => {
      if (error === undefined) {
        this.#canLead = true;
        return this.#reviewTurn();
      }
      // A laptop that cannot start at all says so. But a tab that another has served may have edits to keep.
      if (!goesOn || !((await isLed(setup.database)) || this.#engine)) this.#fail(error);
    };
    worker.postMessage({ ...setup, tab: this.#id });

    // A browser freezes a tab with its worker, and lets it keep its locks. It keeps a page for Back only if that has none.
    const { signal } = this.#closing;
    document.addEventListener("freeze", () => this.#setFrozen(true), { signal });
    document.addEventListener("resume", () => this.#setFrozen(false), { signal });
    addEventListener("pagehide", () => this.#hide(), { signal });
    addEventListener("pageshow", () => this.#joined ?? this.#comeBack(), { signal });
    this.#join();
  }

  send(message: string) {
    if (this.#unsent) this.#unsent.push(message);
    else this.#post({ message });
  }

  async close() {
    this.#closing.abort();
    this.#worker.terminate();
    this.#leave();
    this.#lock?.abort();
  }

  #fail(error: string) {
    this.#worker.terminate();
    this.#canLead = false;
    this.#reviewTurn();
    this.#listener.fail(error);
  }

  /**
   * Chromium stops the worker wherever it is, even within a transaction, as soon as the page has handled `freeze`. So the
   * page warns it, and gives it a moment. Nothing can tell the page in time that it has heard.
   */
  #setFrozen(isFrozen: boolean) {
    this.#isFrozen = isFrozen;
    if (this.#canLead) this.#worker.postMessage({ isFrozen } satisfies ToWorker);
    if (isFrozen && this.#turn) for (const end = performance.now() + warning; performance.now() < end;);
    this.#reviewTurn();
  }

  #post(what: Pick<FromTab, "message" | "isLeaving"> = {}) {
    this.#joined?.toEngine.postMessage({ tab: this.#id, engine: this.#engine, ...what } satisfies FromTab);
  }

  #join() {
    const leaving = new AbortController();
    const atEnd = (act: () => void) => leaving.signal.addEventListener("abort", act);
    const open = (to: string) => {
      const channel = new BroadcastChannel(channelName(this.#database, to));
      atEnd(() => channel.close());
      return channel;
    };
    const joined = (this.#joined = { toEngine: open("engine"), leaving, hasLock: false as boolean });
    // The engine learns from this lock when the tab has gone, so it must not hear of the tab before the lock is held.
    // A frozen engine that was watching it may have it still.
    this.#lock = new AbortController();
    hold(channelName(this.#database, this.#id), this.#lock.signal, { steal: true }, () => {
      if (leaving.signal.aborted) return;
      open("tabs").onmessage = open(this.#id).onmessage = ({ data }: MessageEvent<ToTabs>) => this.#hear(data);
      const asking = setInterval(() => this.#post(), askEvery);
      atEnd(() => clearInterval(asking));
      joined.hasLock = true;
      this.#post();
      this.#reviewTurn();
    });
  }

  /**
   * Another tab's engine ends this one's sessions when its lock goes. Only those could tell which pending edits have been made,
   * so a page with any keeps the lock, and Chromium then loads it anew if an engine waits for that.
   */
  #hide() {
    this.#leave();
    if (!this.#listener.hasPending()) this.#lock?.abort();
  }

  #leave() {
    this.#post({ isLeaving: true });
    this.#joined?.leaving.abort();
    this.#joined = this.#unsent = undefined;
    this.#reviewTurn();
  }

  /**
   * An engine in another tab has ended this one's sessions. They are asked for again as they stand now, so that the keys
   * which come before any engine answers are ordinary edits, of a text that it has been told of.
   */
  #comeBack() {
    this.#unsent = [];
    this.#listener.ready();
    this.#join();
  }

  #hear({ engine, message, count }: ToTabs) {
    const isNew = engine !== this.#engine;
    if (isNew && (message !== undefined || readEngineId(engine).term <= readEngineId(this.#engine).term)) return;
    this.#heard++;
    const unsent = this.#unsent;
    if (message === undefined) {
      if (!isNew && (count === undefined || (count === this.#received && !unsent))) return; // nothing has changed or been missed
    } else if (unsent) {
      return; // it is for a session that the page has given up
    } else if (count === ++this.#received) {
      return this.#listener.message(message);
    }
    // It is another engine, or some messages are missing. Either way the sessions are taken up from where they are.
    [this.#engine, this.#received, this.#unsent] = [engine, count ?? 0, undefined];
    if (unsent) for (const each of unsent) this.send(each);
    else this.#listener.ready();
  }

  /** Waits for the turn, or gives it up, according to whether this tab could run the engine now. */
  #reviewTurn() {
    if (!this.#canLead || this.#isFrozen || !this.#joined?.hasLock) {
      this.#turn?.abort();
      this.#turn = undefined;
    } else if (!this.#turn) {
      const { signal } = (this.#turn = new AbortController());
      hold(turnLock(this.#database), signal, { signal }, () => void this.#lead(signal));
    }
  }

  /** Sees to it that there is an engine. That is this tab's own, unless one answers from a tab that is out of sight. */
  async #lead(signal: AbortSignal) {
    // The worker of a release up to 1.4 ends when it loses these, and the database's version then keeps it out.
    for (const name of ["engine queue", "engine"]) hold(channelName(this.#database, name), signal, { steal: true });
    for (let patience = 1000; !signal.aborted; await sleep(askEvery)) {
      const { tab } = readEngineId(this.#engine);
      if (tab && tab !== this.#id && !(await tabsInSight(this.#database)).includes(tab)) {
        const heard = this.#heard;
        this.#post();
        await sleep(patience);
        if (this.#heard > heard) continue;
        patience *= 2; // or two busy engines could go on ending each other
      }
      if (!signal.aborted) this.#worker.postMessage({ newestTerm: readEngineId(this.#engine).term } satisfies ToWorker);
    }
  }
}
