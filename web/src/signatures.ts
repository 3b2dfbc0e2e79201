// Signatures that say who wrote something, such as a comment. Anybody who may write to a manuscript can put any name in
// it. So a laptop signs what it writes, with a key that the service has certified as its user's, and readers check that.
// Both work offline, once the laptop has reached the service.

import { fetchApi } from "./api.js";
import { callWith, decodeBase64, payloadOf, readToken } from "./token.js";

/** Who signed something, as their token said. */
export interface Signer {
  subject: string;
  name: string;
}

export interface SignatureOptions {
  /** The server, as for `connect`. */
  url: string;
  /** Returns the user's current token. */
  token(): string;
  /** Where the key is kept. It is as secret as a token. */
  storage: Pick<Storage, "getItem" | "setItem">;
}

interface Credentials {
  key: JsonWebKey;
  certificate: string;
  serviceKey: string;
  /** As of the last time that the service was reached. */
  revoked?: Revoked;
}

/** The service's revocations, by digest: of tokens' ids, and of subjects with the time until which their tokens are revoked. */
interface Revoked {
  ids: string[];
  subjects: Record<string, number>;
}

/** A token, as a certificate names it. */
interface Origin {
  sub?: string;
  jti?: string;
  iat: number;
}

const algorithm = "Ed25519";
const retryEvery = 5000;
/** How often it asks what has been revoked. */
const refreshEvery = 5 * 60_000;
/** How long the first signature or check waits for the service, in milliseconds. */
const patience = 3000;

/** Where a person's key is kept in the storage. Remove it when they sign out, or the browser's next user could sign as them. */
export const storageKeyFor = (url: string, subject?: string) => `stet.signatures.${JSON.stringify([url, subject])}`;

export class Signatures {
  readonly #options: SignatureOptions;
  readonly #storageKey: string;
  /** The last token that it has asked with, and the first attempt with that. */
  #token?: string;
  #firstAttempt!: Promise<unknown>;
  #lastAttempt?: Promise<void>;
  readonly #listeners = new Set<() => void>();
  #timer?: ReturnType<typeof setTimeout>;
  #closed = false;
  /** Signatures repeat a few certificates. Whether each counts is kept until the stored credentials change. */
  #checked = { stored: "", certificates: new Map<string, Promise<boolean>>() };

  constructor(options: SignatureOptions) {
    this.#options = options;
    this.#storageKey = storageKeyFor(options.url, readToken(options.token())?.subject);
    this.#startTrying();
  }

