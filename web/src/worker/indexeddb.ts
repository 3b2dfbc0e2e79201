import { openDB, type DBSchema, type IDBPDatabase, type IDBPObjectStore } from "idb";
import { generation } from "../tabs.js";
import type { Disk } from "./disk.js";

// Writes and copies are keyed by a manuscript's name and then a number that rises.
interface Schema extends DBSchema {
  writes: { key: [string, number]; value: Uint8Array };
  copies: { key: [string, number]; value: string };
  sessions: { key: string; value: string };
  /** Pages read these too: see ../device.ts. */
  summaries: { key: string; value: string };
  /**
   * The fence: one record, under the term of the engine that may write. Every commit puts its own engine's, which the unique
   * index refuses while another's is there. So an engine can write to a database that has been cleared, but not to one that
   * has been taken from it.
   */
  engine: { key: number; value: typeof sole; indexes: { sole: number } };
}

const sole = { sole: 1 };

const stores = ["writes", "copies", "sessions", "summaries", "engine"] as const;

/** An earlier release's worker lets go of the database when it loses its locks. But it may be frozen, or have those out of sight. */
const upgradePatience = 10_000;
const oldTabIsOpen = "another tab has an earlier version of the application; close that one, and reload this";

const allOf = (name: string) => IDBKeyRange.bound([name, 0], [name, Infinity]);

/**
 * `idb` makes a promise for the end of every transaction, and a rejection that nobody handles ends the worker. An abort,
 * as when a site's data is cleared, fails the requests too, so that is where it is heard of. The library's shortcuts,
 * such as `db.get`, leave that promise unhandled, and so must not be used.
 */
function mayAbort<T extends { done: Promise<void> }>(tx: T): T {
  tx.done.catch(() => {});
  return tx;
}

/** It comes last in the task, since a transaction that is being committed can no longer be aborted. */
function commitInThisTask(tx: { commit(): void }) {
  queueMicrotask(() => {
    try {
      tx.commit();
    } catch {} // it has been aborted, which its requests report
  });
}

/**
 * Takes the database for a new engine, whose term is later than the one given. `ending` is aborted once a later engine is found
 * to have it, and nothing is stored from then on.
 *
 * A transaction that is open in a frozen tab holds up the next engine. So each waits for `awake`, makes all of its requests
 * at once, and is committed without a wait for their answers.
 */
