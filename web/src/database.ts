// Ordered keys and values in SQLite, as the two stores under Node use them.
//
// SQLite runs as WebAssembly, and does its I/O through Node, whose sync also empties the drive's cache on macOS.
//
// A database is built under another name, from the LevelDB of an earlier release if there is one. Then LevelDB's file CURRENT
// is replaced. Until that instant LevelDB's files are whole, and from then on no earlier release can open them.

import fs from "node:fs";
import { dirname, join } from "node:path";
import type { Database as Connection } from "node-sqlite3-wasm";

type Bytes = Uint8Array<ArrayBuffer>;

/** Without a value, it deletes the key. */
export type Change = [key: string, value?: Uint8Array];

/** An earlier release takes this for the name of a file, and so shows it in its error. */
const superseded = "written by another version of Stet\n";
const isOfLevelDB = (name: string) => /^(\d{6,}\.(log|ldb|dbtmp)|MANIFEST-\d+|LOG(\.old)?|reserve|locks)$/.test(name);

// Without shared memory, a write-ahead log needs the exclusive mode. These write nothing, so a full disk can be read.
const settings = `PRAGMA locking_mode = EXCLUSIVE; PRAGMA synchronous = FULL; PRAGMA secure_delete = FAST;
  PRAGMA temp_store = MEMORY; PRAGMA journal_size_limit = ${4 << 20}`;
const schema = "PRAGMA auto_vacuum = FULL; CREATE TABLE pairs (key BLOB PRIMARY KEY NOT NULL, value BLOB NOT NULL)";

/** They are loaded late, so that a server which only renders a page can import this package. */
async function loadLibraries() {
  const [sqlite, { readLevelDB }] = await Promise.all([import("node-sqlite3-wasm"), import("./leveldb.js")]);
  return { connect: (file?: string) => new sqlite.default.Database(file), readLevelDB };
}
type Libraries = Awaited<ReturnType<typeof loadLibraries>>;

/** The database in a directory, which the caller has locked. */
export class Database {
  readonly #directory: string;
  readonly #file: string;
  readonly #libraries: Libraries;
  #connection: Connection;
  /** Set while the file cannot be built, as on a full disk. LevelDB's contents are then read from a copy in memory. */
  #inMemory = false;
  #namesSynced = false;

  static async open(directory: string): Promise<Database> {
    const libraries = await loadLibraries();
    return explaining(directory, () => new Database(directory, libraries));
  }

