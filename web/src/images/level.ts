import { ClassicLevel } from "classic-level";
import { keyOf, type ImageStore } from "./store.js";

/** Opens the images of the laptop in a directory. A key is "h" for what is held or "b" for its bytes, and then the image's. */
export async function openImageStore(directory: string): Promise<ImageStore> {
  const db = new ClassicLevel<string, Uint8Array<ArrayBuffer>>(`${directory}/images`, { valueEncoding: "view" });
  await db.open();
  return {
    async list() {
      const values = await db.values({ gt: "h", lt: "i" }).all();
      return values.map((json) => JSON.parse(new TextDecoder().decode(json)));
    },
    read: (image) => db.get(`b${keyOf(image)}`),
    async write(image, bytes) {
      const batch = db.batch().put(`h${keyOf(image)}`, new TextEncoder().encode(JSON.stringify(image)));
      if (bytes) batch.put(`b${keyOf(image)}`, bytes);
      await batch.write({ sync: true });
    },
    remove: (image) =>
      db
        .batch()
        .del(`h${keyOf(image)}`)
        .del(`b${keyOf(image)}`)
        .write(),
    close: () => db.close(),
  };
}
