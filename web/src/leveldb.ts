// LevelDB, as the two stores under Node use it.

import { randomBytes } from "node:crypto";
import { appendFile, mkdir, open, readdir, realpath, rm, stat, truncate, writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import type { ClassicLevel } from "classic-level";

export type Level = ClassicLevel<string, Uint8Array<ArrayBuffer>>;

/** Without a value, it deletes the key. */
export type Change = [key: string, value?: Uint8Array];

class InUse extends Error {
  constructor(directory: string) {
    super(`${directory} is in use by another client; give each its own database`);
  }
}

/**
 * Locks a laptop's directory to one client, and resolves with a function that unlocks it.
 *
 * A database's own lock is not enough. It is let go while that database is reopened. And a process that is refused a
 * database which it has open already loses its lock against other processes. So two empty databases serve as locks: the
 * first turns away all threads of this process, which therefore never touch the second, and that keeps other processes out.
 */
export async function lockDirectory(directory: string): Promise<() => Promise<void>> {
  await mkdir(join(directory, "locks"), { recursive: true });
  const locks = await realpath(join(directory, "locks")); // LevelDB compares paths as they are spelled
  const held: Database[] = [];
  const unlock = async () => {
    for (const lock of held.splice(0).reverse()) await lock.close();
  };
  try {
    for (const name of ["threads", "processes"]) held.push(await Database.open(join(locks, name)));
  } catch (error) {
    await unlock();
    throw error instanceof InUse ? new InUse(directory) : error;
  }
  return unlock;
}

/** The room that opening takes for its small files, and the most that is written before the reserve is fitted again. */
const slack = 64 << 10;

const sizeOf = (file: string) =>
  stat(file).then(
    ({ size }) => size,
    () => 0,
  );

/** Makes the names in a directory survive a loss of power, where the system lets a program do that. */
async function syncDirectory(directory: string) {
  try {
    const handle = await open(directory, "r");
    await handle.sync().finally(() => handle.close());
  } catch (error) {
    const unsupported = ["EACCES", "EPERM", "EISDIR", "EINVAL", "ENOTSUP", "EROFS"];
    if (!unsupported.includes((error as NodeJS.ErrnoException).code ?? "")) throw error;
  }
}

/**
 * A database that outlasts a full disk. Give it one thing to do at a time.
 *
 * It is never written behind a failed write. That may have left half a record in LevelDB's log, and the next start would
 * drop all that follows it. Reopening reads the log up to there, and begins a new one.
 *
 * LevelDB cannot be opened, even to read, without room to copy its logs. So a file of that size is kept in reserve, and is
 * given up if opening fails.
 */
export class Database {
  readonly #directory: string;
  readonly #reserve: string;
  /** It is unset if reopening has failed. */
  #db?: Level;
  #failed = false;
  /** How many more bytes can be written before the reserve must be fitted again. */
  #covered = 0;
  /** The logs and manifests that there were when the directory was last synced, if it has been since it was opened. */
  #syncedNames?: string;

  static async open(directory: string): Promise<Database> {
    const database = new Database(directory);
    await database.#open();
    return database;
  }

  private constructor(directory: string) {
    this.#directory = directory;
    this.#reserve = join(directory, "reserve");
  }

  /** Reading goes on after a failed write. */
  async read<T>(reader: (db: Level) => Promise<T>): Promise<T> {
    if (!this.#db) await this.reopenIfFailed();
    return reader(this.#db!);
  }

  /** Makes all of the changes or none, and resolves when they would survive a loss of power. */
  async write(changes: Change[]): Promise<void> {
    await this.reopenIfFailed();
    const overhead = 32;
    const bytes = changes.reduce(
      (sum, [key, value]) => sum + overhead + Buffer.byteLength(key) + (value?.length ?? 0),
      0,
    );
    if (bytes > this.#covered) await this.#fitReserve(bytes + slack);
    this.#covered -= bytes;

    const batch = this.#db!.batch();
    for (const [key, value] of changes) {
      if (value) batch.put(key, value as Uint8Array<ArrayBuffer>);
      else batch.del(key);
    }
    this.#failed = true;
    await batch.write({ sync: true });
    await this.#syncNames();
    // On macOS, LevelDB's fsync leaves the write in the drive's cache. Node's is F_FULLFSYNC, which empties that.
    if (process.platform === "darwin") await syncDirectory(this.#directory);
    this.#failed = false;
  }

  async reopenIfFailed(): Promise<void> {
    if (!this.#failed) return;
    if (this.#db) await this.#checkRoom();
    await this.close();
    await this.#open();
    this.#failed = false;
  }

  async close(): Promise<void> {
    const db = this.#db;
    this.#db = undefined;
    await db?.close();
  }

  async #open() {
    // It is native code, and is loaded late so that a server which only renders a page can import this package.
    const { ClassicLevel } = await import("classic-level");
    const tryOpening = async () => {
      const db: Level = new ClassicLevel(this.#directory, { valueEncoding: "view" });
      await db.open().catch(({ cause }) => {
        throw cause?.code === "LEVEL_LOCKED" ? new InUse(this.#directory) : new Error(cause?.message);
      });
      return db;
    };
    this.#db = await tryOpening().catch(async (error) => {
      if (error instanceof InUse) throw error;
      await rm(this.#reserve, { force: true });
      return tryOpening();
    });
    this.#covered = 0;
    this.#syncedNames = undefined;
    await this.#fitReserve(0).catch(() => {}); // the next write tries again
  }

  /** LevelDB syncs what it writes to a new log, but neither the log's name nor the path to it. */
  async #syncNames() {
    const names = (await this.#logs()).join();
    if (names === this.#syncedNames) return;
    let directory = await realpath(this.#directory);
    await syncDirectory(directory);
    while (this.#syncedNames === undefined && directory !== dirname(directory)) {
      directory = dirname(directory);
      await syncDirectory(directory);
    }
    this.#syncedNames = names;
  }

  async #logs(): Promise<string[]> {
    return (await readdir(this.#directory)).filter((name) => /\.log$|^MANIFEST/.test(name));
  }

  async #bytesToOpen(): Promise<number> {
    let bytes = slack;
    for (const name of await this.#logs()) bytes += await sizeOf(join(this.#directory, name));
    return bytes;
  }

  /** Makes the reserve large enough for opening, after so many more bytes have been written. */
  async #fitReserve(more: number) {
    const [needed, size] = [(await this.#bytesToOpen()) + more, await sizeOf(this.#reserve)];
    try {
      // A file system may compress zeros to nothing.
      if (needed > size) await appendFile(this.#reserve, randomBytes(needed - size));
      else await truncate(this.#reserve, needed);
    } catch (error) {
      if (more > 0) await truncate(this.#reserve, size).catch(() => {}); // or a write too large would take all the room
      throw error;
    }
    this.#covered = more;
  }

  /** While the disk still refuses writes, it is better to keep open what can at least be read. */
  async #checkRoom() {
    const probe = join(this.#directory, "probe");
    try {
      await writeFile(probe, randomBytes(await this.#bytesToOpen()), { flush: true });
    } finally {
      await rm(probe, { force: true });
    }
  }
}
