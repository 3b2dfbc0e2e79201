// Images on the device, and files that go out of the editor and come back.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import type { Page } from "playwright-core";
import type * as Package from "../src/node.js";
import { eventually, Laptop, Network, newDir, Server } from "./harness.js";
import { comment, select, shows, textOf } from "./page.js";

const { connect }: typeof Package = await import(new URL("../lib/node.js", import.meta.url).href);

let server: Server;
before(async () => void (server = await new Server().start()));
after(() => server.kill());

const gif = (text: string) => `GIF89a${text}`;
const imageOp = (src: string) => ({ insert: "\ufffc", attributes: { atom: "image", "atom.src": src } });
const imagePath = (src: string) => `/images/${src.slice(-64)}`;
const onServer = (name: string, src: string) => eventually(() => server.api("GET", name, imagePath(src)));

test("an image added offline is unsent work, survives a restart, and reaches co-editors", async (t) => {
  const network = await Network.to(server);
  const options = { url: network.url, token: server.admin, database: newDir() };
  network.online = false;
  const first = connect(options);
  const offline = await first.open("album");
  await assert.rejects(offline.addImage(new Blob(["<svg/>"])), /PNG, JPEG/);
  await assert.rejects(offline.addImage(new Blob([gif(""), new Uint8Array(10 << 20)])), /10 MiB/);
  const src = await offline.addImage(new Blob([gif("one")]));
  await offline.edit([imageOp(src)]);
  assert.equal(offline.status.images, 1);
  await first.close();

  const otherNetwork = await Network.to(server);
  const [again, other] = [connect(options), connect({ ...options, url: otherNetwork.url, database: newDir() })];
  t.after(() => Promise.all([again.close(), other.close()]));
  const theirs = await other.open("album");
  const arriving = theirs.image(src);
  await eventually(() => assert.equal(again.unsent?.[0].name, "album"));
  network.online = true; // the manuscript is not open
  assert.equal(await (await arriving).text(), gif("one"));
  await eventually(() => assert.deepEqual(again.unsent, []));

  // The service loses it, as in a restore, and whoever has it gives it back.
  network.online = otherNetwork.online = false;
  await eventually(() => assert.equal(theirs.status.connected, false));
  await server.api("DELETE", "album", imagePath(src));
  assert.equal((await theirs.image(src)).type, "image/gif");
  otherNetwork.online = true;
  await onServer("album", src);
  await (await other.open("copy")).edit([imageOp(src)]);
  await onServer("copy", src);
});

test("a browser keeps a queued image through a crash, and never says Saved over it", async (t) => {
  await server.api("PUT", "gallery", "/content", "Pictures.", "text/markdown");
  const laptop = await Laptop.start(server, server.token("ann"));
  t.after(() => laptop.kill());
  let page = await laptop.open("gallery");
  laptop.network.online = false;
  const src = await page.evaluate((bytes) => doc.addImage(new Blob([bytes])), gif("two"));
  await laptop.kill();

  page = await (await laptop.boot()).open("gallery");
  await shows(page, ".status", /Offline · 1 edit waiting/);
  assert.equal(await page.evaluate(async (src) => (await doc.image(src)).text(), src), gif("two"));
  laptop.network.online = true;
  await shows(page, ".status", /Saved/);
  assert.equal(await server.api("GET", "gallery", imagePath(src)), gif("two"));
  assert.deepEqual(laptop.errors, []);
});

async function exportAs(page: Page, label: string, ending: string): Promise<string> {
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.getByRole("button", { name: label }).click(),
  ]);
  const path = join(newDir(), `file.${ending}`);
  await download.saveAs(path);
  return path;
}

