/** A manuscript's path in the HTTP API, after "v1/". In a URL, "." and ".." are steps even if escaped, so a tab follows them. */
export const pathOf = (name: string, rest = "") =>
  `manuscripts/${encodeURIComponent(name === "." || name === ".." ? `${name}\t` : name)}${rest}`;
