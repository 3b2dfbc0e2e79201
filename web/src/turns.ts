/**
 * Lets only a few calls be under way at a time, in the order in which they were made. One that takes long stops counting,
 * so that a few slow downloads do not keep what is on the disk from opening.
 */
export class Turns {
  #free: number;
  readonly #lastsMs: number;
  readonly #waiting = new Set<() => void>();

  constructor(atOnce: number, lastsMs: number) {
    this.#free = atOnce;
    this.#lastsMs = lastsMs;
  }

  /** Calls `work` before it returns, if a turn is free. `work` must not throw, but may reject. */
  take<T>(work: () => Promise<T>): Promise<T> {
    if (this.#free === 0) return new Promise((resolve) => this.#waiting.add(() => resolve(this.#run(work))));
    this.#free--;
    return this.#run(work);
  }

  #run<T>(work: () => Promise<T>): Promise<T> {
    let isOver = false;
    const end = () => {
      if (isOver) return;
      isOver = true;
      clearTimeout(timer);
      this.#passOn();
    };
    const timer = setTimeout(end, this.#lastsMs);
    const result = work();
    result.then(end, end);
    return result;
  }

  #passOn() {
    const [next] = this.#waiting;
    if (!next) return void this.#free++;
    this.#waiting.delete(next);
    next();
  }
}
