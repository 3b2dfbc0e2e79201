// IndexedDB in Chromium syncs an edit in time, as seen from outside.

import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { Server } from "./harness.js";
import { startSite } from "./site.js";
import { follow, skip } from "./strace.js";

const peer = fileURLToPath(new URL("browser-peer.ts", import.meta.url));

test("Chromium syncs each edit before it acknowledges or sends it", { skip }, async (t) => {
  const [server, site] = await Promise.all([new Server().start(), startSite()]);
  t.after(() => server.kill());
  await follow(t, () => [process.execPath, "--import=tsx", peer, server.url, server.admin, site]);
});
