// A browser's kept reading, as each release since 1.4 has left it in testdata/releases.

import assert from "node:assert/strict";
import { cpSync, existsSync, readdirSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { eventually, Laptop, newDir, Server } from "./harness.js";
import { longRest, restoreBrowser } from "./samples.js";

const releases = join(import.meta.dirname, "../../testdata/releases");
const reading = (start: string) => [
  { insert: start },
  { insert: " at noon", attributes: { bold: true } },
  { insert: `.${longRest}` },
];

for (const release of readdirSync(releases).filter((name) => existsSync(join(releases, name, "go/past.zip"))))
  test(`the editor opens early from a kept reading of ${release}, and its edits are merged`, async (t) => {
    const [dir, data] = [join(releases, release, "web"), newDir()];
    cpSync(join(dir, "server"), data, { recursive: true });
    const server = await new Server(data).start();
    const ann = await Laptop.start(server, server.token("Ann"));
    t.after(() => Promise.all([ann.kill(), server.kill()]));
    await restoreBrowser(ann, dir);

    const page = await ann.newPage();
    await page.addInitScript(`{
      const { postMessage } = Worker.prototype;
      Worker.prototype.postMessage = function (setup) { Worker.prototype.postMessage = postMessage; globalThis.startEngine = () => postMessage.call(this, setup); };
    }`);
    await page.goto(ann.link("long"));
    await page.waitForSelector(".ProseMirror");
    assert.deepEqual(await page.evaluate(() => [doc.status.opening, doc.delta()]), [true, reading("\nThe ferry left")]);

    await page.evaluate(() => void doc.insert(1, "So: "));
    await page.evaluate("startEngine()");
    const merged = reading("\nSo: The last ferry left");
    await eventually(async () =>
      assert.deepEqual(await page.evaluate(() => [doc.status.state, doc.delta()]), ["saved", merged]),
    );
    assert.deepEqual([await page.evaluate(() => doc.copies()), ann.errors], [[], []]);
  });
