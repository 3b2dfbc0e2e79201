// Firefox holds back each WebSocket to an address that has failed, by up to a minute if it keeps failing. A fetch does not
// count as such a failure. So during an outage a laptop there dials only once a fetch has had an answer.

/** A page's policy or a proxy may stop all fetches. Dials that are this far apart do not add up to a delay. */
const dialAnywayAfter = 65_000;

/** Dials that may fail in a row before any waits for a fetch. Firefox's delay is then under two seconds. */
const freeDials = 4;

export class Probe {
  readonly #url: string;
  #failures = 0;
  #dialedAt = 0;
  /** Set if fetches fail though the service is there. */
  #isUseless = false;

  constructor(socketUrl: string) {
    this.#url = new URL("sign-in", socketUrl.replace(/^ws/, "http")).href;
  }

  async allowsDial(): Promise<boolean> {
    const isFree =
      this.#isUseless || this.#failures < freeDials || performance.now() > this.#dialedAt + dialAnywayAfter;
    if (!isFree && !(await this.#answers())) return false;
    this.#failures = isFree ? this.#failures + 1 : freeDials - 1; // the answer may be too late for this dial
    this.#dialedAt = performance.now();
    return true;
  }

  async noteConnected(): Promise<void> {
    this.#failures = 0;
    this.#isUseless = !(await this.#answers());
  }

  #answers(): Promise<boolean> {
    return fetch(this.#url, { method: "HEAD", cache: "no-store", signal: AbortSignal.timeout(20_000) }).then(
      ({ status }) => status < 500,
      () => false,
    );
  }
}
