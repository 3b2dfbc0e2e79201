import { Database, type Change } from "../leveldb.js";
import { keyOf, type ImageStore } from "./store.js";

/** Opens the images of the laptop in a directory. A key is "h" for what is held or "b" for its bytes, and then the image's. */
export async function openImageStore(directory: string): Promise<ImageStore> {
  const database = await Database.open(`${directory}/images`);
  let idle: Promise<unknown> = Promise.resolve();
  let closed = false;
  function inTurn<T>(work: () => Promise<T>): Promise<T> {
    if (closed) return Promise.reject(new Error("stet: the client is closed"));
    const done = idle.then(work);
    idle = done.catch(() => {});
    return done;
  }
  return {
    async list() {
      const values = await inTurn(() => database.read((db) => db.values({ gt: "h", lt: "i" }).all()));
      return values.map((json) => JSON.parse(new TextDecoder().decode(json)));
    },
    read: (image) => inTurn(() => database.read((db) => db.get(`b${keyOf(image)}`))),
    write(image, bytes) {
      const changes: Change[] = [[`h${keyOf(image)}`, new TextEncoder().encode(JSON.stringify(image))]];
      if (bytes) changes.push([`b${keyOf(image)}`, bytes]);
      const key = `b${keyOf(image)}`;
      const hasBytes = async () => (await database.read((db) => db.keys({ gte: key, lte: key }).all())).length > 0;
      return inTurn(async () => {
        const isHeld = bytes !== undefined || (await hasBytes());
        await database.write(isHeld ? changes : [[`h${keyOf(image)}`]]);
        return isHeld;
      });
    },
    remove: (image) => inTurn(() => database.write([[`h${keyOf(image)}`], [`b${keyOf(image)}`]])),
    async close() {
      closed = true;
      await idle;
      await database.close();
    },
  };
}
