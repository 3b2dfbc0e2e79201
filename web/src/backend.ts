/**
 * What only a publisher's own servers may do. It needs the cluster's secret, so never put it in a page.
 *
 * @module
 */

import { createHmac, hkdfSync, randomUUID } from "node:crypto";
import { higher, levels, type Level } from "./token.js";

export type { Level };

export interface TokenOptions {
  /** Who the token is for. */
  subject: string;
  /** The name on their cursor and comments. By default it is the subject. */
  name?: string;
  /** By manuscript name, or by a prefix followed by "*". With "ask-hook", the servers' access hook decides. */
  grants: Record<string, Level> | "ask-hook";
  /** How long the token lasts. The default is a day. */
  ttlSeconds?: number;
}

/** Mints a token, as `stet token` does. The secret is the content of the cluster's secret file. */
export function mintToken(secret: string, { subject, name, grants, ttlSeconds = 86_400 }: TokenOptions): string {
  const hex = String(secret).trim();
  if (!/^[0-9a-f]{64}$/i.test(hex)) throw new TypeError("stet: that is not a secret; make one with `stet secret`");
  if (!subject || typeof subject !== "string" || typeof (name ?? "") !== "string")
    throw new TypeError("stet: a token needs a subject, and that and its name must be strings");
  if (!Number.isSafeInteger(ttlSeconds) || ttlSeconds <= 0)
    throw new RangeError("stet: ttlSeconds must be a whole number above 0");

  const iat = Math.floor(Date.now() / 1000);
  const granted = grants === "ask-hook" ? null : withComments(grants);
  const claims = { sub: subject, name, jti: randomUUID(), iat, exp: iat + ttlSeconds, grants: granted };
  const signed = [{ alg: "HS256", typ: "JWT" }, claims]
    .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
    .join(".");
  const key = Buffer.from(hkdfSync("sha256", Buffer.from(hex, "hex"), "", "stet tokens", 32));
  return `${signed}.${createHmac("sha256", key).update(signed).digest("base64url")}`;
}

/** Lets whoever may comment on a book add to the manuscript that holds its comments. */
function withComments(grants: Record<string, Level>): Record<string, Level> {
  const all = new Map(Object.entries(grants ?? {}));
  if (all.size === 0 || [...all.values()].some((level) => !levels.includes(level)))
    throw new TypeError(`stet: grants must be "ask-hook", or give manuscripts the levels ${levels.join(", ")}`);
  for (const [book, level] of all)
    if ((level === "comment" || level === "suggest") && !/(\*|\/comments)$/.test(book))
      all.set(`${book}/comments`, higher(all.get(`${book}/comments`) ?? "none", "comment"));
  return Object.fromEntries(all);
}
