// Signatures that say who wrote something, such as a comment. Anybody who may write to a manuscript can put any name in
// it. So a laptop signs what it writes, with a key that the service has certified as its user's, and readers check that.
// Both work offline, once the laptop has reached the service.

import { decodeBase64, payloadOf, readToken } from "./token.js";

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
}

const algorithm = "Ed25519";
const retryEvery = 5000;
/** How long the first signature or check waits for the service, in milliseconds. */
const patience = 3000;

export class Signatures {
  readonly #options: SignatureOptions;
  readonly #storageKey: string;
  readonly #firstAttempt: Promise<unknown>;
  readonly #listeners = new Set<() => void>();
  #timer?: ReturnType<typeof setTimeout>;
  #closed = false;

  constructor(options: SignatureOptions) {
    this.#options = options;
    this.#storageKey = `stet.signatures.${JSON.stringify([options.url, readToken(options.token())?.subject])}`;
    this.#firstAttempt = Promise.race([this.#keepTrying(), new Promise((resolve) => setTimeout(resolve, patience))]);
  }

  /**
   * Signs a message, and says under which name. The message should say where it belongs, or it could be copied there
   * from elsewhere. The result is undefined if this laptop has never been certified.
   */
  async sign(message: (signer: Signer) => string): Promise<{ signer: Signer; signature: string } | undefined> {
    const credentials = await this.#credentials();
    if (!credentials) return undefined;
    const signer = signerOf(credentials.certificate);
    const key = await crypto.subtle.importKey("jwk", credentials.key, algorithm, false, ["sign"]);
    const signed = await crypto.subtle.sign(algorithm, key, new TextEncoder().encode(message(signer)));
    return { signer, signature: `${credentials.certificate}.${encodeBase64(signed)}` };
  }

  /** Returns who signed exactly this message, or undefined if the service does not vouch for that. */
  async verify(message: string, signature: string): Promise<Signer | undefined> {
    const credentials = await this.#credentials();
    if (!credentials) return undefined;
    try {
      const [header, payload, byService, byAuthor] = signature.split(".");
      const isCertified = await check(credentials.serviceKey, `${header}.${payload}`, byService);
      return isCertified && (await check(payloadOf(signature).key, message, byAuthor))
        ? signerOf(signature)
        : undefined;
    } catch {
      return undefined; // it is not a signature at all
    }
  }

  /** Adds a listener for a new certificate, after which `verify` may answer differently. Returns a function that removes it. */
  onChange(listener: () => void): () => void {
    this.#listeners.add(listener);
    return () => void this.#listeners.delete(listener);
  }

  close(): void {
    this.#closed = true;
    clearTimeout(this.#timer);
  }

  #stored(): Credentials | undefined {
    return JSON.parse(this.#options.storage.getItem(this.#storageKey) ?? "null") ?? undefined;
  }

  async #credentials(): Promise<Credentials | undefined> {
    if (!this.#stored()) await this.#firstAttempt;
    return this.#stored();
  }

  async #keepTrying() {
    try {
      await this.#certify();
    } catch {
      if (!this.#closed) this.#timer = setTimeout(() => void this.#keepTrying(), retryEvery);
    }
  }

  /** Asks at every start, since the user's name or the service's key may have changed. */
  async #certify() {
    const { url, token, storage } = this.#options;
    const old = this.#stored();
    const key = old?.key ?? (await newKey());
    const response = await fetch(new URL("v1/certificates", url.replace(/\/?$/, "/")), {
      method: "POST",
      headers: { Authorization: `Bearer ${token()}`, "Content-Type": "application/json" },
      body: JSON.stringify({ key: key.x }),
    });
    if (!response.ok) throw new Error(`the server answered ${response.status}`);
    const { certificate, service_key: serviceKey } = await response.json();
    // Every signature holds its certificate, and a repeated one takes next to no room in a manuscript.
    if (old && old.serviceKey === serviceKey && signerOf(old.certificate).name === signerOf(certificate).name) return;
    storage.setItem(this.#storageKey, JSON.stringify({ key, certificate, serviceKey }));
    for (const listener of [...this.#listeners]) listener();
  }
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
