// SQLite's calls block. So under Node each store has a thread, and a slow disk holds up neither the engine nor the application.

import { parentPort, Worker } from "node:worker_threads";

/** What such a thread is started with. */
export interface StoreSetup {
  store: "manuscripts" | "images";
  directory: string;
}

type Methods = Record<string, (...args: unknown[]) => Promise<unknown>>;
type Call = [id: number, method: string, args: unknown[]];
type Answer = [id: number, value: unknown, error?: Error];

/** Opens a store in a new thread, and resolves with one that passes each call on. It keeps the process alive only during calls. */
export async function openInThread<Store extends { close(): Promise<void> }>(workerData: StoreSetup): Promise<Store> {
  const worker = new Worker(new URL("./worker-node.js", import.meta.url), { workerData, execArgv: [] });
  const waiting = new Map<number, (value: unknown, error?: Error) => void>();
  let [calls, ended] = [0, undefined as Error | undefined];
  worker.on("message", ([id, value, error]: Answer) => waiting.get(id)!(value, error));
  worker.on("error", (error) => (ended = error));
  worker.on("exit", () => {
    ended ??= new Error("stet: the client is closed");
    for (const settle of waiting.values()) settle(undefined, ended);
  });
  const call = (method: string, ...args: unknown[]) =>
    new Promise((resolve, reject) => {
      if (ended) throw ended;
      const id = ++calls;
      waiting.set(id, (value, error) => {
        waiting.delete(id);
        if (waiting.size === 0) worker.unref();
        if (error) reject(error);
        else resolve(value);
      });
      worker.ref();
      worker.postMessage([id, method, args] satisfies Call);
    });
  const names = (await call("methods")) as string[];
  const methods: Methods = Object.fromEntries(names.map((name) => [name, call.bind(null, name)]));
  return { ...methods, close: () => call("close").finally(() => worker.terminate()) } as unknown as Store;
}

/** The other end. */
export function serve(store: object): void {
  const methods = { ...store, methods: async () => Object.keys(store) } as Methods;
  const answer = (...message: Answer) => parentPort!.postMessage(message);
  parentPort!.on("message", ([id, method, args]: Call) =>
    methods[method](...args).then(
      (value) => answer(id, value),
      (error) => answer(id, undefined, error),
    ),
  );
}
