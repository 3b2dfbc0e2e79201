import { Database, type Change, type Level } from "../leveldb.js";
import type { Disk } from "./disk.js";

// A key is "w" for a write or "c" for a copy, a manuscript's name, "\0", and a number that rises.
// A manuscript's summary is under "s" and its name, and its sessions under "k" and its name.
const keyOf = (kind: string, name: string, n: number) => `${kind}${name}\0${String(n).padStart(16, "0")}`;
const allOf = (kind: string, name: string) => ({ gt: `${kind}${name}\0`, lt: `${kind}${name}\x01` });
const numberIn = (key: string) => Number(key.slice(-16));
const encode = (text: string) => new TextEncoder().encode(text);
const decode = (bytes: Uint8Array) => new TextDecoder().decode(bytes);

/** The numbers of a manuscript's writes: from `first` up to, but without, `next`. */
interface Extent {
  first: number;
  next: number;
}

async function extentOf(db: Level, name: string): Promise<Extent> {
  const [first] = await db.keys({ ...allOf("w", name), limit: 1 }).all();
  const [last] = await db.keys({ ...allOf("w", name), limit: 1, reverse: true }).all();
  return first ? { first: numberIn(first), next: numberIn(last) + 1 } : { first: 0, next: 0 };
}

/** Opens the manuscripts in a directory, which the caller has locked. */
export async function openLevel(directory: string): Promise<Disk & { close(): Promise<void> }> {
  const database = await Database.open(directory);
  /** Each log as it was last read, or written with success. */
  const logs = new Map<string, Extent>();
  let unchecked = false;
  let lastCopyTime = 0;
  return {
    close: () => database.close(),
    async check() {
      if (!unchecked) return [];
      await database.reopenIfFailed();
      const found = new Map<string, Extent>();
      for (const name of logs.keys()) found.set(name, await database.read((db) => extentOf(db, name)));
      const changed = [...found].filter(([name, { next }]) => next !== logs.get(name)!.next);
      for (const [name, extent] of changed) logs.set(name, extent);
      unchecked = false;
      return changed.map(([name]) => name);
    },
    async summaries() {
      const values = await database.read((db) => db.values({ gt: "s", lt: "t" }).all());
      return values.map((json) => JSON.parse(decode(json)));
    },
    read: (name) =>
      database.read(async (db) => {
        logs.set(name, await extentOf(db, name));
        return db.values(allOf("w", name)).all();
      }),
    async copies(name) {
      const entries = await database.read((db) => db.iterator(allOf("c", name)).all());
      return entries.map(([key, json]) => ({ time: numberIn(key), delta: JSON.parse(decode(json)) }));
    },
    sessions: (name) => database.read((db) => db.get<string, string>(`k${name}`, { valueEncoding: "utf8" })),
    async commit(writes) {
      const after = new Map<string, Extent>();
      const changes: Change[] = [];
      for (const { name, data, replace, copy, dropCopies, sessions, summary } of writes) {
        const log = after.get(name) ?? { ...(logs.get(name) ?? (await database.read((db) => extentOf(db, name)))) };
        after.set(name, log);
        if (replace) {
          for (; log.first < log.next; log.first++) changes.push([keyOf("w", name, log.first)]);
          changes.push([`k${name}`]);
        }
        if (replace && !data) {
          changes.push([`s${name}`]);
          log.first = log.next = 0;
        }
        if (dropCopies)
          for (const key of await database.read((db) => db.keys(allOf("c", name)).all())) changes.push([key]);
        if (summary) changes.push([`s${name}`, encode(summary)]);
        if (sessions) changes.push([`k${name}`, encode(sessions)]);
        if (data) changes.push([keyOf("w", name, log.next++), data]);
        if (copy) {
          lastCopyTime = Math.max(lastCopyTime + 1, Date.now());
          changes.push([keyOf("c", name, lastCopyTime), encode(copy)]);
        }
      }
      unchecked = true;
      await database.write(changes);
      unchecked = false;
      for (const [name, log] of after) logs.set(name, log);
    },
  };
}
