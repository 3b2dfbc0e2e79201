import { Database, type Change } from "../database.js";
import type { Disk } from "./disk.js";

// A key is "w" for a write or "c" for a copy, a manuscript's name, "\0", and a number that rises.
// A manuscript's summary is under "s" and its name, and its sessions under "k" and its name.
const allOf = (kind: string, name: string) => `${kind}${name}\0`;
const keyOf = (kind: string, name: string, n: number) => allOf(kind, name) + String(n).padStart(16, "0");
const numberIn = (key: string) => Number(key.slice(-16));
const encode = (text: string) => new TextEncoder().encode(text);
const decode = (bytes: Uint8Array) => new TextDecoder().decode(bytes);

/** The numbers of a manuscript's writes: from `first` up to, but without, `next`. */
interface Extent {
  first: number;
  next: number;
}

function extentOf(database: Database, name: string): Extent {
  const keys = database.keys(allOf("w", name));
  return keys.length > 0 ? { first: numberIn(keys[0]), next: numberIn(keys.at(-1)!) + 1 } : { first: 0, next: 0 };
}

export type SQLiteDisk = Disk & { close(): Promise<void> };

/** Opens the manuscripts in a directory, which the caller has locked. */
export async function openSQLite(directory: string): Promise<SQLiteDisk> {
  const database = await Database.open(directory);
  /** Each log as it was last written with success. */
  const logs = new Map<string, Extent>();
  let lastCopyTime = 0;
  return {
    close: async () => database.close(),
    check: async () => [], // a failed commit is rolled back, and nobody else has the directory
    summaries: async () => database.values("s").map((json) => JSON.parse(decode(json))),
    read: async (name) => database.values(allOf("w", name)),
    copies: async (name) =>
      database
        .keys(allOf("c", name))
        .map((key) => ({ time: numberIn(key), delta: JSON.parse(decode(database.get(key)!)) })),
    async sessions(name) {
      const stored = database.get(`k${name}`);
      return stored && decode(stored);
    },
    async commit(writes) {
      const after = new Map<string, Extent>();
      const changes: Change[] = [];
      for (const { name, data, replace, copy, dropCopies, sessions, summary } of writes) {
        const log = after.get(name) ?? { ...(logs.get(name) ?? extentOf(database, name)) };
        after.set(name, log);
        if (replace) {
          for (; log.first < log.next; log.first++) changes.push([keyOf("w", name, log.first)]);
          changes.push([`k${name}`]);
        }
        if (replace && !data) {
          changes.push([`s${name}`]);
          log.first = log.next = 0;
        }
        if (dropCopies) for (const key of database.keys(allOf("c", name))) changes.push([key]);
        if (summary) changes.push([`s${name}`, encode(summary)]);
        if (sessions) changes.push([`k${name}`, encode(sessions)]);
        if (data) changes.push([keyOf("w", name, log.next++), data]);
        if (copy) {
          lastCopyTime = Math.max(lastCopyTime + 1, Date.now());
          changes.push([keyOf("c", name, lastCopyTime), encode(copy)]);
        }
      }
      database.write(changes);
      for (const [name, log] of after) logs.set(name, log);
    },
  };
}
