import { ClassicLevel } from "classic-level";
import type { Disk } from "./disk.js";

// A key is "w" for a write or "c" for a copy, a manuscript's name, "\0", and a number that rises.
// A manuscript's summary is under "s" and its name, and its sessions under "k" and its name.
const keyOf = (kind: string, name: string, n: number) => `${kind}${name}\0${String(n).padStart(16, "0")}`;
const allOf = (kind: string, name: string) => ({ gt: `${kind}${name}\0`, lt: `${kind}${name}\x01` });
const numberIn = (key: string) => Number(key.slice(-16));

/** Opens a LevelDB directory, which also locks it against other processes. */
export async function openLevel(directory: string): Promise<Disk & { close(): Promise<void> }> {
  const db = new ClassicLevel<string, Uint8Array>(directory, { valueEncoding: "view" });
  await db.open().catch(({ cause }) => {
    throw new Error(
      cause?.code === "LEVEL_LOCKED"
        ? `${directory} is in use by another client; give each its own database`
        : cause?.message,
    );
  });
  const logs = new Map<string, { first: number; next: number }>();
  let lastCopyTime = 0;
  return {
    close: () => db.close(),
    async summaries() {
      const values = await db.values({ gt: "s", lt: "t" }).all();
      return values.map((json) => JSON.parse(new TextDecoder().decode(json)));
    },
    async read(name) {
      const entries = await db.iterator(allOf("w", name)).all();
      const first = entries.length > 0 ? numberIn(entries[0][0]) : 0;
      logs.set(name, { first, next: entries.length > 0 ? numberIn(entries.at(-1)![0]) + 1 : 0 });
      return entries.map(([, data]) => data);
    },
    async copies(name) {
      const entries = await db.iterator(allOf("c", name)).all();
      return entries.map(([key, json]) => ({ time: numberIn(key), delta: JSON.parse(new TextDecoder().decode(json)) }));
    },
    sessions: (name) => db.get<string, string>(`k${name}`, { valueEncoding: "utf8" }),
    async commit(writes) {
      const batch = db.batch();
      const starts = new Map<string, number>();
      for (const { name, data, replace, copy, sessions, summary } of writes) {
        const log = logs.get(name)!;
        if (replace) {
          for (let n = log.first; n < log.next; n++) batch.del(keyOf("w", name, n));
          starts.set(name, log.next);
          batch.del(`k${name}`);
        }
        if (replace && !data) batch.del(`s${name}`);
        if (summary) batch.put(`s${name}`, new TextEncoder().encode(summary));
        if (sessions) batch.put(`k${name}`, new TextEncoder().encode(sessions));
        if (data) batch.put(keyOf("w", name, log.next++), data);
        if (copy) {
          lastCopyTime = Math.max(lastCopyTime + 1, Date.now());
          batch.put(keyOf("c", name, lastCopyTime), new TextEncoder().encode(copy));
        }
      }
      await batch.write({ sync: true });
      for (const [name, first] of starts) logs.get(name)!.first = first;
    },
  };
}
