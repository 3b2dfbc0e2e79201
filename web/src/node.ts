/**
 * Stet under Node. It is the same as in a browser, but keeps its manuscripts in a directory.
 *
 * @module
 */

import { fileURLToPath } from "node:url";
import { Worker } from "node:worker_threads";
import { setupFor, Stet, type Options } from "./client.js";
import { openImageStore } from "./images/level.js";

export * from "./client.js";

/** Starts a laptop. Only one process at a time can use its database. It keeps the process alive until it is closed. */
export function connect(options: Options): Stet {
  const prefix = `stet-data/${encodeURIComponent(new URL(options.url).host)}/`;
  const workerData = setupFor(options, prefix, fileURLToPath(new URL("./stet.wasm", import.meta.url)));
  return new Stet(options, openImageStore(workerData.database), (listener) => {
    const worker = new Worker(new URL("./worker-node.js", import.meta.url), { workerData, execArgv: [] });
    const exited = new Promise((resolve) => worker.once("exit", resolve));
    worker.on("message", (message: string | null) => (message === null ? listener.ready() : listener.message(message)));
    worker.on("error", (error) => listener.fail(error.message));
    return {
      send: (message) => worker.postMessage(message),
      async close() {
        worker.postMessage(null);
        await exited;
      },
    };
  });
}