export async function openIndexedDB(
  database: string,
  newestTerm: number,
  ending: AbortController,
  awake: () => Promise<void>,
): Promise<Disk & { term: number }> {
  /** Set once a commit has failed, or the browser has closed the connection, as it does when a site's data is cleared. */
  let unchecked = false;
  let closed = () => {};
  /** A transaction that is being committed when Chromium closes its connection may never end. These give up on such. */
  const underWay = new Set<(error: Error) => void>();
  const unlessClosed = <T>(answer: Promise<T>) =>
    new Promise<T>((resolve, reject) => {
      underWay.add(reject);
      void answer.then(resolve, reject).finally(() => underWay.delete(reject));
    });
  async function open(): Promise<IDBPDatabase<Schema>> {
    await awake();
    let giveUp: (error: Error) => void;
    const blocked = new Promise<never>((_, reject) => (giveUp = reject));
    const opening = openDB<Schema>(database, generation, {
      blocked: () => setTimeout(() => giveUp(new Error(oldTabIsOpen)), upgradePatience),
      upgrade(db, _from, _to, tx) {
        mayAbort(tx);
        for (const store of stores) if (!db.objectStoreNames.contains(store)) db.createObjectStore(store);
        // Release 1.4 kept copies of long texts here, under arrays, which come after all other keys.
        tx.objectStore("sessions")
          .delete(IDBKeyRange.lowerBound([]))
          .catch(() => {});
        const fence = tx.objectStore("engine");
        if (!fence.indexNames.contains("sole")) fence.createIndex("sole", "sole", { unique: true });
      },
      blocking: (_, version) => version !== null && ending.abort(),
      terminated() {
        unchecked = true;
        for (const giveUp of underWay) giveUp(new DOMException("the browser has closed the database", "AbortError"));
        underWay.clear();
        closed();
      },
    }).catch((error) => {
      if (error?.name !== "VersionError") throw error;
      throw new Error("a later version of the application has used this browser; reload this tab");
    });
    const opened = await Promise.race([opening, blocked]).catch((error) => {
      opening.then((late) => late.close()).catch(() => {});
      throw error;
    });
    if (ending.signal.aborted) opened.close();
    return opened;
  }
  let db = await open();
  ending.signal.addEventListener("abort", () => db.close());
  async function reading<Name extends (typeof stores)[number], T>(
    name: Name,
    ask: (store: IDBPObjectStore<Schema, [Name], Name>) => Promise<T>,
  ): Promise<T> {
    await awake();
    const tx = mayAbort(db.transaction(name));
    const answer = ask(tx.store);
    commitInThisTask(tx);
    return unlessClosed(answer);
  }

  /** It is unset once this engine has replaced that record, which a full disk puts off. */
  let [predecessor]: (number | undefined)[] = await reading("engine", (store) => store.getAllKeys());
  const term = Math.max(1 + (predecessor ?? 0), 1 + newestTerm, Date.now()); // only the clock outlasts a clearing
  function fence(store: IDBPObjectStore<Schema, typeof stores, "engine", "readwrite">): Promise<unknown> {
    if (predecessor !== undefined) store.delete(predecessor).catch(() => {});
    return store.put(sole, term).catch((error) => {
      if (error?.name === "ConstraintError") ending.abort();
      throw error;
    });
  }

  /** The number of each log's last write, as it was last read, or written with success. */
  const ends = new Map<string, number>();
  const endOf = async (name: string) =>
    (await reading("writes", (store) => store.openKeyCursor(allOf(name), "prev")))?.key[1] ?? 0;
  let lastCopyTime = 0;
  const disk: Disk = {
    onClose(listener) {
      closed = () => listener([...ends.keys()]);
    },
    async check() {
      const changed = new Map<string, number>();
      ending.signal.throwIfAborted();
      if (!unchecked) return [];
      unchecked = false; // the new connection may be closed too
      try {
        db.close(); // first, or opening would wait behind any deletion that this connection is holding up
        db = await open();
        for (const [name, expected] of ends) {
          const end = await endOf(name);
          if (end !== expected) changed.set(name, end);
        }
      } catch (error) {
        unchecked = true;
        throw error;
      }
      if (predecessor !== undefined && [...changed.values()].some(Boolean)) ending.abort(); // that engine has written since
      for (const [name, end] of changed) ends.set(name, end);
      return [...changed.keys()];
    },
    summaries: async () => (await reading("summaries", (store) => store.getAll())).map((json) => JSON.parse(json)),
    async read(name) {
      const [writes, end] = await Promise.all([reading("writes", (store) => store.getAll(allOf(name))), endOf(name)]);
      ends.set(name, end);
      return writes;
    },
    async copies(name) {
      const [keys, values] = await reading("copies", (store) =>
        Promise.all([store.getAllKeys(allOf(name)), store.getAll(allOf(name))]),
      );
      return keys.map(([, time], i) => ({ time, delta: JSON.parse(values[i]) }));
    },
    sessions: (name) => reading("sessions", (store) => store.get(name)),
    async commit(writes) {
      const after = new Map<string, number>();
      await awake();
      try {
        // Without strict durability, a browser reports a transaction as complete before it is on the disk.
        const tx = db.transaction(stores, "readwrite", { durability: "strict" });
        const requests: Promise<unknown>[] = [tx.done];
        try {
          requests.push(fence(tx.objectStore("engine")));
          for (const { name, data, replace, copy, dropCopies, sessions, summary } of writes) {
            if (replace)
              requests.push(tx.objectStore("writes").delete(allOf(name)), tx.objectStore("sessions").delete(name));
            if (replace && !data) {
              requests.push(tx.objectStore("summaries").delete(name));
              after.set(name, 0);
            }
            if (dropCopies) requests.push(tx.objectStore("copies").delete(allOf(name)));
            if (summary) requests.push(tx.objectStore("summaries").put(summary, name));
            if (sessions) requests.push(tx.objectStore("sessions").put(sessions, name));
            if (data) {
              after.set(name, (after.get(name) ?? ends.get(name)!) + 1);
              requests.push(tx.objectStore("writes").add(data, [name, after.get(name)!]));
            }
            if (copy) {
              lastCopyTime = Math.max(lastCopyTime + 1, Date.now());
              requests.push(tx.objectStore("copies").put(copy, [name, lastCopyTime]));
            }
          }
          commitInThisTask(tx);
        } catch (error) {
          requests.push(Promise.reject(error));
          tx.abort();
        }
        await unlessClosed(Promise.all(requests));
      } catch (error) {
        unchecked = true;
        throw error;
      }
      predecessor = undefined;
      for (const [name, end] of after) ends.set(name, end);
    },
  };
  await disk.commit([]).catch(() => {}); // a full disk can still be read
  return { ...disk, term };
}
