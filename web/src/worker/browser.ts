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
  const { status } = response;
  if (status >= 500 || status === 408 || status === 429)
    throw new TypeError(`the engine could not be fetched from ${url} (${status})`);
  // A browser keeps the optimised code only of a module that was streamed.
  if (response.headers.get("Content-Type") === "application/wasm") return WebAssembly.compileStreaming(response);
  return WebAssembly.compile(await response.arrayBuffer()).catch(() => {
    throw new Error(`the engine is not at ${url}; set wasmUrl`);
  });
}

const refetchAfter = 2000;

/** Tries again for as long as the network or the server is at fault. Fetching reports that as a TypeError. */
async function keepFetching(url: string, attempt: Promise<WebAssembly.Module>): Promise<WebAssembly.Module> {
  for (; ; attempt = fetchWasm(url)) {
    try {
      return await attempt;
    } catch (error) {
      if (!(error instanceof TypeError)) throw error;
    }
    await new Promise((resolve) => setTimeout(resolve, refetchAfter));
  }
}

/** Every tab holds a lock, even while it is frozen. */
async function openTabs(database: string): Promise<string[]> {
  const [{ held = [] }, prefix] = [await navigator.locks.query(), channelName(database, "")];
  const ids = held.flatMap(({ name }) => (name?.startsWith(prefix) ? name.slice(prefix.length) : []));
  return ids.filter((id) => /^[\da-f-]{36}$/.test(id));
}

async function lead(setup: Setup, wasm: Promise<WebAssembly.Module>) {
  const engine = crypto.randomUUID();
  const open = (to: string) => new BroadcastChannel(channelName(setup.database, to));
  const tabs = new Map<string, { channel: BroadcastChannel; count: number }>();
  const post = (tab: string, message?: string) => {
    const to = tabs.get(tab);
    to?.channel.postMessage({ engine, message, count: message === undefined ? to.count : ++to.count } satisfies ToTabs);
  };
  const [disk, present] = await Promise.all([openIndexedDB(setup.database), openTabs(setup.database)]);
  const host = await Host.start(setup, { disk, wasm, WebSocket, tabs: present, post, fail });

  const watch = (tab: string) => {
    const channel = open(tab);
    tabs.set(tab, { channel, count: 0 });
    void navigator.locks.request(channel.name, () => {
      tabs.delete(tab);
      channel.close();
      // Its last edits may still be on their way.
      setTimeout(() => host.drop(tab), 500);
    });
  };
  present.forEach(watch);
  open("engine").onmessage = ({ data }: MessageEvent<FromTab>) => {
    const { tab, message } = data;
    if (!tabs.has(tab)) watch(tab);
    if (message !== undefined && data.engine === engine) host.request(tab, message);
    else post(tab); // it asks which engine is running, or has missed the change
  };
  open("tabs").postMessage({ engine } satisfies ToTabs);
  addEventListener("online", () => host.retry());
  await new Promise(() => {}); // the lock is held for as long as the worker lives
}

/** Leads when this tab's turn comes. Leading never ends, so each later step is for a tab that has not led. */
async function awaitTurn(setup: Setup) {
  const lock = channelName(setup.database, "engine");
  // Every tab fetches the engine at once, as it may be offline by the time that it has to lead.
  const first = fetchWasm(setup.wasm);
  const wasm = keepFetching(setup.wasm, first);
  let isFetching = true;
  const fetched = wasm.catch(() => {}).then(() => (isFetching = false));
  // A laptop that cannot start at all says so.
  await navigator.locks.request(lock, { ifAvailable: true }, (held) => held && lead(setup, first));
  // But one that runs has edits to keep. If this tab is still fetching at its turn, it lets the others go first.
  await navigator.locks.request(lock, () => isFetching || lead(setup, wasm));
  await fetched;
  await navigator.locks.request(lock, () => lead(setup, wasm));
}

onmessage = ({ data: setup }: MessageEvent<Setup>) => void awaitTurn(setup).catch(fail);
addEventListener("error", (event) => fail(event.message));
addEventListener("unhandledrejection", (event) => fail(event.reason));
