// A worker under Node: a store's, or the engine's.

import { readFile } from "node:fs/promises";
import { parentPort, workerData } from "node:worker_threads";
import { openImageStore } from "../images/sqlite.js";
import type { Setup } from "../messages.js";
import { openInThread, serve, type StoreSetup } from "../store-thread.js";
import { Host } from "./host.js";
import { readProofs } from "./proofs.js";
import { openSQLite, type SQLiteDisk } from "./sqlite.js";

/** It has one "tab", and null means "ready" one way and "stop" the other. True ends a hold. */
async function runEngine(setup: Setup) {
  const port = parentPort!;
  const [disk, wasm, ws] = await Promise.all([
    openInThread<SQLiteDisk>({ store: "manuscripts", directory: setup.database }),
    readFile(setup.wasm).then(WebAssembly.compile),
    import("ws"),
  ]);
  if (setup.mode === "proofs") {
    const proofs = await readProofs(disk, wasm).finally(() => disk.close());
    port.postMessage(proofs);
    process.exit();
  }
  let maySend = setup.mode !== "held";
  const host = await Host.start(setup, {
    disk,
    wasm,
    WebSocket: ws.default as unknown as typeof WebSocket,
    // With this, the tests have a mistake of the collector's show at once. See ../../test/collector.test.ts.
    env: process.env.STET_STRESS_COLLECTOR ? { GOGC: "5", GODEBUG: "clobberfree=1" } : {},
    maySend: () => maySend,
    post: (_, message) => port.postMessage(message),
    fail(error) {
      throw new Error(error);
    },
  });
  port.on("message", async (message: string | true | null) => {
    if (message === true) {
      maySend = true;
      return host.retry();
    }
    if (message !== null) return host.request("", message);
    await host.stop();
    await disk.close();
    process.exit(); // ends only this thread
  });
  port.postMessage(null);
}

const setup: Setup | StoreSetup = workerData;
if ("store" in setup) serve(await { manuscripts: openSQLite, images: openImageStore }[setup.store](setup.directory));
else await runEngine(setup);
