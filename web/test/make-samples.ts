// Run by `make samples`. It plays one story under Node and in the editor, and keeps in a directory what the server and
// the two laptops have stored, and the package itself. The story is that of internal/e2e/samples_make_test.go.

import { createHash } from "node:crypto";
import { cpSync, mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { basename, join } from "node:path";
import { brotliCompressSync } from "node:zlib";
import { buildSync } from "esbuild";
import type { Delta } from "../src/delta.js";
import type * as Package from "../src/node.js";
import { suggest } from "../src/suggestions/index.js";
import { Laptop, Network, newDir, Server } from "./harness.js";
import { acknowledged } from "./page.js";
import { clientFiles, longRest, type Expected } from "./samples.js";

const out = process.argv[2];
const lib = join(import.meta.dirname, "../lib");
const { connect }: typeof Package = await import(join(lib, "node.js"));

const gif = (base64: string) => {
  const bytes = Buffer.from(base64, "base64");
  const src = `stet:sha256:${createHash("sha256").update(bytes).digest("hex")}`;
  return { bytes: [...bytes], op: { insert: "\ufffc", attributes: { atom: "image", "atom.src": src } } };
};
const savedImage = gif("R0lGODlhAQABAIAAAAAAAP///ywAAAAAAQABAAACAkQBADs=");
const unsentImage = gif("R0lGODlhAQABAIAAAP8AAP///ywAAAAAAQABAAACAkQBADs=");

const bold = (insert: string) => ({ insert, attributes: { bold: true } });
const italic = (insert: string) => ({ insert, attributes: { italic: true } });
const images = [savedImage.op, unsentImage.op];
const expected: Expected = {
  service: [bold("ab"), { insert: "d 🌧 Cold Rain fell. She left." }, savedImage.op],
  laptop: [bold("abX"), { insert: "cYd Rain " }, italic("fell all"), { insert: " day. Zoë left." }, ...images],
  merged: [bold("abX"), { insert: "Yd 🌧 Cold Rain " }, italic("fell"), { insert: ". Zoë left." }, ...images],
};

/** This also runs in the page, so it uses nothing but its arguments. */
async function editOffline(doc: Package.Manuscript, image: typeof unsentImage) {
  await doc.format(10, 8, { italic: true });
  await doc.delete(24, 4);
  await doc.insert(24, "Zoë ");
  await doc.insert(3, "Y");
  await doc.insert(2, "X", { bold: true });
  await doc.addImage(new Blob([new Uint8Array(image.bytes)]));
  await doc.edit([{ retain: doc.length }, image.op]);
}

const [serverDir, nodeDir] = [newDir(), newDir()];
const server = await new Server(serverDir).start();
const bob = connect({ url: server.url, token: server.token("Bob"), database: newDir() });
const bobs = await Promise.all(["node", "browser"].map((name) => bob.open(name)));
for (const doc of bobs) {
  await doc.saved();
  await doc.addImage(new Blob([new Uint8Array(savedImage.bytes)]));
  await doc.edit([bold("ab"), { insert: "cd Rain fell all day. She left." }, savedImage.op] satisfies Delta);
  await doc.saved();
  await server.cut(doc.name);
}

// A third book has tracked changes, saved and unsent. upgrade-suggestions.test.ts settles them.
const tracked = await bob.open("suggested");
await tracked.saved();
await tracked.insert(0, "\nTom stayed.\nThe fee is 100.\nAnn left.\nRain fell.\nThe end.");
const suggestMove = (doc: Package.Manuscript, words: string, before: string, author: string) => {
  const [from, to] = [doc.text().indexOf(words), doc.text().indexOf(before)];
  const cut = [{ retain: from }, { delete: words.length }];
  return suggest(doc, [...cut, { retain: to - from - words.length }, { insert: words }], author);
};
await suggestMove(tracked, "\nAnn left.", "\nThe end.", "Bob");
await tracked.saved();
await server.cut("suggested");
await suggest(tracked, [{ retain: tracked.text().indexOf("100") }, { insert: "250" }, { delete: 3 }], "Bob");
await tracked.saved();
const sharing = await fetch(`${server.url}/v1/manuscripts/suggested/share`, {
  method: "POST",
  headers: { Authorization: `Bearer ${server.mint("Bob", "--write", "*", "--ttl", "876000h")}` },
  body: JSON.stringify({ level: "write", seconds: 3e9 }),
});
const link: string = (await sharing.json()).token;

const network = await Network.to(server);
const nora = connect({ url: network.url, token: server.token("Nora"), database: join(nodeDir, "laptop") });
const noras = await nora.open("node");
await noras.saved();
await noras.image(savedImage.op.attributes["atom.src"]);
const left = await nora.open("left"); // a laptop keeps a note of what it has edited and left
await left.insert(0, "Finished.");
await left.close();
await nora.leave("left");
const norasTracked = await nora.open("suggested");
await norasTracked.saved();
network.online = false;
await suggestMove(norasTracked, " stayed", " fell", "Nora");
await norasTracked.insert(norasTracked.text().lastIndexOf(" left"), " Lee");
await editOffline(noras, unsentImage);
await nora.close();

// The editor stores her token, which will have expired by the time that she returns.
const ann = await Laptop.start(server, server.mint("Ann", "--write", "*", "--ttl", "2m"));
const page = await ann.open("browser");
await page.evaluate(() => doc.saved());
await page.evaluate((src) => doc.image(src).then(() => {}), savedImage.op.attributes["atom.src"]);
await page.evaluate(() => doc.keepOffline()); // or her pin would expire in 30 days, as she has only looked so far
await page.waitForFunction(() => !doc.status.pinExpires);

// A long book has unsent words too. upgrade-kept.test.ts opens it.
const long = await bob.open("long");
await long.saved();
await long.insert(0, `\nThe ferry left.${longRest}`);
await long.saved();
const longPage = await ann.open("long");
await longPage.evaluate(() => doc.saved().then(() => doc.keepOffline()));
await longPage.waitForFunction(() => !doc.status.pinExpires);

ann.network.online = false;
await longPage.evaluate(() => doc.edit([{ retain: 15 }, { insert: " at noon", attributes: { bold: true } }]));
await acknowledged(longPage);
await page.evaluate(`(${editOffline})(doc, ${JSON.stringify(unsentImage)})`);
await acknowledged(page);
const storage = await ann.context.storageState({ indexedDB: true });
await ann.kill();

for (const doc of bobs) {
  for (const edit of [() => doc.delete(14, 8), () => doc.delete(2, 1), () => doc.insert(3, " Cold")]) {
    await edit();
    await doc.saved();
    await server.cut(doc.name);
  }
  await doc.insert(3, " 🌧");
  await doc.saved();
}
await long.insert(5, "last ");
await long.saved();
await bob.close();
await server.kill();

const filter = (path: string) => !["LOG", "LOG.old", "token"].includes(basename(path));
mkdirSync(join(out, "client"), { recursive: true });
cpSync(serverDir, join(out, "server"), { recursive: true, filter });
cpSync(nodeDir, join(out, "node"), { recursive: true, filter });
writeFileSync(join(out, "browser.json"), JSON.stringify(storage));
writeFileSync(join(out, "link"), link);
writeFileSync(join(out, "expected.json"), JSON.stringify(expected, null, 1));

const bundle = buildSync({
  entryPoints: [join(lib, "node.js")],
  bundle: true,
  format: "esm",
  platform: "node",
  packages: "external",
  write: false,
}).outputFiles[0].contents;
for (const name of clientFiles) {
  const data = name === "node.js" ? bundle : readFileSync(join(lib, name));
  writeFileSync(join(out, "client", `${name}.br`), brotliCompressSync(data));
}
