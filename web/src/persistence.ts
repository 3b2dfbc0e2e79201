// A browser may clear a site's storage by itself, unless it has promised not to. Edits that are only there would go too.

/** Asks a browser for that promise, and warns if it is not given. */
export class Persistence {
  isPromised = false;

  readonly #changed: () => void;
  #hasAsked = false;
  #hasWarned = false;

  constructor(changed: () => void) {
    this.#changed = changed;
    void this.#take(navigator.storage?.persisted());
  }

  /** Firefox puts the question to its user, so it waits until there is something to keep. */
  noteUnsent(isOffline: () => boolean): void {
    if (this.isPromised) return;
    if (!this.#hasAsked) void this.#take(navigator.storage?.persist());
    this.#hasAsked = true;
    if (this.#hasWarned || !isOffline()) return;
    this.#hasWarned = true;
    console.warn("stet: this browser has not promised to keep unsent edits; tell the writer while `evictable` is set");
  }

  async #take(answer?: Promise<boolean>) {
    if (!(await answer?.catch(() => false))) return;
    this.isPromised = true;
    this.#changed();
  }
}
