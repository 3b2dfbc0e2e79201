// Decides when to ask the application for a new token.

import { readToken } from "./token.js";

/** A token is renewed when this share of its life has passed. */
const renewAt = 0.8;
/** Milliseconds between attempts that do not help. The pause doubles each time. */
const [firstPause, longestPause] = [1000, 60_000];
/** A longer timeout overflows, and fires at once. */
const longestTimeout = 2 ** 31 - 1;

export class Renewal {
  readonly #getToken: () => string | Promise<string>;
  readonly #use: (token: string) => void;
  #timer?: ReturnType<typeof setTimeout>;
  #asking = false;
  #stopped = false;
  /** Whether the last attempt brought no token. */
  #failed = false;
  /** Whether the service refuses something that a new token might allow. */
  #refused = false;
  /** When the present token should be renewed, in Unix milliseconds. */
  #due = Infinity;
  /** The earliest time for the next attempt, by `performance.now`, since the date may be set back. */
  #notBefore = -Infinity;
  #pause = firstPause;

  constructor(getToken: () => string | Promise<string>, use: (token: string) => void) {
    this.#getToken = getToken;
    this.#use = use;
  }

  /** Notes the token that is in use. If this device's clock is slow, the service's refusal prompts the renewal. */
  watch(token: string): void {
    const claims = readToken(token);
    const life = claims ? claims.expires - (claims.issued ?? Date.now()) : 0;
    this.#due = claims ? claims.expires - (1 - renewAt) * life : Infinity;
    this.#schedule();
  }

  setRefused(refused: boolean): void {
    // A refusal shows that the network is back, so attempts that failed while it was away call for no pause.
    if (refused && !this.#refused && this.#failed) this.#notBefore = -Infinity;
    this.#refused = refused;
    this.#schedule();
  }

  renewSoon(): void {
    this.#due = 0;
    this.#schedule();
  }

  stop(): void {
    this.#stopped = true;
    clearTimeout(this.#timer);
  }

  #schedule() {
    if (this.#asking || this.#stopped) return;
    clearTimeout(this.#timer);
    // Never below 0: a browser wraps a very negative timeout around, to as much as 25 days.
    const wait = Math.max(0, this.#refused ? 0 : this.#due - Date.now(), this.#notBefore - performance.now());
    if (wait > longestTimeout) this.#timer = setTimeout(() => this.#schedule(), longestTimeout);
    else this.#timer = setTimeout(() => void this.#ask(), wait);
  }

  async #ask() {
    // An attempt that was followed by a long rest has helped.
    const rested = performance.now() > this.#notBefore + 2 * this.#pause;
    this.#pause = rested ? firstPause : Math.min(2 * this.#pause, longestPause);
    this.#asking = true;
    const giveUp = new Promise<never>((_, reject) => {
      this.#timer = setTimeout(() => reject(new Error("it did not answer within a minute")), longestPause);
    });
    try {
      const token = await Promise.race([this.#getToken(), giveUp]);
      this.#failed = false;
      if (!this.#stopped) this.#use(token);
    } catch (error) {
      this.#failed = true;
      console.warn("stet: getToken failed, and will be called again:", error);
    }
    clearTimeout(this.#timer);
    this.#asking = false;
    this.#notBefore = performance.now() + this.#pause;
    this.#schedule();
  }
}
