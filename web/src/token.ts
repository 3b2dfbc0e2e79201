// What a token says about itself. This only shapes the interface: the service checks every token for itself.

export type Level = "none" | "read" | "write" | "admin";

export interface Claims {
  subject: string;
  /** By manuscript name, or by a prefix followed by "*". */
  grants: Record<string, Level>;
}

export function readToken(token: string): Claims | undefined {
  try {
    const bytes = Uint8Array.from(atob(token.split(".")[1].replace(/-/g, "+").replace(/_/g, "/")), (c) =>
      c.charCodeAt(0),
    );
    const { sub = "", grants } = JSON.parse(new TextDecoder().decode(bytes));
    return { subject: String(sub), grants: { ...grants } };
  } catch {
    return undefined;
  }
}

export function levelOn({ grants }: Claims, doc: string): Level {
  const matches = (pattern: string) =>
    pattern === doc || (pattern.endsWith("*") && doc.startsWith(pattern.slice(0, -1)));
  const levels = Object.entries(grants).flatMap(([pattern, level]) => (matches(pattern) ? level : []));
  return (["admin", "write", "read"] as const).find((level) => levels.includes(level)) ?? "none";
}
