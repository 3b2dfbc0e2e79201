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
import { Tab } from "./tab.js";

export * from "./client.js";
export { laptopsOnDevice, type StoredLaptop } from "./device.js";

export interface BrowserOptions extends Options {
  /** Where the package's `worker.js` and `stet.wasm` are served, if your bundler does not find them by itself. */
  workerUrl?: string;
  wasmUrl?: string;
  /** @deprecated It does nothing: a manuscript opens once the engine can store its edits. See journal/opening-exactly.md. */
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
    const persistence = new Persistence(() => listener.persisted());
    return Object.assign(new Tab(setup, worker, listener), { persistence });
  });
}
