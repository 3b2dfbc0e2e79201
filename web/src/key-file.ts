import { existsSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import type { SignatureOptions } from "./signatures.js";

/** Keeps the key with which a laptop signs its comments, under Node. A laptop is one person's, so it has one item. */
export function keyFile(path: string): SignatureOptions["storage"] {
  let item = existsSync(path) ? readFileSync(path, "utf8") : null;
  return {
    getItem: () => item,
    setItem(_name, value) {
      writeFileSync(`${path}.new`, value, { mode: 0o600, flush: true });
      renameSync(`${path}.new`, path);
      item = value;
    },
  };
}
