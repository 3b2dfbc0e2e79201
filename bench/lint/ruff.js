// Lints the Python files that it is given, with Ruff's build for Node, which has no command of its own.

import { readFileSync } from "node:fs";
import { PositionEncoding, Workspace } from "@astral-sh/ruff-wasm-nodejs";

const ruff = Workspace.fromToml(readFileSync(new URL("ruff.toml", import.meta.url), "utf8"), PositionEncoding.Utf8);
for (const file of process.argv.slice(2)) {
  /** @type {import("@astral-sh/ruff-wasm-nodejs").Diagnostic[]} */
  const faults = ruff.check(readFileSync(file, "utf8"));
  for (const { code, message, start_location: at } of faults) {
    console.log(`${file}:${at.row}:${at.column}: ${code} ${message}`);
    process.exitCode = 1;
  }
}
