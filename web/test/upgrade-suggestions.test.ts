// Tracked changes, saved and unsent, and a shared link, as each release since 1.2 has left them in testdata/releases.

import assert from "node:assert/strict";
import { cpSync, existsSync, readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import type * as Package from "../src/node.js";
import { accept, reject, suggestionsIn } from "../src/suggestions/index.js";
import { eventually, newDir, Server } from "./harness.js";

const releases = join(import.meta.dirname, "../../testdata/releases");
const { connect }: typeof Package = await import(join(import.meta.dirname, "../lib/node.js"));

for (const release of readdirSync(releases).filter((name) => existsSync(join(releases, name, "web/link"))))
  for (const [verdict, reads] of [
    [accept, "\nTom.\nThe fee is 250.\nRain stayed fell.\nAnn Lee left.\nThe end."],
    [reject, "\nTom stayed.\nThe fee is 100.\nAnn Lee left.\nRain fell.\nThe end."],
  ] as const)
    test(`a guest with a link of ${release} gives its suggestions the verdict ${verdict.name}`, async (t) => {
      const dir = newDir();
      cpSync(join(releases, release, "web"), dir, { recursive: true });
      const server = await new Server(join(dir, "server")).start();
      t.after(() => server.kill());
      const nora = connect({ url: server.url, token: server.token("Nora"), database: join(dir, "node/laptop") });
      const guest = connect({ url: server.url, token: readFileSync(join(dir, "link"), "utf8"), database: newDir() });
      t.after(() => Promise.all([nora.close(), guest.close()]));
      const noras = await nora.open("suggested");
      await noras.saved();
      const doc = await guest.open("suggested");
      await doc.saved();
      await verdict(doc, suggestionsIn(doc));
      await eventually(() => assert.deepEqual([doc.delta(), noras.delta()], Array(2).fill([{ insert: reads }])));
    });
