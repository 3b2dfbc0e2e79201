// LevelDB, as the two stores under Node use it.

import { mkdir, readdir, realpath, rm, stat, writeFile } from "node:fs/promises";
import { randomBytes } from "node:crypto";
import { join } from "node:path";
import { ClassicLevel } from "classic-level";

export type Level = ClassicLevel<string, Uint8Array<ArrayBuffer>>;
export type Batch = ReturnType<Level["batch"]>;

async function open(directory: string): Promise<Level> {
  const db: Level = new ClassicLevel(directory, { valueEncoding: "view" });
  await db.open().catch(({ cause }) => {
    throw new Error(
      cause?.code === "LEVEL_LOCKED"
        ? `${directory} is in use by another client; give each its own database`
        : cause?.message,
    );
  });
  return db;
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
  const held: Level[] = [];
  const unlock = async () => {
    for (const lock of held.splice(0).reverse()) await lock.close();
  };
  try {
    for (const name of ["threads", "processes"]) held.push(await open(join(locks, name)));
  } catch (error) {
    await unlock();
    throw new Error((error as Error).message.replace(/^.*(?= is in use)/, () => directory));
  }
  return unlock;
}

/**
 * A database that is never written behind a failed write. That may have left half a record in LevelDB's log, and the next
 * start would drop all that follows it. Reopening reads the log up to there, and begins a new one.
 *
 * Give it one thing to do at a time.
 */
export class Database {
  readonly #directory: string;
  /** It is unset if reopening has failed. */
  #db?: Level;
  #failed = false;

  static async open(directory: string): Promise<Database> {
    return new Database(directory, await open(directory));
  }

  private constructor(directory: string, db: Level) {
    this.#directory = directory;
    this.#db = db;
  }

  /** Reading goes on after a failed write. */
  async read<T>(reader: (db: Level) => Promise<T>): Promise<T> {
    if (!this.#db) await this.reopenIfFailed();
    return reader(this.#db!);
  }

  /** Resolves when the batch would survive a loss of power. */
  async write(fill: (batch: Batch) => void): Promise<void> {
    await this.reopenIfFailed();
    const batch = this.#db!.batch();
    fill(batch);
    this.#failed = true;
    await batch.write({ sync: true });
    this.#failed = false;
  }

  /** Reports whether it had to. */
  async reopenIfFailed(): Promise<boolean> {
    if (!this.#failed) return false;
    if (this.#db) await this.#checkRoom();
    await this.close();
    this.#db = await open(this.#directory);
    this.#failed = false;
    return true;
  }

  /** Opening copies the logs and the manifest. Without room for that, it is better to keep what can still be read. */
  async #checkRoom() {
    let bytes = 64 << 10;
    for (const name of await readdir(this.#directory))
      if (/\.log$|^MANIFEST/.test(name)) bytes += (await stat(join(this.#directory, name))).size;
    const probe = join(this.#directory, "probe");
    try {
      await writeFile(probe, randomBytes(bytes), { flush: true });
    } finally {
      await rm(probe, { force: true });
    }
  }

  async close(): Promise<void> {
    const db = this.#db;
    this.#db = undefined;
    await db?.close();
  }
}
