// The worker under Node. It has one "tab", and null means "ready" one way and "stop" the other. True ends a hold.

import { readFile } from "node:fs/promises";
import { parentPort, workerData } from "node:worker_threads";
import NodeWebSocket from "ws";
import type { Setup } from "../messages.js";
import { Host } from "./host.js";
import { openSQLite } from "./sqlite.js";
import { readProofs } from "./proofs.js";

const setup: Setup = workerData;
const port = parentPort!;
const [disk, wasm] = await Promise.all([openSQLite(setup.database), readFile(setup.wasm).then(WebAssembly.compile)]);
if (setup.mode === "proofs") {
  const proofs = await readProofs(disk, wasm).finally(() => disk.close());
  port.postMessage(proofs);
  process.exit();
}
let maySend = setup.mode !== "held";
const host = await Host.start(setup, {
  disk,
  wasm,
  WebSocket: NodeWebSocket as unknown as typeof WebSocket,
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
