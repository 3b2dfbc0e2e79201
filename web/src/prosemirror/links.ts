function schemeOf(href: unknown): string | undefined {
  if (typeof href !== "string") return undefined;
  try {
    return /^https?:/.exec(href)?.[0] ?? new URL(href, "https://relative.invalid").protocol;
  } catch {
    return undefined;
  }
}

/** Reports whether a link is to a web page, an e-mail address or a telephone number. */
export const isSafeLink = (href: unknown): href is string => /^(https?|mailto|tel):$/.test(schemeOf(href) ?? "");

/** Reports whether following a link could run a script. The binding neither shows nor stores such a link. */
export const mayRunScript = (href: unknown): boolean =>
  /^(javascript|vbscript|data|blob):$/.test(schemeOf(href) ?? "javascript:");
