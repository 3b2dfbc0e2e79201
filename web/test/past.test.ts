// Authors and days in the editor; and the trash, authors and downloads under Node.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { eventually, Laptop, Network, newDir, Server } from "./harness.js";
import { connect } from "./package.js";
import { select, shows } from "./page.js";

let server: Server;
before(async () => void (server = await new Server().start("--keep-authors", "--keep-history", "24h")));
after(() => server.kill());

test("the editor says who wrote a paragraph, and lists the versions of a day", async (t) => {
  await server.api("PUT", "novel", "/content?format=markdown", "It rained.\n\nWe left.");
  const laptop = await Laptop.start(server, server.token("Ann"));
  t.after(laptop.kill);
  const page = await laptop.open("novel");
  await select(page, "It rained", true);
  await page.keyboard.type(" hard");
  const { time } = JSON.parse(await server.api("POST", "novel", "/versions", '{"name":"Wet"}'));
  await page.getByLabel("Versions").click();
  await page.getByLabel("On a day").fill("2001-01-01");
  await shows(page, ".panel", /None is from that day/);
  await page.getByLabel("On a day").fill(await page.evaluate((time) => new Date(time).toLocaleDateString("sv"), time));
  await shows(page, ".versions", /Wet/);

  await page.getByRole("button", { name: "Who wrote this?" }).click();
  await shows(page, ".panel", /It rained.*by an import.* hard\s*Ann · in the hour from/s);
  assert.doesNotMatch(await page.locator(".panel").innerText(), /We left/);
  assert.deepEqual(laptop.errors, []);
});

test("the editor takes an import back, and keeps what was typed since", async (t) => {
  await server.api("PUT", "tale", "/content?format=markdown", "The cat sat on the mat.\n\nThe end.");
  const file = await server.api("GET", "tale", "/content?format=markdown&with_version=true");
  await server.api("PUT", "tale", "/content?format=markdown", file.replace("cat", "walrus"));
  const laptop = await Laptop.start(server, server.token("Ann"));
  t.after(laptop.kill);
  const page = await laptop.open("tale");
  await select(page, "The end", true);
  await page.keyboard.type(" at last");
  await eventually(async () => assert.match(await server.api("GET", "tale", "/content"), /at last/));
  await page.evaluate(() => doc.saved());
  await page.getByLabel("Versions").click();
  await page.getByRole("button", { name: /Before an import/ }).click();
  await page.getByRole("button", { name: "Take back the import" }).click();
  await page.getByRole("button", { name: "Take it back" }).click();
  await shows(page, ".panel .done", /Later work is kept/);
  await shows(page, ".ProseMirror", /The cat sat on the mat.*The end at last/s);
});

test("books are downloaded with their comments and images, and work offline after a restart", async (t) => {
  const network = await Network.to(server);
  const gif = new Blob([Buffer.from("GIF89a\x01\x00\x01\x00\x00\x00\x00;", "latin1")]);
  const author = connect({ url: server.url, token: server.token("Ben", "admin"), database: newDir() });
  t.after(() => author.close());
  for (const name of ["one", "two", "binned"])
    await server.api("PUT", name, "/content?format=markdown", `Book ${name}.`);
  await server.api("POST", "one", "/threads", '{"at":1,"quote":"Book","text":"Which?"}');
  const two = await author.open("two");
  const src = await two.addImage(gif);
  await server.api("PUT", "two", `/images/${src.split(":").at(-1)}`, "GIF89a\x01\x00\x01\x00\x00\x00\x00;");
  await server.api("PUT", "two", "/content?format=markdown&force=true", `Book two.\n\n![dot](${src})`);
  await two.setTitle("The Second");
  await two.saved();
  const binned = await author.open("binned");
  await binned.saved();
  await author.trash("binned");
  await eventually(async () => assert.match(binned.status.error ?? "", /in the trash/));
  await binned.setTitle("Back");
  for await (const row of author.library("", { trashed: true })) assert.ok(row.name === "binned" && row.eraseTime);

  const options = { url: network.url, token: server.token("Cy"), database: newDir(), pinExpiryDays: 1 };
  let stet = connect(options);
  t.after(() => stet.close());
  const progress: number[] = [];
  const { failed } = await stet.download(["one", "two", "two", "binned", "never"], {
    onProgress: ({ done, total }) => progress.push(done / total),
  });
  assert.deepEqual(failed.map(({ name }) => name).sort(), ["binned", "never"]);
  assert.deepEqual(progress, [0.25, 0.5, 0.75, 1]);
  await assert.rejects(server.api("GET", "never", ""), /404/);
  await assert.rejects(stet.download(["one"], { signal: AbortSignal.abort() }), { name: "AbortError" });
  await stet.close();

  network.online = false;
  stet = connect(options);
  assert.equal((await stet.list()).find(({ name }) => name === "two")?.title, "The Second");
  const one = await stet.open("one");
  assert.deepEqual([one.text().trim(), one.status.pinExpires], ["Book one.", false]);
  assert.match((await stet.open("one/comments")).text(), /Which\?/);
  assert.equal((await (await stet.open("two")).image(src)).size, gif.size);

  await author.untrash("binned");
  await eventually(async () => assert.match(await server.api("GET", "binned", ""), /"title":"Back"/));
  await eventually(async () => assert.equal((await author.authors("binned", { from: 1, to: 5 })).runs[0].text, "Book"));
});
