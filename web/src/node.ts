/**
 * Stet under Node. It is the same as in a browser, but keeps its manuscripts in a directory.
 *
 * @module
 */

import { existsSync, readdirSync, writeFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { fileURLToPath } from "node:url";
import { Worker } from "node:worker_threads";
import { setupFor, Stet, type Listener, type Options, type Transport } from "./client.js";
import { openImageStore } from "./images/level.js";
import { lockDirectory } from "./leveldb.js";
import type { Setup } from "./messages.js";

export * from "./client.js";

/** Starts a laptop. Only one client at a time can use its database. It keeps the process alive until it is closed. */
export function connect(options: Options): Stet {
  const setup = setupFor(options, "", fileURLToPath(new URL("./stet.wasm", import.meta.url)));
  setup.database = resolve(options.database ?? defaultDirectory(options.url, setup.database));
  const locked = lockDirectory(setup.database);
  const images = locked.then(() => openImageStore(setup.database));
  return new Stet(options, images, (listener) => {
    let worker: Transport | undefined;
    const started = locked.then(
      () => void (worker = startWorker(setup, listener)),
      (error) => listener.fail(error.message),
    );
    return {
      send: (message) => worker!.send(message),
      async close() {
        await started;
        await worker?.close();
        const unlock = await locked.catch(() => {});
        await unlock?.();
      },
    };
  });
}

function startWorker(workerData: Setup, listener: Listener): Transport {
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
}

/**
 * Names a subject's directory after the service's host and path.
 *
 * Release 1.0 went by the host alone, and such a directory may have unsent edits. Nothing in it says which service they
 * are for. So only one at the host's root may claim it, by an empty file in it, and any other must be told.
 */
function defaultDirectory(url: string, subject: string): string {
  const { host, pathname } = new URL(url);
  const path = pathname.replace(/\/?$/, "/");
  const [own, older] = [host + path, host].map((service) => join("stet-data", encodeURIComponent(service), subject));
  if (existsSync(own) || !existsSync(older)) return own;
  const claim = `service ${encodeURIComponent(path)}`;
  const claimed = readdirSync(older).find((file) => file.startsWith("service "));
  if (!claimed && path !== "/")
    throw new Error(
      `${older} is from Stet 1.0, and may have unsent edits for another service at ${host}. ` +
        `If it is for ${url}, move it to ${own}. If not, name a place with the option "database".`,
    );
  if (!claimed) writeFileSync(join(older, claim), "");
  return !claimed || claimed === claim ? older : own;
}
