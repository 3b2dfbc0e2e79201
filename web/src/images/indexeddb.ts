import { keyOf, type Held, type ImageStore } from "./store.js";

export const resultOf = <T>(request: IDBRequest<T>) =>
  new Promise<T>((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });

/** Opens the images of the laptop that has a database. All of its tabs may do so at once. */
export async function openImageStore(database: string): Promise<ImageStore> {
  const name = `images of ${database}`;
  const tabs = new BroadcastChannel(name);
  let changed = () => {};
  let closed = false;
  /** It is unset after a failure, or once the browser has closed it, as when a site's data is cleared. */
  let connection: Promise<IDBDatabase> | undefined;

  async function open() {
    const opening = indexedDB.open(name, 1);
    opening.onupgradeneeded = () => {
      opening.result.createObjectStore("held");
      opening.result.createObjectStore("bytes");
    };
    const db = await resultOf(opening);
    db.onclose = () => {
      disconnect();
      changed();
    };
    return db;
  }

  function disconnect() {
    connection?.then((db) => db.close()).catch(() => {});
    connection = undefined;
  }

  async function use<T>(act: (db: IDBDatabase) => Promise<T>): Promise<T> {
    if (closed) throw new Error("stet: the client is closed");
    try {
      return await act(await (connection ??= open()));
    } catch (error) {
      disconnect();
      throw error;
    }
  }

  const change = (act: (held: IDBObjectStore, bytes: IDBObjectStore) => void) =>
    use(async (db) => {
      const tx = db.transaction(["held", "bytes"], "readwrite", { durability: "strict" });
      try {
        act(tx.objectStore("held"), tx.objectStore("bytes"));
      } catch (error) {
        tx.abort(); // or an image would be listed without its bytes
        throw error;
      }
      await new Promise((resolve, reject) => {
        tx.oncomplete = resolve;
        tx.onabort = () => reject(tx.error);
      });
      if (!closed) tabs.postMessage(null);
    });

  return {
    list: () => use((db) => resultOf<Held[]>(db.transaction("held").objectStore("held").getAll())),
    read: (image) => use((db) => resultOf(db.transaction("bytes").objectStore("bytes").get(keyOf(image)))),
    async write(image, data) {
      const key = keyOf(image);
      let stored!: IDBRequest<number>;
      await change((held, bytes) => {
        held.put(image, key);
        if (data) bytes.put(data, key);
        stored = bytes.count(key);
        stored.onsuccess = () => void (stored.result || held.delete(key));
      });
      return stored.result > 0;
    },
    remove: (image) =>
      change((held, bytes) => {
        held.delete(keyOf(image));
        bytes.delete(keyOf(image));
      }),
    onChange(listener) {
      tabs.onmessage = changed = listener;
    },
    async close() {
      closed = true;
      tabs.close();
      disconnect();
    },
  };
}
