// What a token says about itself. This only shapes the interface: the service checks every token for itself.

export type Level = "none" | "read" | "comment" | "write" | "admin";

export interface Claims {
  subject: string;
  /** What co-editors see them as. */
  name: string;
  /** By manuscript name, or by a prefix followed by "*". */
  grants: Record<string, Level>;
  /**
   * Whether the service's access hook has the last word. Until it refuses, the laptop assumes that the grants hold. A
   * token without grants is assumed to allow writing everywhere.
   */
  hookDecides: boolean;
  /** It is from the publisher's identity provider. The service puts "oidc:" before such a subject, and so does this. */
  isFromProvider: boolean;
  /** Unix milliseconds, by the clock of whoever minted the token. */
  issued?: number;
  expires: number;
}

/** Reads base64url. */
export const decodeBase64 = (text: string) =>
  Uint8Array.from(atob(text.replace(/-/g, "+").replace(/_/g, "/")), (c) => c.charCodeAt(0));

/** A JWT's claims, unchecked. */
export const payloadOf = (jwt: string) => JSON.parse(new TextDecoder().decode(decodeBase64(jwt.split(".")[1])));

export function readToken(token: string): Claims | undefined {
  try {
    const { iss, hook, sub = "", name, preferred_username, email, grants, iat, exp } = payloadOf(token);
    return {
      subject: (iss ? "oidc:" : "") + sub,
      name: String(name || preferred_username || email || sub),
      grants: { ...(grants ?? { "*": "write" }) },
      hookDecides: !grants || !!hook,
      isFromProvider: !!iss,
      issued: iat && iat * 1000,
      expires: exp * 1000,
    };
  } catch {
    return undefined;
  }
}

const levels: Level[] = ["none", "read", "comment", "write", "admin"];

export const higher = (a: Level, b: Level) => (levels.indexOf(b) > levels.indexOf(a) ? b : a);

export function levelOn({ grants }: Pick<Claims, "grants">, doc: string): Level {
  const matches = (pattern: string) =>
    pattern === doc || (pattern.endsWith("*") && doc.startsWith(pattern.slice(0, -1)));
  return Object.entries(grants).reduce<Level>(
    (best, [pattern, level]) => (matches(pattern) ? higher(best, level) : best),
    "none",
  );
}

export const hasExpired = (token: string) => (readToken(token)?.expires ?? Infinity) <= Date.now();

/** What one token allows on a manuscript, expired or not. */
export function levelWith(token: string, doc: string): Level {
  const claims = readToken(token);
  return claims ? levelOn(claims, doc) : "none";
}

/**
 * Chooses which of a person's tokens, newest first, to use for a manuscript: the one that allows most. An expired one
 * is chosen only if no other gives access, since it still says what its holder may do offline.
 */
export function tokenFor(tokens: string[], doc: string): string {
  const granting = tokens.filter((token) => levelWith(token, doc) !== "none");
  const fresh = granting.filter((token) => !hasExpired(token));
  const candidates = fresh.length > 0 ? fresh : granting;
  const best = candidates.map((token) => levelWith(token, doc)).reduce(higher, "none");
  return candidates.find((token) => levelWith(token, doc) === best) ?? tokens[0];
}

/** The most tokens that the service takes on one connection. */
const mostTokens = 32;

/** Drops repeats from a list of tokens, newest first. If it is still too long it drops expired ones, and then the oldest. */
export function limitTokens(tokens: string[]): string[] {
  const distinct = [...new Set(tokens)];
  const expired = distinct.filter(hasExpired);
  const dropped = expired.reverse().slice(0, Math.max(0, distinct.length - mostTokens));
  return distinct.filter((token) => !dropped.includes(token)).slice(0, mostTokens);
}
