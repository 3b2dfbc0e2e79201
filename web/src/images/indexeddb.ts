import { keyOf, type Held, type ImageStore } from "./store.js";

export const resultOf = <T>(request: IDBRequest<T>) =>
  new Promise<T>((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });

/** Opens the images of the laptop that has a database. All of its tabs may do so at once. */
export async function openImageStore(database: string): Promise<ImageStore> {
  const name = `images of ${database}`;
  const opening = indexedDB.open(name, 1);
  opening.onupgradeneeded = () => {
    opening.result.createObjectStore("held");
    opening.result.createObjectStore("bytes");
  };
  const db = await resultOf(opening);
  const tabs = new BroadcastChannel(name);

  async function change(act: (held: IDBObjectStore, bytes: IDBObjectStore) => void) {
    const tx = db.transaction(["held", "bytes"], "readwrite", { durability: "strict" });
    act(tx.objectStore("held"), tx.objectStore("bytes"));
    await new Promise((resolve, reject) => {
      tx.oncomplete = resolve;
      tx.onabort = () => reject(tx.error);
    });
    tabs.postMessage(null);
  }

  return {
    list: () => resultOf<Held[]>(db.transaction("held").objectStore("held").getAll()),
    read: (image) => resultOf(db.transaction("bytes").objectStore("bytes").get(keyOf(image))),
    write: (image, data) =>
      change((held, bytes) => {
        held.put(image, keyOf(image));
        if (data) bytes.put(data, keyOf(image));
      }),
    remove: (image) =>
      change((held, bytes) => {
        held.delete(keyOf(image));
        bytes.delete(keyOf(image));
      }),
    onChange(listener) {
      tabs.onmessage = listener;
    },
    async close() {
      tabs.close();
      db.close();
    },
  };
}
