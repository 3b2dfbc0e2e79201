/**
 * Stet in a browser.
 *
 *     const stet = connect({ url: "https://stet.example.org", token });
 *     const doc = await stet.open("novel");
 *     await doc.insert(0, "Call me Ishmael.");
 *
 * @module
 */

import { setupFor, Stet, type EarlyOpening, type Listener, type Options, type Transport } from "./client.js";
import { databasePrefix } from "./device.js";
import { openImageStore } from "./images/indexeddb.js";
import { readKept } from "./kept.js";
import type { Setup } from "./messages.js";
import { Persistence } from "./persistence.js";
import { channelName, earlyLock, enginePrefix, type FromTab, type FromWorker, type ToTabs } from "./tabs.js";

export * from "./client.js";
export { laptopsOnDevice, type StoredLaptop } from "./device.js";

export interface BrowserOptions extends Options {
  /** Where the package's `worker.js` and `stet.wasm` are served, if your bundler does not find them by itself. */
  workerUrl?: string;
  wasmUrl?: string;
  /**
   * For an editor: keeps a second copy of each long manuscript, from which `open` resolves before the engine has loaded.
   * `status.opening` is set meanwhile, and edits show at once, but resolve only when the engine has them on the disk.
   *
   * It is off because `open` then no longer proves that the laptop can start, and the copy takes up to 6 MB for a book.
   * Set it where writers wait for books to open, as Stet's editor does. See journal/opening-at-once.md for the gain.
   */
  opensEarly?: boolean;
}

/** A page that was stopped may have missed the engine's last messages, or a change of engine. So it keeps asking. */
const askEvery = 2000;

/** Whether some tab runs a database's engine, or is starting it. */
async function isLed(database: string): Promise<boolean> {
  const { held = [] } = await navigator.locks.query();
  return held.some(({ name }) => name === channelName(database, "engine queue"));
}

/** Starts a laptop. All tabs of one person at one service are one laptop, also offline. */
export function connect(options: BrowserOptions): Stet {
  if (!navigator.locks) throw new Error("stet: this page must be served over HTTPS or from localhost");
  const wasm = new URL(options.wasmUrl ?? new URL("./stet.wasm", import.meta.url), location.href);
  const setup = setupFor(options, databasePrefix(options.url), wasm.href);
  const keyStorage = () => localStorage;
  return new Stet(options, openImageStore(setup.database), keyStorage, (listener) => ({
    ...whileShown(() => joinTabs(options, setup, listener)),
    persistence: new Persistence(() => listener.persisted()),
  }));
}

/**
 * A browser may keep a page that was left, frozen, for its Back button. WebKit then takes the page's lock away, and lets its
 * worker keep the engine's. So such a page leaves the other tabs, and joins them anew if it is shown again.
 */
function whileShown(join: () => Transport): Transport {
  let joined: Transport | undefined = join();
  const closing = new AbortController();
  const leave = async () => {
    const left = joined?.close();
    joined = undefined;
    await left;
  };
  const { signal } = closing;
  addEventListener("pagehide", ({ persisted }) => void (persisted && leave()), { signal });
  addEventListener("pageshow", () => (joined ??= join()), { signal });
  return {
    early: joined.early && { read: async (name) => joined?.early?.read(name), end: () => joined?.early?.end() },
    send: (message) => joined?.send(message),
    close() {
      closing.abort();
      return leave();
    },
  };
}

/**
 * Runs a worker, and returns a function that ends it. A browser may freeze a tab in the background, worker and all, and
 * lets it keep its locks. So a frozen tab has no worker. It keeps its own lock, and with that its sessions.
 */
function workerWhileAwake(start: () => Worker): () => void {
  let worker: Worker | undefined = start();
  const ending = new AbortController();
  const stop = () => {
    worker?.terminate();
    worker = undefined;
  };
  const { signal } = ending;
  document.addEventListener("freeze", stop, { signal });
  document.addEventListener("resume", () => (worker ??= start()), { signal });
  return () => {
    ending.abort();
    stop();
  };
}

/** Lets a tab read what is kept, if no engine is running. One that is answers as soon, and its text may be changing. */
function beforeEngine({ database, markLimit }: Setup, tab: string): EarlyOpening {
  let end = () => {};
  const ended = new Promise<void>((resolve) => (end = resolve));
  // A browser takes these two in order. So an engine that is not running yet will find the lock held.
  void navigator.locks.request(channelName(database, earlyLock(tab)), () => ended);
  const isLate = isLed(database);
  void isLate.then((late) => late && end());
  return { end, read: async (name) => ((await isLate) ? undefined : readKept(database, name, tab, markLimit)) };
}

function joinTabs(options: BrowserOptions, setup: Setup, listener: Listener): Transport {
  const tab = crypto.randomUUID();
  const endWorker = workerWhileAwake(() => {
    const worker = options.workerUrl
      ? new Worker(options.workerUrl, { type: "module" })
      : new Worker(new URL("./worker.js", import.meta.url), { type: "module" });
    worker.onerror = (event) => listener.fail(event.message || "the worker could not be loaded; set workerUrl");
    worker.onmessage = async ({ data }: MessageEvent<FromWorker>) => {
      // A laptop that cannot start at all says so. But a tab that another has served may have edits to keep.
      if (data.goesOn && ((await isLed(setup.database)) || engine)) return;
      endWorker();
      listener.fail(data.error);
    };
    worker.postMessage({ ...setup, tab });
    return worker;
  });

  const open = (to: string) => new BroadcastChannel(channelName(setup.database, to));
  const [toEngine, fromEngine, toAll] = [open("engine"), open(tab), open("tabs")];
  const post = (message: FromTab) => toEngine.postMessage(message);
  let engine = ""; // the id of the one that is running
  let received = 0; // how many messages it has sent to this tab
  const hear = ({ data }: MessageEvent<ToTabs>) => {
    if (!data.engine.startsWith(enginePrefix)) return;
    if (data.message === undefined) {
      if (data.engine === engine && (data.count ?? 0) <= received) return; // nothing has changed or been missed
    } else {
      if (data.engine !== engine) return; // it is late, from an engine that has died
      received++;
      if (data.count === received) return listener.message(data.message);
    }
    // It is another engine, or some messages are missing. Either way the sessions are taken up from where they are.
    engine = data.engine;
    received = data.count ?? 0;
    listener.ready();
    post({ tab }); // if that was a dead engine's late answer, the live one will correct it
  };
  // The engine learns from this lock when the tab has gone, so it must not hear of the tab before the lock is held.
  let release = () => {};
  const closed = new Promise<void>((resolve) => (release = resolve));
  let isClosed = false;
  void navigator.locks.request(fromEngine.name, async () => {
    if (isClosed) return;
    toAll.onmessage = fromEngine.onmessage = hear;
    post({ tab });
    const asking = setInterval(() => isClosed || post({ tab }), askEvery);
    await closed;
    clearInterval(asking);
  });
  const early = options.opensEarly ? beforeEngine(setup, tab) : undefined;
  return {
    early,
    send: (message) => post({ tab, engine, message }),
    async close() {
      isClosed = true;
      early?.end();
      endWorker();
      for (const channel of [toEngine, fromEngine, toAll]) channel.close();
      release();
    },
  };
}
