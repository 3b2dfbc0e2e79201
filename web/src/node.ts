/**
 * Stet under Node. It is the same as in a browser, but keeps its manuscripts in a directory.
 *
 * @module
 */

import { once } from "node:events";
import { join, resolve } from "node:path";
import { fileURLToPath } from "node:url";
import { Worker } from "node:worker_threads";
import { setupFor, Stet, type Listener, type Options, type Transport } from "./client.js";
import { defaultDirectory } from "./directory.js";
import type { ImageStore } from "./images/store.js";
import { keyFile } from "./key-file.js";
import { lockDirectory } from "./lock.js";
import type { Setup } from "./messages.js";
import { openInThread } from "./store-thread.js";

export * from "./client.js";

/** Starts a laptop. Only one client at a time can use its database. It keeps the process alive until it is closed. */
export function connect(options: Options): Stet {
  const setup = setupFor(options, "", fileURLToPath(new URL("./stet.wasm", import.meta.url)));
  const { directory, claim } =
    options.database === undefined ? defaultDirectory(options, setup.database) : { directory: options.database };
  setup.database = resolve(directory);
  const [tokens, maySend] = [() => stet.tokens, () => claim?.isVerified ?? true];
  const locked = lockDirectory(setup.database).then(async (unlock) => {
    try {
      await claim?.admit(await readProofs(setup), tokens);
      return unlock;
    } catch (error) {
      await unlock();
      throw error;
    }
  });
  const images = locked.then(() => openImageStore(setup.database));
  function start(listener: Listener): Transport {
    let worker: Engine | undefined;
    const fail = (error: Error) => listener.fail(error.message);
    const started = locked.then(() => {
      worker = startEngine({ ...setup, mode: maySend() ? undefined : "held" }, listener);
      if (!maySend()) claim!.settle(tokens).then(worker.release, fail);
    }, fail);
    return {
      send: (message) => worker!.send(message),
      async close() {
        claim?.close();
        await started;
        await worker?.close();
        const unlock = await locked.catch(() => {});
        await unlock?.();
      },
    };
  }
  const stet: Stet = new Stet(options, images, () => keyFile(join(setup.database, "key.json")), start, maySend);
  return stet;
}

const openImageStore = (directory: string) => openInThread<ImageStore>({ store: "images", directory });

const startWorker = (workerData: Setup) =>
  new Worker(new URL("./worker-node.js", import.meta.url), { workerData, execArgv: [] });

/** Returns the proof, or "", of each manuscript that a locked directory has text or images for. */
async function readProofs(setup: Setup): Promise<string[]> {
  const [proofs]: Map<string, string>[] = await once(startWorker({ ...setup, mode: "proofs" }), "message");
  const store = await openImageStore(setup.database);
  for (const { name } of await store.list().finally(() => store.close())) if (!proofs.has(name)) proofs.set(name, "");
  return [...proofs.values()];
}

interface Engine extends Transport {
  /** Ends its hold. */
  release: () => void;
}

function startEngine(setup: Setup, listener: Listener): Engine {
  const worker = startWorker(setup);
  const exited = new Promise((resolve) => worker.once("exit", resolve));
  worker.on("message", (message: string | null) => (message === null ? listener.ready() : listener.message(message)));
  worker.on("error", (error) => listener.fail(error.message));
  return {
    send: (message) => worker.postMessage(message),
    release: () => worker.postMessage(true),
    async close() {
      worker.postMessage(null);
      await exited;
    },
  };
}
