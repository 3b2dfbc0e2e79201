// What make-samples.ts and the tests of upgrading share: the layout of testdata/releases/VERSION/web.

import { readFileSync, symlinkSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { brotliDecompressSync } from "node:zlib";
import type * as Package from "../src/node.js";
import { newDir, type Laptop } from "./harness.js";
import type { BrowserContext } from "playwright-core";
import type { Delta } from "../src/delta.js";

/** How both manuscripts read. One, "node", was edited under Node, and the other, "browser", in the editor. */
export interface Expected {
  /** Before the laptop returns. */
  service: Delta;
  laptop: Delta;
  /** Afterwards. */
  merged: Delta;
}

/**
 * One origin's IndexedDB and localStorage, record by record. A copy of the profile would not do: its files are
 * Chromium's, and an older Chromium than the one that wrote them may discard them.
 */
type Storage = Awaited<ReturnType<BrowserContext["storageState"]>>;

/** What follows the first line of the manuscript "long". */
export const longRest = `\n${"Let it stand. ".repeat(20)}`.repeat(200);

/** Gives a browser what a release's editor has stored. The databases are named after the server's address. */
export async function restoreBrowser(laptop: Laptop, dir: string) {
  const stored = readFileSync(join(dir, "browser.json"), "utf8");
  const oldHost = new URL((JSON.parse(stored) as Storage).origins[0].origin).host;
  await laptop.context.setStorageState(JSON.parse(stored.replaceAll(oldHost, new URL(laptop.network.url).host)));
}

/** The package's files that Node needs. They are stored with Brotli. */
export const clientFiles = ["node.js", "worker-node.js", "stet.wasm"];

/** Imports the package for Node that a release has left in a directory. */
export async function unpackClient(dir: string): Promise<typeof Package> {
  const lib = newDir();
  for (const name of clientFiles)
    writeFileSync(join(lib, name), brotliDecompressSync(readFileSync(join(dir, `${name}.br`))));
  writeFileSync(join(lib, "package.json"), '{ "type": "module" }');
  symlinkSync(join(import.meta.dirname, "../node_modules"), join(lib, "node_modules"));
  return import(join(lib, "node.js"));
}