test("the editor exports and imports Word files, and merges an edited export", async (t) => {
  await server.api("PUT", "tale", "/content", "# A tale\n\nThe old man slept.\n\nThe sea was calm.", "text/markdown");
  await server.api("PUT", "blank", "");
  const laptop = await Laptop.start(server, server.token("ben"));
  t.after(() => laptop.kill());
  const page = await laptop.open("tale");
  await shows(page, ".ProseMirror", /calm/);
  await comment(page, "old man", "How old?");
  await page.getByRole("button", { name: "Export and import" }).click();
  const word = await exportAs(page, "Word", "docx");
  const markdown = await exportAs(page, "Markdown", "md");
  await shows(page, "dialog", /Markdown does not show "comment" marks/);

  await page.keyboard.press("Escape");
  await select(page, "sea was", true);
  await page.keyboard.type(" very");
  writeFileSync(markdown, readFileSync(markdown, "utf8").replace("slept", "woke"));
  await page.getByRole("button", { name: "Export and import" }).click();
  await page.getByLabel("File to import").setInputFiles(markdown);
  await shows(page, "dialog", /Merged with newer changes/);
  await eventually(async () => assert.equal(await textOf(page), "\nA tale\nThe old man woke.\nThe sea was very calm."));

  writeFileSync(markdown, "Something else altogether.");
  await page.getByLabel("File to import").setInputFiles(markdown);
  await shows(page, "dialog", /would replace the text as it is now.*Import anyway/s);

  const other = await laptop.open("blank");
  await other.getByRole("button", { name: "Export and import" }).click();
  await other.getByLabel("File to import").setInputFiles(word);
  await shows(other, ".ProseMirror h1", /A tale/);
  await shows(other, ".ProseMirror [data-comment]", /old man/);
  await shows(other, "main", /How old\?/);
  assert.deepEqual(laptop.errors, []);
});

test("“Download my version” has what the editor shows, with its formats and images, and can be imported", async (t) => {
  const html = `<h2>Café</h2><p>The <em>old</em> <ins data-author="Ben">grey </ins>man <del data-author="Ben">woke</del>.<ol><li>One</ol>`;
  await server.api("PUT", "doomed", "/content", html, "text/html");
  const laptop = await Laptop.start(server, server.token("cy"));
  t.after(() => laptop.kill());
  const page = await laptop.open("doomed");
  await comment(page, "man", "Which?");
  await shows(page, ".status", /Saved/);
  laptop.network.online = false;
  await comment(page, "One", "Unsent remark");
  await select(page, "gr", true);
  await page.getByRole("button", { name: "Reject", exact: true }).click();
  const src = await page.evaluate((bytes) => doc.addImage(new Blob([bytes])), gif("unsent"));
  await page.evaluate((op) => doc.edit([{ retain: doc.length }, op]), imageOp(src));
  await server.api("DELETE", "doomed", "");
  laptop.network.online = true;

  const saved = async (banner: string) => {
    const button = page.locator(".notice", { hasText: banner }).getByRole("button", { name: "Download my version" });
    const [download] = await Promise.all([page.waitForEvent("download"), button.click()]);
    const path = join(newDir(), "file");
    await download.saveAs(path);
    return readFileSync(path, "utf8");
  };
  await server.api("PUT", "rescued", "/content", await saved("This manuscript is not syncing"), "text/html");
  const rescued = await server.api("GET", "rescued", "/content?format=markdown");
  assert.match(rescued, /^## Café\n\nThe \*old\* man <del[^>]*>woke<\/del>\.\n\n1\. One!\[\]\(stet:/);
  assert.equal(await server.api("GET", "rescued", imagePath(src)), gif("unsent"));
  assert.match(await saved("Your comments are not syncing"), /Unsent remark/);
  assert.deepEqual(laptop.errors, []);
});

test("images of manuscripts that are named with dots or a slash alone reach co-editors", async (t) => {
  const [ann, ben] = [0, 1].map(() => connect({ url: server.url, token: server.admin, database: newDir() }));
  t.after(() => Promise.all([ann.close(), ben.close()]));
  for (const name of [".", "..", "/"]) {
    const doc = await ann.open(name);
    const src = await doc.addImage(new Blob([gif(name)]));
    await doc.edit([imageOp(src)]);
    await eventually(() => assert.deepEqual(ann.unsent, []));
    assert.equal(await (await (await ben.open(name)).image(src)).text(), gif(name));
  }
});
