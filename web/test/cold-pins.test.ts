// Browsers and Node as thin laptops, and as those whose pins have gone cold.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type * as Package from "../src/node.js";
import { eventually, Laptop, Network, newDir, Server } from "./harness.js";
import { select } from "./page.js";

const { connect }: typeof Package = await import(new URL("../lib/node.js", import.meta.url).href);

let server: Server;

before(async () => {
  server = await new Server().start("--archive", newDir(), "--shelve-from", "1");
});
after(() => server.kill());

/** Has somebody type and delete, and cuts, until so many laptops' pins are cold. */
async function chill(doc: Package.Manuscript, laptops: number) {
  await eventually(async () => {
    await doc.edit([{ retain: doc.length }, { insert: "draft ".repeat(5000) }], { undoable: false });
    await doc.edit([{ retain: doc.length - 30_000 }, { delete: 30_000 }], { undoable: false });
    await doc.saved();
    await server.cut(doc.name);
    const { pins }: { pins: { cold?: boolean }[] } = JSON.parse(await server.api("GET", doc.name, ""));
    assert.equal(pins.filter((pin) => pin.cold).length, laptops);
  });
}

test("edits under cold pins land exactly, and co-editors keep their cursors and undo", async (t) => {
  const network = await Network.to(server);
  const [cho, dan] = [server, network].map(({ url }) => connect({ url, token: server.admin, database: newDir() }));
  const [ann, ben] = await Promise.all(["Ann", "Ben"].map((name) => Laptop.start(server, server.token(name))));
  t.after(() => Promise.all([ann.kill(), ben.kill(), cho.close(), dan.close()]));

  // The marks make loading the book take many slices of time.
  const rest: Package.Delta = Array.from({ length: 3000 }, (_, i) =>
    i % 2 ? { insert: "bold", attributes: { bold: true } } : { insert: i % 100 ? " plain " : "\n" },
  );
  const c = await cho.open("novel");
  await c.edit([{ insert: "\nA red fox ran. The old dog slept." }, ...rest], { undoable: false });
  await c.saved();
  const d = await dan.open("novel");
  const [a, b] = await Promise.all([ann.open("novel"), ben.open("novel")]);
  const allRead = (line: string) =>
    eventually(async () => {
      assert.equal(c.text().split("\n")[1], line);
      assert.deepEqual(d.delta(), c.delta());
      for (const page of [a, b]) assert.deepEqual(await page.evaluate(() => doc.delta()), c.delta());
    });
  await allRead("A red fox ran. The old dog slept.");

  ben.network.online = false;
  await select(b, "red ", true);
  await b.keyboard.type("sly ");
  await chill(c, 1);
  network.online = false;
  await d.insert(d.text().indexOf("dog"), "grey ");
  await c.delete(c.text().indexOf("red "), 4);
  await d.setTitle("Fox");
  await c.setMetadata({ stage: "draft" });
  await chill(c, 2);

  await select(a, " slept");
  await a.keyboard.press("Backspace");
  await select(a, "fox ran", true);
  ben.network.online = network.online = true;
  await allRead("A sly fox ran. The old grey dog.");
  await eventually(() => assert.deepEqual([c.title, d.metadata], ["Fox", { stage: "draft" }]));
  assert.equal(await a.evaluate(() => editor.state.doc.textBetween(1, editor.state.selection.head)), "A sly fox ran");
  await a.evaluate(() => doc.undo());
  await allRead("A sly fox ran. The old grey dog slept.");

  await a.reload();
  await allRead("A sly fox ran. The old grey dog slept.");
  assert.deepEqual([...ann.errors, ...ben.errors], []);
});
