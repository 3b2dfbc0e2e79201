import { openDB, type DBSchema, type IDBPDatabase } from "idb";
import { keysUnder } from "../kept.js";
import type { Disk } from "./disk.js";

// Writes and copies are keyed by a manuscript's name and then a number that rises.
interface Schema extends DBSchema {
  writes: { key: [string, number]; value: Uint8Array };
  copies: { key: [string, number]; value: string };
  /** A name, a kind and a part are the key of what is kept for pages, which read it themselves: see ../kept.ts. */
  sessions: { key: string | [string, string, number]; value: string | Uint8Array };
  /** Pages read these too: see ../device.ts. */
  summaries: { key: string; value: string };
}

const stores = ["writes", "copies", "sessions", "summaries"] as const;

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

export async function openIndexedDB(database: string): Promise<Disk> {
  /** Set once a commit has failed, or the browser has closed the connection, as it does when a site's data is cleared. */
  let unchecked = false;
  let closed = () => {};
  const open = (): Promise<IDBPDatabase<Schema>> =>
    openDB<Schema>(database, 4, {
      upgrade(db, _from, _to, tx) {
        mayAbort(tx);
        for (const store of stores) if (!db.objectStoreNames.contains(store)) db.createObjectStore(store);
      },
      terminated() {
        unchecked = true;
        closed();
      },
    });
  let db = await open();
  const reading = <Name extends (typeof stores)[number]>(store: Name) => mayAbort(db.transaction(store)).store;

  /** The number of each log's last write, as it was last read, or written with success. */
  const ends = new Map<string, number>();
  const endOf = async (name: string) => (await reading("writes").openKeyCursor(allOf(name), "prev"))?.key[1] ?? 0;
  let lastCopyTime = 0;
  return {
    onClose(listener) {
      closed = () => listener([...ends.keys()]);
    },
    async check() {
      const changed = new Map<string, number>();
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
      for (const [name, end] of changed) ends.set(name, end);
      return [...changed.keys()];
    },
    summaries: async () => (await reading("summaries").getAll()).map((json) => JSON.parse(json)),
    async read(name) {
      const [writes, end] = await Promise.all([reading("writes").getAll(allOf(name)), endOf(name)]);
      ends.set(name, end);
      return writes;
    },
    async copies(name) {
      const store = reading("copies");
      const [keys, values] = await Promise.all([store.getAllKeys(allOf(name)), store.getAll(allOf(name))]);
      return keys.map(([, time], i) => ({ time, delta: JSON.parse(values[i]) }));
    },
    sessions: async (name) => reading("sessions").get(name) as Promise<string | undefined>,
    async commit(writes) {
      const after = new Map<string, number>();
      try {
        // Without strict durability, a browser reports a transaction as complete before it is on the disk.
        const tx = db.transaction(stores, "readwrite", { durability: "strict" });
        const requests: Promise<unknown>[] = [tx.done];
        try {
          for (const { name, data, replace, copy, dropCopies, sessions, summary, kept } of writes) {
            if (replace)
              requests.push(tx.objectStore("writes").delete(allOf(name)), tx.objectStore("sessions").delete(name));
            if (replace && !data) {
              requests.push(tx.objectStore("summaries").delete(name));
              requests.push(tx.objectStore("sessions").delete(keysUnder(name)));
              after.set(name, 0);
            }
            if (kept?.part === 0) requests.push(tx.objectStore("sessions").delete(keysUnder(name, kept.kind)));
            if (kept?.data.length)
              requests.push(tx.objectStore("sessions").put(kept.data, [name, kept.kind, kept.part]));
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
        } catch (error) {
          requests.push(Promise.reject(error));
          tx.abort();
        }
        await Promise.all(requests);
      } catch (error) {
        unchecked = true;
        throw error;
      }
      for (const [name, end] of after) ends.set(name, end);
    },
  };
}
