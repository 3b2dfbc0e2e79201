import { hash } from "../hash.js";

/**
 * Something about the last cut, which a paste in another tab or after a reload needs too. Plain text on the clipboard cannot
 * carry it, so it is in `localStorage`, if that works. It must have none of the words, which may never be pasted.
 */
export class BetweenTabs<T> {
  #key?: string;
  #value?: T;

  constructor(manuscript: string, what: string) {
    if (typeof window !== "undefined") this.#key = `stet.cut.${hash(manuscript)}.${what}`;
  }

  get(): T | undefined {
    this.#use((storage, key) => (this.#value = JSON.parse(storage.getItem(key) ?? "null") ?? undefined));
    return this.#value;
  }

  set(value: T | undefined) {
    this.#value = value;
    this.#use((storage, key) => {
      storage.removeItem(key);
      if (value !== undefined) storage.setItem(key, JSON.stringify(value));
    });
  }

  #use(action: (storage: Storage, key: string) => void) {
    try {
      if (this.#key) action(window.localStorage, this.#key);
    } catch {
      this.#key = undefined; // it is full, or forbidden
    }
  }
}
