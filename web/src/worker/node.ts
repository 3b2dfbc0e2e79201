// The worker under Node. It has one "tab", and null means "ready" one way and "stop" the other.

import { readFile } from "node:fs/promises";
import { parentPort, workerData } from "node:worker_threads";
import NodeWebSocket from "ws";
import type { Setup } from "../messages.js";
import { Host } from "./host.js";
import { openLevel } from "./level.js";

const setup: Setup = workerData;
const port = parentPort!;
const [disk, wasm] = await Promise.all([openLevel(setup.database), readFile(setup.wasm).then(WebAssembly.compile)]);
const host = await Host.start(setup, {
  disk,
  wasm,
  WebSocket: NodeWebSocket as unknown as typeof WebSocket,
  post: (_, message) => port.postMessage(message),
  fail(error) {
    throw new Error(error);
  },
});
port.on("message", async (message: string | null) => {
  if (message !== null) return host.request("", message);
  await host.stop();
  await disk.close();
  process.exit(); // ends only this thread
});
port.postMessage(null);
