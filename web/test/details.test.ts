// Titles, metadata and copies under Node.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, before, test } from "node:test";
import { bin, eventually, Network, newDir, Server } from "./harness.js";
import { connect } from "./package.js";

let server: Server;
before(async () => void (server = await new Server().start()));
after(() => server.kill());

const command = (...args: string[]) =>
  execFileSync(bin("stet"), [...args, "--server", server.url, "--token", server.admin], { encoding: "utf8" });

test("a title that is set offline outlasts a restart, merges, and is listed and copied", async (t) => {
  const network = await Network.to(server);
  const options = { url: network.url, token: server.admin, database: newDir() };
  let stet = connect(options);
  t.after(() => stet.close());
  let doc = await stet.open("novel");
  await doc.saved();
  network.online = false;
  await doc.setTitle("The 🐋");
  await doc.setMetadata({ stage: "draft", ["__proto__"]: "odd" });
  assert.deepEqual([doc.title, doc.metadata.stage], ["The 🐋", "draft"]);
  await assert.rejects(doc.setTitle("x".repeat(513)), /512 bytes/);
  await assert.rejects(doc.setMetadata({ pages: 7 as never }), TypeError);
  await assert.rejects(doc.setTitle(undefined as never), TypeError);
  await stet.close();
  assert.match(command("set", "novel", "isbn=1=2"), /Metadata +isbn=1=2/);

  stet = connect(options);
  assert.equal((await stet.list())[0].title, "The 🐋");
  doc = await stet.open("novel");
  assert.equal(doc.title, "The 🐋");
  const heard = new Promise((resolve) => doc.on("details", resolve));
  network.online = true;
  const details = { title: "The 🐋", metadata: { stage: "draft", ["__proto__"]: "odd", isbn: "1=2" } };
  assert.deepEqual(await heard, details);
  await doc.saved();

  assert.deepEqual(await stet.copy("novel", "novel 2"), { missingImages: [] });
  await assert.rejects(stet.copy("novel", "novel 2"), { status: 409 });
  command("copy", "novel 2", "third");
  command("set", "third", "--title", "a\u001b[2Jb");
  await eventually(async () => {
    const listed = [];
    for await (const { title, metadata } of stet.library("novel")) listed.push({ title, metadata });
    assert.deepEqual(listed, [details, details]);
    assert.match(command("list"), /third .* \d\d:\d\d:\d\d +"a\\x1b\[2Jb"/);
  });
});
