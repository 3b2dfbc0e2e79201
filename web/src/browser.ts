/**
 * Stet in a browser.
 *
 *     const stet = connect({ url: "https://stet.example.org", token });
 *     const doc = await stet.open("novel");
 *     await doc.insert(0, "Call me Ishmael.");
 *
 * @module
 */

import { setupFor, Stet, type Options } from "./client.js";
import { databasePrefix } from "./device.js";
import { openImageStore } from "./images/indexeddb.js";
import { Persistence } from "./persistence.js";
import { beforeEngine, Tab } from "./tab.js";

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

/** Starts a laptop. All tabs of one person at one service are one laptop, also offline. */
export function connect(options: BrowserOptions): Stet {
  if (!navigator.locks) throw new Error("stet: this page must be served over HTTPS or from localhost");
  const wasm = new URL(options.wasmUrl ?? new URL("./stet.wasm", import.meta.url), location.href);
  const setup = setupFor(options, databasePrefix(options.url), wasm.href);
  const keyStorage = () => localStorage;
  return new Stet(options, openImageStore(setup.database), keyStorage, (listener) => {
    const worker = options.workerUrl
      ? new Worker(options.workerUrl, { type: "module" })
      : new Worker(new URL("./worker.js", import.meta.url), { type: "module" });
    const tab = new Tab(setup, worker, listener);
    if (options.opensEarly) tab.early = beforeEngine(setup, tab.id);
    return Object.assign(tab, { persistence: new Persistence(() => listener.persisted()) });
  });
}
