import { openDB, type DBSchema } from "idb";
import type { Disk } from "./disk.js";

// Writes and copies are keyed by a manuscript's name and then a number that rises.
interface Schema extends DBSchema {
  writes: { key: [string, number]; value: Uint8Array };
  copies: { key: [string, number]; value: string };
  sessions: { key: string; value: string };
  /** Pages read these too: see ../device.ts. */
  summaries: { key: string; value: string };
}

const stores = ["writes", "copies", "sessions", "summaries"] as const;

const allOf = (name: string) => IDBKeyRange.bound([name, 0], [name, Infinity]);

export async function openIndexedDB(database: string): Promise<Disk> {
  const db = await openDB<Schema>(database, 3, {
    upgrade(db) {
      for (const store of stores) if (!db.objectStoreNames.contains(store)) db.createObjectStore(store);
    },
  });
  const last = new Map<string, number>();
  let lastCopyTime = 0;
  return {
    summaries: async () => (await db.getAll("summaries")).map((json) => JSON.parse(json)),
    async read(name) {
      const { store } = db.transaction("writes");
      const [writes, end] = await Promise.all([store.getAll(allOf(name)), store.openKeyCursor(allOf(name), "prev")]);
      last.set(name, end?.key[1] ?? 0);
      return writes;
    },
    async copies(name) {
      const { store } = db.transaction("copies");
      const [keys, values] = await Promise.all([store.getAllKeys(allOf(name)), store.getAll(allOf(name))]);
      return keys.map(([, time], i) => ({ time, delta: JSON.parse(values[i]) }));
    },
    sessions: (name) => db.get("sessions", name),
    async commit(writes) {
      // Without strict durability, a browser reports a transaction as complete before it is on the disk.
      const tx = db.transaction(stores, "readwrite", { durability: "strict" });
      const requests: Promise<unknown>[] = [tx.done];
      try {
        for (const { name, data, replace, copy, sessions, summary } of writes) {
          last.set(name, last.get(name)! + 1);
          if (replace)
            requests.push(tx.objectStore("writes").delete(allOf(name)), tx.objectStore("sessions").delete(name));
          if (replace && !data) requests.push(tx.objectStore("summaries").delete(name));
          if (summary) requests.push(tx.objectStore("summaries").put(summary, name));
          if (sessions) requests.push(tx.objectStore("sessions").put(sessions, name));
          if (data) requests.push(tx.objectStore("writes").add(data, [name, last.get(name)!]));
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
    },
  };
}
