// Which laptops a browser holds, and what they have not sent. This reads their databases, and starts no engine.

import { countUnsent, withImages } from "./images/index.js";
import { openImageStore, resultOf } from "./images/indexeddb.js";
import type { Summary } from "./messages.js";
import { channelName } from "./tabs.js";

/** The start of the names of the databases for one service. The person follows. */
export function databasePrefix(url: string): string {
  const { host, pathname } = new URL(url);
  return `stet:${host}${pathname.replace(/\/$/, "")}:`;
}

/** One person's laptop in this browser. */
export interface StoredLaptop {
  subject: string;
  /** For the option of that name. */
  database: string;
  /** The manuscripts with edits that the service has not saved. */
  unsent: Summary[];
  /** Whether some tab is connected as this person, and so will send them when it can. */
  running: boolean;
}

/**
 * Lists everybody who has used a service in this browser with the default `database`. Use it to warn about edits that
 * somebody else, or the same person under another account, has left unsent.
 */
export async function laptopsOnDevice(url: string): Promise<StoredLaptop[]> {
  const prefix = databasePrefix(url);
  const [databases, { held = [] }] = await Promise.all([indexedDB.databases(), navigator.locks.query()]);
  const names = databases.flatMap(({ name }) => (name?.startsWith(prefix) ? name : []));
  return Promise.all(
    names.map(async (database) => ({
      subject: decodeURIComponent(database.slice(prefix.length)),
      database,
      unsent: withImages(await readSummaries(database), await readUnsentImages(database)).filter(
        ({ waiting }) => waiting > 0,
      ),
      running: held.some(({ name }) => name === channelName(database, "engine")),
    })),
  );
}

async function readUnsentImages(database: string): Promise<Map<string, number>> {
  const store = await openImageStore(database);
  try {
    return countUnsent(await store.list());
  } finally {
    await store.close();
  }
}

async function readSummaries(database: string): Promise<Summary[]> {
  const db = await resultOf(indexedDB.open(database));
  try {
    if (!db.objectStoreNames.contains("summaries")) return [];
    const stored: string[] = await resultOf(db.transaction("summaries").objectStore("summaries").getAll());
    return stored.map((json) => JSON.parse(json));
  } finally {
    db.close();
  }
}
