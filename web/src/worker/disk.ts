// What the engine needs of a laptop's database, and the queue that keeps its reads and writes in order.

import type { Copy, Summary } from "../messages.js";

/** The next piece of a manuscript's local log. */
export interface Write {
  name: string;
  /** The engine is told this once the write is durable. It is 0 if the engine need not be told. */
  number: number;
  /** A write that replaces, and has no data, removes the manuscript. */
  data?: Uint8Array;
  /** Whether it takes the place of all earlier writes. */
  replace: boolean;
  /** A Delta, as JSON, to be kept aside. */
  copy?: string;
  /** With a removal: the copies that were kept aside go too. */
  dropCopies?: boolean;
  /** In place of data: the open sessions and the report of absences, for the next engine. They are numbered apart, and replace the last. */
  sessions?: string;
  /** In place of data: a Summary, as JSON. It replaces the last. */
  summary?: string;
}

export interface Disk {
  /** One for each manuscript. */
  summaries(): Promise<Summary[]>;
  read(name: string): Promise<Uint8Array[]>;
  copies(name: string): Promise<Copy[]>;
  sessions(name: string): Promise<string | undefined>;
  /** Makes all of the writes or none, and resolves only when they would survive a loss of power. */
  commit(writes: Write[]): Promise<void>;
  /**
   * Reopens the database, if a commit has failed or it has been closed. It then resolves with the manuscripts whose log no
   * longer ends where it did when it was last read, or written with success.
   */
  check(): Promise<string[]>;
  /** Calls back if the database is closed from outside, with the manuscripts that have been read from it. */
  onClose?(listener: (names: string[]) => void): void;
}

/** Hears how each commit has ended. */
export interface CommitListener {
  committed(writes: Write[]): void;
  failed(names: Set<string>, error: unknown): void;
  /** The disk may no longer have what it had committed for these manuscripts. */
  lost?(names: string[]): void;
}

/**
 * Gives a disk one thing to do at a time. Writes that arrive while it is busy share the next commit.
 *
 * A failed commit leaves a hole in a manuscript's log. Say that write 5 fails: if 6 were stored, the next start would
 * apply it straight after 4. So that manuscript's writes are dropped until one of them replaces the whole log. The same
 * goes for a log that is found changed when the database has been reopened.
 */
export class DiskQueue {
  readonly #disk: Disk;
  readonly #listener: CommitListener;
  #waiting: Write[] = [];
  #idle: Promise<unknown> = Promise.resolve();
  /** The manuscripts whose log has a hole. */
  readonly #broken = new Set<string>();
  /** The copies in dropped writes, by manuscript. The engine gives each only once, so they go with the next commit. */
  readonly #unstoredCopies = new Map<string, string[]>();

  constructor(disk: Disk, listener: CommitListener) {
    this.#disk = disk;
    this.#listener = listener;
    // Nothing can be checked just then, since a browser refuses to reopen a database while it is clearing it. So every
    // log counts as lost, and the engine goes on trying until it has stored them again.
    disk.onClose?.((names) => void this.#inTurn(async () => this.#lose(names)));
  }

  /** Settles when the disk has done all that it was asked to so far. */
  get idle(): Promise<unknown> {
    return this.#idle;
  }

  /** Reads a manuscript's log, and the sessions that were stored with it. */
  read(name: string): Promise<[log: Uint8Array[], sessions: string | undefined]> {
    return this.#inTurn(async () => {
      await this.#check().catch(() => {}); // a full disk can still be read
      this.#broken.delete(name); // the engine goes on from what is read, so there is no hole any more
      return Promise.all([this.#disk.read(name), this.#disk.sessions(name)]);
    });
  }

  copies(name: string): Promise<Copy[]> {
    return this.#inTurn(() => this.#disk.copies(name));
  }

  write(write: Write): void {
    this.#waiting.push(write);
    if (this.#waiting.length === 1) void this.#inTurn(() => this.#commit());
  }

  /** Removes a manuscript, once the writes before are done. `sessions`, if given, is left in its place. */
  remove(name: string, options: Pick<Write, "dropCopies" | "sessions">): Promise<void> {
    return this.#inTurn(async () => {
      await this.#check();
      const copies = options.dropCopies ? [] : this.#copiesToStore(name);
      await this.#disk.commit([...copies, { name, number: 0, replace: true, ...options }]);
      this.#unstoredCopies.delete(name);
    });
  }

  #inTurn<T>(work: () => Promise<T>): Promise<T> {
    const done = this.#idle.then(work);
    this.#idle = done.catch(() => {});
    return done;
  }

  async #check() {
    this.#lose(await this.#disk.check());
  }

  #lose(names: string[]) {
    for (const name of names) this.#broken.add(name);
    if (names.length > 0) this.#listener.lost?.(names);
  }

  async #commit() {
    let writes = this.#waiting.splice(0);
    try {
      await this.#check();
      writes = writes.flatMap((write) => this.#admit(write));
      await this.#disk.commit(writes);
    } catch (error) {
      for (const write of writes) this.#drop(write);
      return this.#listener.failed(new Set(writes.map(({ name }) => name)), error);
    }
    this.#listener.committed(writes);
  }

  /** Returns what to commit for a write. */
  #admit(write: Write): Write[] {
    const { name } = write;
    if (this.#broken.has(name) && !write.replace) {
      this.#drop(write);
      return [];
    }
    const copies = this.#copiesToStore(name);
    this.#unstoredCopies.delete(name);
    this.#broken.delete(name);
    return [...copies, write];
  }

  #copiesToStore(name: string): Write[] {
    return (this.#unstoredCopies.get(name) ?? []).map((copy) => ({ name, number: 0, replace: false, copy }));
  }

  #drop({ name, copy }: Write) {
    this.#broken.add(name);
    if (copy) this.#unstoredCopies.set(name, [...(this.#unstoredCopies.get(name) ?? []), copy]);
  }
}
