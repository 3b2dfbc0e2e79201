import { Database } from "../database.js";
import { keyOf, type ImageStore } from "./store.js";

/** Opens the images of the laptop in a directory. A key is "h" for what is held or "b" for its bytes, and then the image's. */
export async function openImageStore(directory: string): Promise<ImageStore> {
  /** It is unset until it is needed, and after it has failed. */
  let opening: Promise<Database> | undefined;
  let closed = false;
  async function use<T>(act: (database: Database) => T): Promise<T> {
    if (closed) throw new Error("stet: the client is closed");
    opening ??= Database.open(`${directory}/images`).catch((error) => {
      opening = undefined;
      throw error;
    });
    return opening.then(act);
  }
  return {
    list: () => use((database) => database.values("h").map((json) => JSON.parse(new TextDecoder().decode(json)))),
    read: (image) => use((database) => database.get(`b${keyOf(image)}`)),
    write: (image, bytes) =>
      use((database) => {
        const [key, json] = [keyOf(image), Buffer.from(JSON.stringify(image))];
        const isHeld = bytes !== undefined || database.keys(`b${key}`).includes(`b${key}`);
        if (bytes)
          database.write([
            [`h${key}`, json],
            [`b${key}`, bytes],
          ]);
        else database.write([[`h${key}`, isHeld ? json : undefined]]);
        return isHeld;
      }),
    remove: (image) => use((database) => database.write([[`h${keyOf(image)}`], [`b${keyOf(image)}`]])),
    async close() {
      closed = true;
      await opening?.then((database) => database.close());
    },
  };
}
