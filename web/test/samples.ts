// What make-samples.ts and upgrade.test.ts share: the layout of testdata/releases/VERSION/web.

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
export type Storage = Awaited<ReturnType<BrowserContext["storageState"]>>;

/** The package's files that Node needs. They are stored with Brotli. */
export const clientFiles = ["node.js", "worker-node.js", "stet.wasm"];