  private constructor(directory: string, libraries: Libraries) {
    this.#directory = directory;
    this.#file = join(directory, "laptop.db");
    this.#libraries = libraries;
    fs.mkdirSync(directory, { recursive: true });
    try {
      this.#connection = this.#openFile();
    } catch (error) {
      if (this.#current() !== "LevelDB") throw error;
      this.#connection = this.#connect(undefined, (memory) => this.#fill(memory));
      this.#inMemory = true;
    }
  }

  get(key: string): Bytes | undefined {
    return this.#select("SELECT value FROM pairs WHERE key = ?", [Buffer.from(key)])[0];
  }

  /** Those that start with a prefix, in order. */
  keys(prefix: string): string[] {
    return this.#range("key", prefix).map((key) => Buffer.from(key).toString());
  }

  values(prefix: string): Bytes[] {
    return this.#range("value", prefix);
  }

  /** Makes all of the changes or none, and returns when they would survive a loss of power. */
  write(changes: Change[]): void {
    explaining(this.#directory, () => {
      if (this.#inMemory) {
        const memory = this.#connection;
        this.#connection = this.#openFile();
        this.#inMemory = false;
        memory.close();
      }
      if (!this.#namesSynced) syncPath(fs.realpathSync(this.#directory));
      this.#namesSynced = true;
      commit(this.#connection, changes);
    });
  }

  close(): void {
    if (!this.#connection.isOpen) return;
    this.#connection.close();
    try {
      fs.mkdirSync(`${this.#file}.lock`); // keeps the room for it, in case the disk is full at the next start
    } catch {}
  }

  #range(column: "key" | "value", prefix: string): Bytes[] {
    const from = Buffer.from(prefix);
    const to = Buffer.concat([from, Buffer.of(0xff)]); // which UTF-8 never has
    return this.#select(`SELECT ${column} FROM pairs WHERE key >= ? AND key < ? ORDER BY key`, [from, to]);
  }

  #select(query: string, values: Buffer[]): Bytes[] {
    const rows = explaining(this.#directory, () => this.#connection.all(query, values));
    return rows.map((row) => Object.values(row)[0] as Bytes);
  }

  /** Which kind of database holds the laptop, if any does yet. */
  #current(): "LevelDB" | "SQLite" | undefined {
    if (!fs.readdirSync(this.#directory).includes("CURRENT")) return;
    return fs.readFileSync(join(this.#directory, "CURRENT")).toString() === superseded ? "SQLite" : "LevelDB";
  }

  #openFile(): Connection {
    const [names, current] = [fs.readdirSync(this.#directory), this.#current()];
    if (!names.includes("laptop.db")) {
      if (current !== "SQLite") this.#build();
      syncDirectory(this.#directory);
      if (names.some((name) => name.startsWith("MANIFEST-")))
        for (const name of names.filter(isOfLevelDB)) fs.rmSync(join(this.#directory, name), { recursive: true });
      fs.renameSync(`${this.#file}.new`, this.#file);
    } else if (current === "LevelDB") {
      throw new Error("it has the databases of two releases; move laptop.db and laptop.db-wal to a new directory");
    }
    return this.#connect(this.#file, (file) => file.exec(`${settings}; SELECT 1 FROM pairs LIMIT 1`));
  }

  #build() {
    const [draft, current] = [`${this.#file}.new`, join(this.#directory, "CURRENT")];
    const removeDraft = () => [`${draft}-wal`, draft].forEach((file) => fs.rmSync(file, { force: true }));
    removeDraft();
    try {
      fs.writeFileSync(`${current}.new`, superseded);
      sync(`${current}.new`, "r+");
      this.#connect(draft, (file) => {
        file.exec(`${settings}; PRAGMA journal_mode = MEMORY`);
        this.#fill(file);
        file.exec("PRAGMA journal_mode = WAL");
      }).close();
    } catch (error) {
      removeDraft();
      throw error;
    }
    syncDirectory(this.#directory);
    fs.renameSync(`${current}.new`, current);
  }

  #fill(empty: Connection) {
    empty.exec(schema);
    if (this.#current() === "LevelDB") commit(empty, this.#libraries.readLevelDB(this.#directory));
  }

  #connect(file: string | undefined, prepare: (connection: Connection) => void): Connection {
    if (file) fs.rmSync(`${file}.lock`, { recursive: true, force: true }); // the library's own lock outlasts a crash
    const connection = this.#libraries.connect(file);
    try {
      prepare(connection);
    } catch (error) {
      connection.close();
      throw error;
    }
    return connection;
  }
}

function commit(connection: Connection, changes: Iterable<Change>) {
  try {
    connection.exec("BEGIN");
    for (const [key, value] of changes) {
      if (value) connection.run("REPLACE INTO pairs VALUES (?, ?)", [Buffer.from(key), value]);
      else connection.run("DELETE FROM pairs WHERE key = ?", [Buffer.from(key)]);
    }
    connection.exec("COMMIT");
  } finally {
    if (connection.inTransaction) connection.exec("ROLLBACK");
  }
}

/** SQLite's errors name neither the place nor what the system said. */
function explaining<T>(directory: string, work: () => T): T {
  try {
    return work();
  } catch (cause) {
    const reason = (cause as Error).message.replace("disk I/O error", "the disk is full or failing");
    throw new Error(`${directory}: ${reason}`, { cause });
  }
}

function sync(path: string, flags: string) {
  const descriptor = fs.openSync(path, flags);
  try {
    fs.fsyncSync(descriptor);
  } finally {
    fs.closeSync(descriptor);
  }
}

/** Makes the names in a directory survive a loss of power, where the system lets a program do that. */
export function syncDirectory(directory: string): void {
  try {
    sync(directory, "r");
  } catch (error) {
    const unsupported = ["EACCES", "EPERM", "EISDIR", "EINVAL", "ENOTSUP", "EROFS"];
    if (!unsupported.includes((error as NodeJS.ErrnoException).code ?? "")) throw error;
  }
}

/** Does the same for those on the way to it. */
function syncPath(directory: string) {
  syncDirectory(directory);
  if (directory !== dirname(directory)) syncPath(dirname(directory));
}
