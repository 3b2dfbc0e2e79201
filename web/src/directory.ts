// Which directory a laptop uses under Node, if it is not told.
//
// It is named after the service's host and path. Release 1.0 went by the host alone, and did not record the service. So
// such a directory sends nothing until the service has verified the attestations in it. A file in it names the service's
// path, and says "verified". Release 1.1 made that file for the first service that asked, and left it empty.

import { existsSync, readdirSync, statSync } from "node:fs";
import { writeFile } from "node:fs/promises";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fetchApi } from "./api.js";
import type { Options } from "./client.js";

const proofsPerCall = 128; // a body may have 16 KiB
const [patience, pause] = [10_000, 2000]; // milliseconds

/** Returns a subject's directory, with a claim if that has yet to be verified. */
export function defaultDirectory(options: Options, subject: string): { directory: string; claim?: Claim } {
  const { host, pathname } = new URL(options.url);
  const path = pathname.replace(/\/?$/, "/");
  const [own, older] = [host + path, host].map((service) => resolve("stet-data", encodeURIComponent(service), subject));
  if (existsSync(own) || !existsSync(older)) return { directory: own };
  const marker = `service ${encodeURIComponent(path)}`;
  const found = readdirSync(older).find((file) => file.startsWith("service "));
  if (found && found !== marker) return { directory: own };
  if (found && statSync(join(older, found)).size > 0) return { directory: older };
  return { directory: older, claim: new Claim(options, { own, older, marker: join(older, marker) }) };
}

interface Paths {
  /** The directory that this release would make for the service, and the one that 1.0 made for its host. */
  own: string;
  older: string;
  marker: string;
}

/** The service has said neither yes nor no. */
class NoAnswer extends Error {}

/** A service's claim to the directory of 1.0. */
export class Claim {
  /** Until this is set, only proofs may be sent. */
  isVerified = false;

  readonly #options: Options;
  readonly #paths: Paths;
  readonly #closing = new AbortController();
  #proofs: string[] = [];

  constructor(options: Options, paths: Paths) {
    this.#options = options;
    this.#paths = paths;
  }

  /**
   * Resolves if the directory may be opened. `proofs` has one for each manuscript, or "" if that has never synced.
   *
   * What is written before the answer could mix two services' texts for good. So only a directory that 1.1 has already
   * opened for this service opens offline. For the same reason, only there is an unsynced manuscript taken to be its own.
   */
  async admit(proofs: string[], tokens: () => string[]): Promise<void> {
    const wasOpened = existsSync(this.#paths.marker);
    this.#proofs = proofs.filter(Boolean);
    if (this.#proofs.length === 0) throw new Error(this.#explain("nothing in it has synced"));
    if (!wasOpened && proofs.includes("")) throw new Error(this.#explain("a manuscript in it has never synced"));
    await this.#verify(tokens()).catch((error) => {
      if (!(wasOpened && error instanceof NoAnswer)) throw error;
    });
  }

  /** Asks until the service answers or the client is closed, and rejects unless the directory is that service's. */
  async settle(tokens: () => string[]): Promise<void> {
    while (!this.isVerified) {
      await sleep(pause, undefined, { signal: this.#closing.signal });
      await this.#verify(tokens()).catch((error) => {
        if (!(error instanceof NoAnswer)) throw error;
      });
    }
  }

  close(): void {
    this.#closing.abort();
  }

  async #verify(tokens: string[]) {
    for (let at = 0; at < this.#proofs.length; at += proofsPerCall) {
      const verified = await this.#ask(this.#proofs.slice(at, at + proofsPerCall), tokens).catch(({ message }) => {
        throw new NoAnswer(this.#explain(`the service could not be asked (${message}); one start online settles it`));
      });
      if (!verified) throw new Error(this.#explain("the service does not know all of its manuscripts as its own"));
    }
    await writeFile(this.#paths.marker, "verified\n", { flush: true }).catch(() => {}); // the next start asks again
    this.isVerified = true;
  }

  async #ask(proofs: string[], tokens: string[]): Promise<boolean> {
    const { url, getToken } = this.#options;
    const signal = AbortSignal.any([this.#closing.signal, AbortSignal.timeout(patience)]);
    // The application may start with tokens that have expired.
    const renewed = async () => Promise.race([getToken!(), sleep(patience, "", { signal, ref: false })]);
    for (const token of [...tokens, ...(getToken ? [renewed] : [])]) {
      const response = await fetchApi(url, "proofs", {
        method: "POST",
        headers: { Authorization: `Bearer ${typeof token === "string" ? token : await token()}` },
        body: JSON.stringify({ proofs }),
        signal,
      });
      const answer = await response.text();
      if (response.ok) return JSON.parse(answer).verified === true;
      if (response.status !== 401) throw new Error(`it answered ${response.status}`);
    }
    throw new Error("it refuses the token");
  }

  #explain(reason: string): string {
    const [own, older] = [this.#paths.own, this.#paths.older].map((path) => JSON.stringify(path));
    return (
      `Stet 1.0 did not record which service ${older} is for, and ${reason}. Its manuscripts are kept, and not sent. ` +
      `If it is for ${this.#options.url}, connect with the option database: ${older}. If not, use database: ${own}.`
    );
  }
}
