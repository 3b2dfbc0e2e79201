/** A manuscript's path in the HTTP API, after "v1/". ".", ".." and "/" mean something else even if escaped, so a tab follows them. */
export const pathOf = (name: string, rest = "") =>
  `manuscripts/${encodeURIComponent([".", "..", "/"].includes(name) ? `${name}\t` : name)}${rest}`;
