// A browser's long book, as each release since 1.4 has left it in testdata/releases.

import assert from "node:assert/strict";
import { cpSync, existsSync, readdirSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { eventually, Laptop, newDir, Server } from "./harness.js";
import { storedSessions } from "./page.js";
import { longRest, restoreBrowser } from "./samples.js";

const releases = join(import.meta.dirname, "../../testdata/releases");
const reading = (start: string) => [
  { insert: start },
  { insert: " at noon", attributes: { bold: true } },
  { insert: `.${longRest}` },
];

for (const release of readdirSync(releases).filter((name) => existsSync(join(releases, name, "go/past.zip"))))
  test(`the editor opens a long book of ${release} with its unsent words, and keeps no second copy`, async (t) => {
    const [dir, data] = [join(releases, release, "web"), newDir()];
    cpSync(join(dir, "server"), data, { recursive: true });
    const server = await new Server(data).start();
    const ann = await Laptop.start(server, server.token("Ann"));
    t.after(() => Promise.all([ann.kill(), server.kill()]));
    await restoreBrowser(ann, dir);

    const page = await ann.open("long");
    await page.evaluate(() => doc.insert(1, "So: "));
    const merged = reading("\nSo: The last ferry left");
    await eventually(async () =>
      assert.deepEqual(await page.evaluate(() => [doc.status.state, doc.delta()]), ["saved", merged]),
    );
    assert.deepEqual([await page.evaluate(() => doc.copies()), ann.errors], [[], []]);
    assert.doesNotMatch(await storedSessions(page, `stet:${new URL(ann.network.url).host}:Ann`), /Let it stand/);
  });
