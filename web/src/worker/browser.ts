// A tab's worker. See ../tabs.ts.

import type { Setup } from "../messages.js";
import { channelName, type FromTab, type ToTabs } from "../tabs.js";
import { describe, Host } from "./host.js";
import { openIndexedDB } from "./indexeddb.js";

/** Tells this worker's own tab, and ends, which lets another tab's worker take over. */
function fail(error: unknown) {
  postMessage(describe(error));
  close();
}

async function fetchWasm(url: string): Promise<WebAssembly.Module> {
  const response = await fetch(url);
  // A browser keeps the optimised code only of a module that was streamed.
  if (response.headers.get("Content-Type") === "application/wasm") return WebAssembly.compileStreaming(response);
  return WebAssembly.compile(await response.arrayBuffer()).catch(() => {
    throw new Error(`the engine is not at ${url}; set wasmUrl`);
  });
}

async function lead(setup: Setup, wasm: Promise<WebAssembly.Module>) {
  const engine = crypto.randomUUID();
  const open = (to: string) => new BroadcastChannel(channelName(setup.database, to));
  const tabs = new Map<string, BroadcastChannel>();
  const post = (tab: string, message?: string) => tabs.get(tab)?.postMessage({ engine, message } satisfies ToTabs);
  const host = await Host.start(setup, { disk: await openIndexedDB(setup.database), wasm, WebSocket, post, fail });

  open("engine").onmessage = ({ data }: MessageEvent<FromTab>) => {
    const { tab, message } = data;
    if (!tabs.has(tab)) {
      const channel = open(tab);
      tabs.set(tab, channel);
      void navigator.locks.request(channel.name, () => {
        tabs.delete(tab);
        channel.close();
        // Its last edits may still be on their way.
        setTimeout(() => host.drop(tab), 500);
      });
    }
    if (message === undefined) post(tab);
    else if (data.engine === engine) host.request(tab, message);
  };
  open("tabs").postMessage({ engine } satisfies ToTabs);
  addEventListener("online", () => host.retry());
  await new Promise(() => {}); // the lock is held for as long as the worker lives
}

onmessage = ({ data: setup }: MessageEvent<Setup>) => {
  // Every tab fetches the engine at once, as it may be offline by the time that it has to lead.
  const wasm = fetchWasm(setup.wasm);
  wasm.catch(() => {});
  navigator.locks.request(channelName(setup.database, "engine"), () => lead(setup, wasm)).catch(fail);
};
addEventListener("error", (event) => fail(event.message));
addEventListener("unhandledrejection", (event) => fail(event.reason));
