// A publisher's own systems for the tests: a real OpenID Connect provider, and a backend that answers the access hook.

import { generateKeyPairSync, randomBytes, randomUUID } from "node:crypto";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import http from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import Provider, { type Adapter, type AdapterPayload } from "oidc-provider";
import { newDir } from "./harness.js";

async function listen(handle: http.RequestListener): Promise<string> {
  const server = http.createServer(handle).on("connection", (socket) => socket.unref());
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

const audience = "https://stet.example.org";

export class IdentityProvider {
  url = "";
  /** How long access tokens last. */
  seconds = 3600;
  /** While it is false, browsers cannot renew their tokens. */
  reachable = true;
  editorUrl = "";
  readonly #stored = new Map<string, AdapterPayload>();
  #handle!: http.RequestListener;

  async start(): Promise<this> {
    this.url = await listen((request, response) => {
      if (!this.reachable && request.url === "/token") return void request.destroy();
      // Its own sign-in page would wait for a font from the internet.
      response.setHeader("Content-Security-Policy", "default-src 'self' 'unsafe-inline'");
      this.#handle(request, response);
    });
    this.rotateKeys();
    return this;
  }

  /** The flags with which a server trusts it. */
  get flags() {
    const params = `resource=${audience},prompt=consent`;
    return [
      `--oidc-issuer=${this.url}`,
      `--oidc-audience=${audience}`,
      "--oidc-client-id=editor",
      `--oidc-param=${params}`,
    ];
  }

  /** Starts again with a new key, and withdraws the old one. Sessions last. Returns the key's id. */
  rotateKeys(): string {
    const kid = randomUUID();
    const key = generateKeyPairSync("rsa", { modulusLength: 2048 }).privateKey.export({ format: "jwk" });
    const editor = [`${this.editorUrl || this.url}/`];
    const provider = new Provider(this.url, {
      jwks: { keys: [{ ...key, kid }] },
      adapter: (kind) => this.#adapter(kind),
      cookies: { keys: ["for the tests"] },
      clients: [
        {
          client_id: "editor",
          token_endpoint_auth_method: "none", // so it must use PKCE, and each refresh token works once
          grant_types: ["authorization_code", "refresh_token"],
          redirect_uris: editor,
          post_logout_redirect_uris: editor,
        },
      ],
      clientBasedCORS: (_, origin) => origin === this.editorUrl,
      claims: { profile: ["name"] },
      findAccount: (_, sub) => ({ accountId: sub, claims: () => ({ sub }) }),
      extraTokenClaims: (_, token) => ({ name: `${"accountId" in token && token.accountId} of the house` }),
      ttl: {
        AccessToken: () => this.seconds,
        IdToken: 3600,
        RefreshToken: 3600,
        Grant: 3600,
        Session: 3600,
        Interaction: 3600,
      },
      features: {
        resourceIndicators: {
          useGrantedResource: () => true,
          getResourceServerInfo: () => ({ scope: "", audience, accessTokenFormat: "jwt" }),
        },
      },
    });
    this.#handle = provider.callback();
    return kid;
  }

  /** Forgets every session and refresh token. */
  endSessions = () => this.#stored.clear();

  #adapter(kind: string): Adapter {
    const stored = this.#stored;
    const findBy = (field: "uid" | "userCode") => async (value: string) =>
      [...stored].find(([key, entry]) => key.startsWith(`${kind} `) && entry[field] === value)?.[1];
    return {
      upsert: async (id, entry) => void stored.set(`${kind} ${id}`, entry),
      find: async (id) => stored.get(`${kind} ${id}`),
      findByUid: findBy("uid"),
      findByUserCode: findBy("userCode"),
      consume: async (id) => void (stored.get(`${kind} ${id}`)!.consumed = Date.now() / 1000),
      destroy: async (id) => void stored.delete(`${kind} ${id}`),
      revokeByGrantId: async (id) => stored.forEach((entry, key) => entry.grantId === id && stored.delete(key)),
    };
  }
}

/** Starts a backend that goes by a table of each subject's level on each manuscript. Returns a server's flags for it. */
export async function startBackend(levels: Record<string, Record<string, string>>): Promise<string[]> {
  const url = await listen(async (request, response) => {
    const { type, data } = (await json(request)) as { type: string; data: { subject: string; manuscript: string } };
    const grants = levels[data.subject] ?? {};
    response.end(JSON.stringify(type === "access.list" ? { grants } : { level: grants[data.manuscript] ?? "none" }));
  });
  const secretFile = join(newDir(), "secret");
  writeFileSync(secretFile, `whsec_${randomBytes(32).toString("base64")}`);
  return [`--access-hook=${url}`, `--hook-secret-file=${secretFile}`, "--access-ttl=2s"];
}
