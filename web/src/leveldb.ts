// Reads the LevelDB in which releases up to 1.2 kept a laptop under Node.
//
// LevelDB itself will not do. It must write in order to open, and it deletes a log that it has failed to read. This writes
// nothing, and fails on any error.

import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import crc32c from "crc-32/crc32c.js";
import snappy from "snappyjs";
import type { Change } from "./database.js";

/** Takes the parts of an encoding in turn. */
class Reader {
  constructor(public rest: Buffer) {}

  bytes(length: number): Buffer {
    if (length > this.rest.length) throw new Error("a record is cut short");
    const taken = this.rest.subarray(0, length);
    this.rest = this.rest.subarray(length);
    return taken;
  }

  varint(): number {
    const [byte] = this.bytes(1);
    return byte < 128 ? byte : byte - 128 + 128 * this.varint();
  }

  sized(): Buffer {
    return this.bytes(this.varint());
  }
}

function checksumOf(bytes: Buffer): number {
  const crc = crc32c.buf(bytes);
  return (((crc >>> 15) | (crc << 17)) + 0xa282ead8) >>> 0;
}

const [logBlock, logHeader] = [32 << 10, 7];
const [whole, first, last] = [1, 2, 4];

/** The sound fragment of a record that starts at an offset in a log, if one does. */
function fragmentAt(log: Buffer, at: number): { type: number; data: Buffer; next: number } | undefined {
  const type = log[at + logHeader - 1];
  if (!(type >= whole && type <= last)) return;
  const end = at + logHeader + log.readUInt16LE(at + 4);
  const room = logBlock - (at % logBlock) - (end - at);
  if (room < 0 || end > log.length || checksumOf(log.subarray(at + logHeader - 1, end)) !== log.readUInt32LE(at))
    return;
  return { type, data: log.subarray(at + logHeader, end), next: room < logHeader ? end + room : end };
}

/** A log may end with part of a record, which was never acknowledged. A sound record behind that means damage. */
function* recordsIn(log: Buffer): Generator<Reader> {
  let [at, parts] = [0, [] as Buffer[]];
  for (let fragment; (fragment = fragmentAt(log, at)); at = fragment.next) {
    if (fragment.type <= first) parts = [];
    parts.push(fragment.data);
    if (fragment.type === whole || fragment.type === last) yield new Reader(Buffer.concat(parts));
  }
  for (; at < log.length; at++)
    if ((fragmentAt(log, at)?.type ?? last) <= first)
      throw new Error("a log is damaged before its end; the release that wrote it opens it, but drops some writes");
}

/** One version of a key. That with the highest sequence number counts. */
type Version = [sequence: bigint, key: Buffer, value?: Buffer];

function* versionsInLog(log: Buffer): Generator<Version> {
  for (const batch of recordsIn(log))
    for (let sequence = batch.bytes(12).readBigUInt64LE(); batch.rest.length > 0; sequence++) {
      const [isSet] = batch.bytes(1);
      yield [sequence, batch.sized(), isSet ? batch.sized() : undefined];
    }
}

/** The keys and values in the block of a table that a handle points to. */
function* pairsIn(table: Buffer, handle: Reader): Generator<[Buffer, Buffer]> {
  const start = handle.varint();
  const end = start + handle.varint();
  if (checksumOf(table.subarray(start, end + 1)) !== table.readUInt32LE(end + 1)) throw new Error("a table is damaged");
  const [stored, isCompressed] = [table.subarray(start, end), table[end]];
  const block = isCompressed ? snappy.uncompress(stored) : stored;
  const restarts = block.readUInt32LE(block.length - 4);
  const reader = new Reader(block.subarray(0, -4 * (restarts + 1)));
  for (let key = Buffer.alloc(0); reader.rest.length > 0;) {
    const [shared, added, length] = [reader.varint(), reader.varint(), reader.varint()];
    key = Buffer.concat([key.subarray(0, shared), reader.bytes(added)]);
    yield [key, reader.bytes(length)];
  }
}

function* versionsInTable(table: Buffer): Generator<Version> {
  const footer = new Reader(table.subarray(-48));
  for (let skipped = 0; skipped < 2; skipped++) footer.varint(); // the handle of the filters
  for (const [, handle] of pairsIn(table, footer))
    for (const [key, value] of pairsIn(table, new Reader(handle))) {
      const tag = key.readBigUInt64LE(key.length - 8);
      yield [tag >> 8n, key.subarray(0, -8), tag & 1n ? value : undefined];
    }
}

/** What follows each tag of a manifest: a number, or a string. */
const manifestFields = ["", "s", "n", "n", "n", "ns", "nn", "nnnss", "", "n"];
const [logNumber, removedTable, addedTable] = [2, 6, 7];

/** The numbers of the tables in use, and of the first log that is in none of them. */
function readManifest(manifest: Buffer): { tables: number[]; firstLog: number } {
  const tables = new Set<number>();
  let firstLog = 0;
  for (const edit of recordsIn(manifest))
    while (edit.rest.length > 0) {
      const tag = edit.varint();
      if (!manifestFields[tag]) throw new Error("the manifest is damaged");
      const fields = Array.from(manifestFields[tag], (kind) => (kind === "n" ? edit.varint() : edit.sized().length));
      if (tag === logNumber) firstLog = fields[0];
      if (tag === removedTable) tables.delete(fields[1]);
      if (tag === addedTable) tables.add(fields[1]);
    }
  return { tables: [...tables], firstLog };
}

/** The changes that make an empty database like the LevelDB in a directory. */
export function* readLevelDB(directory: string): Generator<Change> {
  const read = (name: string) => readFileSync(join(directory, name));
  function* versions() {
    const { tables, firstLog } = readManifest(read(read("CURRENT").toString().trim()));
    for (const table of tables) yield* versionsInTable(read(`${String(table).padStart(6, "0")}.ldb`));
    for (const name of readdirSync(directory))
      if (/^\d+\.log$/.test(name) && parseInt(name) >= firstLog) yield* versionsInLog(read(name));
  }
  const newest = new Map<string, bigint>();
  for (const [sequence, bytes, value] of versions()) {
    const key = bytes.toString();
    if (sequence < (newest.get(key) ?? 0n)) continue;
    newest.set(key, sequence);
    yield [key, value];
  }
}
