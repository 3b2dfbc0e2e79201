import { Database } from "../database.js";
import { keyOf, type Held, type ImageStore } from "./store.js";
import { UnsentNote } from "./unsent-note.js";

/** Opens the images of the laptop in a directory. A key is "h" for what is held or "b" for its bytes, and then the image's. */
export async function openImageStore(directory: string): Promise<ImageStore> {
  /** It is unset until it is needed, and after it has failed. */
  let opening: Promise<Database> | undefined;
  let closed = false;
  const note = new UnsentNote(directory);
  /** The keys of the unsent images, once all have been listed. */
  let unsent: Set<string> | undefined;
  async function open() {
    note.check(`${directory}/images`);
    return Database.open(`${directory}/images`);
  }
  async function use<T>(act: (database: Database) => T): Promise<T> {
    if (closed) throw new Error("stet: the client is closed");
    opening ??= open().catch((error) => {
      opening = undefined;
      throw error;
    });
    return opening.then(act);
  }
  function updateNote() {
    try {
      if (unsent?.size) note.write();
      else if (unsent) note.remove();
    } catch {} // a full disk must stay readable, and a note that is left over goes at the next start
  }
  function noteChange(key: string, isUnsent: boolean) {
    if (isUnsent) unsent?.add(key);
    else if (unsent?.delete(key)) updateNote();
  }
  return {
    list: () =>
      use((database) => {
        const all = database.values("h").map((json): Held => JSON.parse(new TextDecoder().decode(json)));
        unsent = new Set(all.filter((image) => image.unsent).map(keyOf));
        updateNote();
        return all;
      }),
    read: (image) => use((database) => database.get(`b${keyOf(image)}`)),
    write: (image, bytes) =>
      use((database) => {
        const [key, json] = [keyOf(image), Buffer.from(JSON.stringify(image))];
        const isHeld = bytes !== undefined || database.keys(`b${key}`).includes(`b${key}`);
        if (isHeld && image.unsent) note.write();
        if (bytes)
          database.write([
            [`h${key}`, json],
            [`b${key}`, bytes],
          ]);
        else database.write([[`h${key}`, isHeld ? json : undefined]]);
        noteChange(key, isHeld && image.unsent);
        return isHeld;
      }),
    remove: (image) =>
      use((database) => {
        database.write([[`h${keyOf(image)}`], [`b${keyOf(image)}`]]);
        noteChange(keyOf(image), false);
      }),
    async close() {
      closed = true;
      await opening?.then((database) => database.close());
    },
  };
}
