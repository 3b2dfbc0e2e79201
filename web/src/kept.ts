// What the engine keeps for a page to use before any engine has loaded: a preview, which is a page's drawing of the first
// screen, and a reading, which is the whole text. Each commit's checkpoint says whether they are current, and neither is used
// otherwise. See ../internal/engine/preview.go and kept.go.

import { compose, type Delta } from "./delta.js";
import { resultOf } from "./images/indexeddb.js";
import { Lines } from "./lines.js";
import type { Details } from "./messages.js";
import { unpack } from "./packed.js";

/** A manuscript as the laptop's disk has it. */
export interface KeptReading extends Details {
  /** The engine knows the text by this. */
  page: string;
  lines: Lines;
  readOnly: boolean;
  commentOnly: boolean;
}

interface Checkpoint {
  Preview?: { Sum: string };
  Reading?: {
    ID: string;
    Patches: number;
    Sum: number;
    Length: number;
    Limit: number;
    TooNewFor?: string[];
    ReadOnly: boolean;
    CommentOnly: boolean;
    Title: string;
    Metadata: Details["metadata"] | null;
  };
}

/** The keys that are arrays and start in some way. An array comes after any other kind of key. */
export const keysUnder = (...start: string[]) => IDBKeyRange.bound(start, [...start, []]);

/** Uses a laptop's sessions, among which all this lies. It makes no database, and holds none open. */
async function withSessions<T>(database: string, use: (db: IDBDatabase) => Promise<T>): Promise<T | undefined> {
  const opening = indexedDB.open(database);
  let isNew = false;
  opening.onupgradeneeded = () => {
    isNew = true;
    opening.transaction!.abort();
  };
  const db = await resultOf(opening).catch((error) => (isNew ? undefined : Promise.reject(error)));
  try {
    return db?.objectStoreNames.contains("sessions") ? await use(db) : undefined;
  } finally {
    db?.close();
  }
}

/** Reads what is kept, and the checkpoint of the same commit. */
const read = (database: string, name: string, kind: "preview" | "reading") =>
  withSessions(database, async (db) => {
    const store = db.transaction("sessions").objectStore("sessions");
    const [parts, checkpoint] = await Promise.all([
      resultOf(store.getAll(keysUnder(name, kind))),
      resultOf(store.get(name)),
    ]);
    if (parts.length === 0 || !checkpoint) return undefined;
    return { parts: parts as Uint8Array[], ...(JSON.parse(checkpoint) as Checkpoint) };
  });

const decode = (part: Uint8Array) => new TextDecoder().decode(part);

/** The CRC-32 of some parts in a row. A browser keeps a large value in a file of its own, and does not check that. */
function checksum(parts: Uint8Array[]): number {
  const table = Int32Array.from({ length: 256 }, (_, n) => {
    for (let bit = 0; bit < 8; bit++) n = (n >>> 1) ^ (n & 1 ? 0xedb88320 : 0);
    return n;
  });
  let sum = -1;
  for (const part of parts) for (let i = 0; i < part.length; i++) sum = table[(sum ^ part[i]) & 0xff] ^ (sum >>> 8);
  return ~sum >>> 0;
}

export async function readPreview(database: string, name: string): Promise<string | undefined> {
  const stored = await read(database, name, "preview");
  if (!stored?.Preview) return undefined;
  const { sum, drawing } = JSON.parse(decode(stored.parts[0]));
  return stored.Preview.Sum === sum ? drawing : undefined;
}

function composeAll(patches: Delta[]): Delta {
  if (patches.length < 2) return patches[0] ?? [];
  const half = patches.length >> 1;
  return compose(composeAll(patches.slice(0, half)), composeAll(patches.slice(half)));
}

export async function readKept(
  database: string,
  name: string,
  tab: string,
  markLimit = 0,
): Promise<KeptReading | undefined> {
  const stored = await read(database, name, "reading");
  if (stored?.Reading?.Limit !== markLimit) return undefined;
  const { ID, Patches, Sum, Length, TooNewFor, ReadOnly, CommentOnly, Title, Metadata } = stored.Reading;
  if (TooNewFor?.includes(tab)) return undefined; // an engine has started meanwhile
  if (stored.parts.length !== 1 + Patches || checksum(stored.parts) !== Sum) return undefined; // the disk has refused or damaged some
  const [first, ...patches] = stored.parts.map(decode);
  const packed = new Lines(unpack(first).lines);
  const since = composeAll(patches.map((json): Delta => JSON.parse(json)));
  const lines = since.length > 0 ? packed.apply(since) : packed;
  if (lines.length !== Length) return undefined;
  const page = `kept ${ID} ${Patches}`;
  return { page, lines, readOnly: ReadOnly, commentOnly: CommentOnly, title: Title, metadata: Metadata ?? {} };
}

/** Erases all of a laptop's previews and readings. */
export const eraseKept = (database: string): Promise<void> =>
  withSessions(database, (db) => {
    const tx = db.transaction("sessions", "readwrite", { durability: "strict" });
    tx.objectStore("sessions").delete(IDBKeyRange.lowerBound([])); // arrays come after all other keys
    return new Promise<void>((resolve, reject) => {
      tx.oncomplete = () => resolve();
      tx.onabort = () => reject(tx.error);
    });
  });
