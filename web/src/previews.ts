// A preview is a page's drawing of the start of a manuscript, for the next page to show until its engine has loaded. The
// engine stores it, and vouches for it in each commit (../internal/engine/preview.go). This reads it without an engine.

import { resultOf } from "./images/indexeddb.js";

/** Uses a laptop's sessions, among which the previews lie. It makes no database, and holds none open. */
async function withSessions<T>(database: string, use: (db: IDBDatabase) => Promise<T>): Promise<T | undefined> {
  const opening = indexedDB.open(database);
  let isNew = false;
  opening.onupgradeneeded = () => {
    isNew = true;
    opening.transaction!.abort();
  };
  const db = await resultOf(opening).catch((error) => (isNew ? undefined : Promise.reject(error)));
  try {
    return db?.objectStoreNames.contains("sessions") ? await use(db) : undefined;
  } finally {
    db?.close();
  }
}

/** Resolves with a manuscript's preview, if that shows the text as the laptop's disk has it now. */
export const readPreview = (database: string, name: string): Promise<string | undefined> =>
  withSessions(database, async (db) => {
    const store = db.transaction("sessions").objectStore("sessions");
    const [preview, checkpoint] = await Promise.all([[name], name].map((key) => resultOf(store.get(key))));
    if (!preview || !checkpoint) return undefined;
    const { sum, drawing } = JSON.parse(preview);
    return JSON.parse(checkpoint).Preview?.Sum === sum ? drawing : undefined;
  });

export const erasePreviews = (database: string): Promise<void> =>
  withSessions(database, (db) => {
    const tx = db.transaction("sessions", "readwrite", { durability: "strict" });
    tx.objectStore("sessions").delete(IDBKeyRange.lowerBound([])); // arrays come after all other keys
    return new Promise<void>((resolve, reject) => {
      tx.oncomplete = () => resolve();
      tx.onabort = () => reject(tx.error);
    });
  });