  /** @internal A new token is tried at once. The last may not have certified the laptop, or may have been revoked with its key. */
  tokenChanged(): void {
    if (!this.#closed && this.#options.token() !== this.#token) this.#startTrying();
  }

  /** @internal Resolves once the laptop is certified, or its first attempt has failed. */
  async ready(): Promise<void> {
    await this.#credentials();
  }

  /** @internal Resolves once the laptop is certified, and rejects if the service does not do that now. */
  async certified(): Promise<void> {
    await this.#lastAttempt;
    if (this.#stored()) return;
    const attempt = this.#lastAttempt!.then(() => this.#certify());
    this.#lastAttempt = attempt.catch(() => {});
    await attempt.catch((error) => {
      if (error?.name !== "NotSupportedError") throw error; // a browser without Ed25519 signs nothing, online or not
    });
  }

  /**
   * Signs a message, and says under which name. The message should say where it belongs, or it could be copied there
   * from elsewhere. The result is undefined if this laptop has never been certified.
   */
  async sign(message: (signer: Signer) => string): Promise<{ signer: Signer; signature: string } | undefined> {
    this.tokenChanged();
    await this.#firstAttempt;
    const credentials = this.#stored();
    if (!credentials) return undefined;
    const signer = signerOf(credentials.certificate);
    const key = await crypto.subtle.importKey("jwk", credentials.key, algorithm, false, ["sign"]);
    const signed = await crypto.subtle.sign(algorithm, key, new TextEncoder().encode(message(signer)));
    return { signer, signature: `${credentials.certificate}.${encodeBase64(signed)}` };
  }

  /**
   * Returns who signed exactly this message, or undefined if the service does not vouch for that. It vouches for
   * nothing that a key has signed once the token that it was certified with is revoked, since a thief can backdate.
   */
  async verify(message: string, signature: string): Promise<Signer | undefined> {
    const credentials = await this.#credentials();
    if (!credentials) return undefined;
    try {
      const [header, payload, byService, byAuthor] = signature.split(".");
      if (!(await this.#counts(`${header}.${payload}`, byService, credentials))) return undefined;
      return (await check(payloadOf(signature).key, message, byAuthor)) ? signerOf(signature) : undefined;
    } catch {
      return undefined; // it is not a signature at all
    }
  }

  /** Reports whether a signature that `verify` has accepted is this user's. Guests share a subject, so their keys tell. */
  isOwn(signature: string): boolean {
    const own = this.#stored()?.certificate;
    if (!own) return false;
    const [mine, theirs] = [payloadOf(own), payloadOf(signature)];
    return mine.sub === theirs.sub && (mine.key === theirs.key || !mine.sub?.startsWith("guest of "));
  }

  /** Adds a listener for a new certificate or revocation, after which `verify` may answer differently. Returns a function that removes it. */
  onChange(listener: () => void): () => void {
    this.#listeners.add(listener);
    return () => void this.#listeners.delete(listener);
  }

  close(): void {
    this.#closed = true;
    clearTimeout(this.#timer);
  }

  #counts(certified: string, byService: string, { serviceKey, revoked }: Credentials): Promise<boolean> {
    const [stored, certificate] = [JSON.stringify([serviceKey, revoked]), `${certified}.${byService}`];
    if (stored !== this.#checked.stored) this.#checked = { stored, certificates: new Map() };
    const { certificates } = this.#checked;
    const counts = async () =>
      (await check(serviceKey, certified, byService)) && !(await isRevoked(certificate, revoked));
    if (!certificates.has(certificate)) certificates.set(certificate, counts());
    return certificates.get(certificate)!;
  }

  #stored(): Credentials | undefined {
    return JSON.parse(this.#options.storage.getItem(this.#storageKey) ?? "null") ?? undefined;
  }

  async #credentials(): Promise<Credentials | undefined> {
    if (!this.#stored()) await this.#firstAttempt;
    return this.#stored();
  }

  #startTrying() {
    this.#token = this.#options.token();
    this.#lastAttempt = this.#lastAttempt?.then(() => this.#keepTrying()) ?? this.#keepTrying();
    this.#firstAttempt = Promise.race([this.#lastAttempt, new Promise((resolve) => setTimeout(resolve, patience))]);
  }

  async #keepTrying() {
    clearTimeout(this.#timer);
    const pause = await this.#certify().then(
      () => refreshEvery,
      () => retryEvery,
    );
    if (this.#closed) return;
    this.#timer = setTimeout(() => (this.#lastAttempt = this.#keepTrying()), pause);
    if (pause === refreshEvery) (this.#timer as { unref?(): void }).unref?.(); // it must not keep Node running
  }

  /** Asks at every start and then now and again, since the user's name, the service's key or the revocations may have changed. */
  async #certify() {
    const old = this.#stored();
    let fresh = await this.#ask(old?.key ?? (await newKey()));
    if (old && (await isRevoked(old.certificate, fresh.revoked))) {
      fresh = await this.#ask(await newKey()); // a thief may have the old one
    } else if (old && old.serviceKey === fresh.serviceKey && payloadOf(old.certificate).from) {
      // Every signature holds its certificate, and a repeated one takes next to no room in a manuscript.
      if (signerOf(old.certificate).name === signerOf(fresh.certificate).name) fresh.certificate = old.certificate;
    }
    const hasSignedOut = (old || this.#closed) && !this.#stored();
    if (hasSignedOut || JSON.stringify(fresh) === JSON.stringify(old)) return;
    this.#options.storage.setItem(this.#storageKey, JSON.stringify(fresh));
    for (const listener of [...this.#listeners]) listener();
  }

  async #ask(key: JsonWebKey): Promise<Credentials> {
    const { url, token } = this.#options;
    const response = await callWith(token, (chosen) =>
      fetchApi(url, "certificates", {
        method: "POST",
        headers: { Authorization: `Bearer ${chosen}`, "Content-Type": "application/json" },
        body: JSON.stringify({ key: key.x }),
      }),
    );
    if (!response.ok) throw new Error(`the server answered ${response.status}`);
    const { certificate, service_key: serviceKey, revoked } = await response.json();
    return { key, certificate, serviceKey, revoked };
  }
}

/** The twin of `Certificate.Holder` and `Revocations.Cover` in internal/auth. */
async function isRevoked(certificate: string, revoked?: Revoked): Promise<boolean> {
  if (!revoked) return false;
  const { from, sub = "", iat } = payloadOf(certificate);
  const lineage: Origin[] = from ?? [sub, sub.replace(/^guest of /, "")].map((sub) => ({ sub, iat }));
  for (const { sub = "", jti, iat } of lineage) {
    if (jti && revoked.ids.includes(await digest(jti))) return true;
    if (iat <= revoked.subjects[await digest(sub)]) return true;
  }
  return false;
}

async function digest(text: string): Promise<string> {
  return encodeBase64((await crypto.subtle.digest("SHA-256", new TextEncoder().encode(text))).slice(0, 12));
}

async function newKey(): Promise<JsonWebKey> {
  const pair = (await crypto.subtle.generateKey(algorithm, true, ["sign", "verify"])) as CryptoKeyPair;
  const { kty, crv, x, d } = await crypto.subtle.exportKey("jwk", pair.privateKey);
  return { kty, crv, x, d };
}

function signerOf(certificate: string): Signer {
  const { sub, name } = payloadOf(certificate);
  return { subject: sub, name };
}

async function check(publicKey: string, message: string, signature: string): Promise<boolean> {
  const key = await crypto.subtle.importKey("raw", decodeBase64(publicKey), algorithm, false, ["verify"]);
  return crypto.subtle.verify(algorithm, key, decodeBase64(signature), new TextEncoder().encode(message));
}

function encodeBase64(bytes: ArrayBuffer): string {
  const standard = btoa(String.fromCharCode(...new Uint8Array(bytes)));
  return standard.replace(/\+/g, "-").replace(/\//g, "_").replace(/=/g, "");
}
