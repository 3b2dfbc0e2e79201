// Under Node, an empty file beside the directory of images says that this has unsent ones. So if the directory is away, it is
// not taken for that of a laptop which has never had any.

import fs from "node:fs";
import { join } from "node:path";
import { syncDirectory } from "../database.js";

const exists = (path: string) => fs.statSync(path, { throwIfNoEntry: false }) !== undefined;

export class UnsentNote {
  readonly #directory: string;
  readonly #path: string;
  #isSynced = false;

  /** `directory` is the laptop's. */
  constructor(directory: string) {
    this.#directory = directory;
    this.#path = join(directory, "UNSENT-IMAGES");
  }

  /** Throws if there are unsent images, and the directory that had them has no database. */
  check(images: string): void {
    if (exists(this.#path) && !exists(join(images, "CURRENT")))
      throw new Error(`${images} is missing. Put it back, or delete ${this.#path} to give up its unsent images`);
  }

  /** Returns when the note would survive a loss of power. */
  write(): void {
    if (this.#isSynced) return;
    fs.writeFileSync(this.#path, "", { flush: true });
    syncDirectory(this.#directory);
    this.#isSynced = true;
  }

  remove(): void {
    this.#isSynced = false;
    fs.rmSync(this.#path, { force: true });
  }
}
