// Stet's editor beside Yjs and Loro, in turn. `make bench-browser` runs it, and bench/browser/README.md has the method.

import assert from "node:assert/strict";
import { loadavg } from "node:os";
import { parseArgs } from "node:util";
import { book, prepareBook, upload } from "../book.js";
import { eventually, Laptop, Network, newDir, Server, sleep } from "../harness.js";
import { connect } from "../package.js";
import { servePeer } from "./peers.js";
import { Tab } from "./tab.js";

const { values: flags } = parseArgs({
  options: {
    seed: { type: "string", default: "1" },
    books: { type: "string", default: "marked,ordinary" },
    peers: { type: "string", default: "yjs,loro" },
    opens: { type: "string", default: "3" },
    keys: { type: "string", default: "500" },
    "peer-keys": { type: "string", default: "60" }, // only their medians count, and each takes several times as long
    before: { type: "string" }, // another build of bin/stet, to take its turns too
    prepare: { type: "boolean", default: false }, // only makes the books
  },
});
const [seed, books] = [Number(flags.seed), flags.books.split(",")];
const marksOf = (name: string) => (name === "marked" ? "visible" : "history");
await Promise.all(books.map((name) => prepareBook(seed, marksOf(name))));
if (flags.prepare) process.exit(0);

interface System {
  name: string;
  isStet: boolean;
  keys: number;
  link(book: string, who: string): string;
}

const samples = new Map<string, number[]>();
const note = (book: string, system: string, figures: Record<string, number | undefined>) => {
  for (const [figure, value] of Object.entries(figures)) {
    const key = `${book} ${system} ${figure}`;
    if (value !== undefined) samples.set(key, [...(samples.get(key) ?? []), value]);
  }
};
const quantile = (key: string, share = 0.5): number => {
  const sorted = (samples.get(key) ?? []).toSorted((a, b) => a - b);
  return sorted[Math.ceil(share * sorted.length) - 1] ?? NaN;
};

async function startStet(name: string, binary?: string): Promise<System & { server: Server }> {
  const server = new Server();
  server.binary = binary ?? server.binary;
  await server.start();
  await Promise.all(
    books.map(async (each) => {
      await (await upload(server, each, book(seed, marksOf(each)))).kill();
      await server.cut(each);
    }),
  );
  const tokens = new Map(["Ann", "Ben"].map((who) => [who, server.token(who)]));
  const link = (doc: string, who: string) => `${server.url}/#${new URLSearchParams({ token: tokens.get(who)!, doc })}`;
  return { name, isStet: true, keys: Number(flags.keys), link, server };
}

const trees = new Map<string, string>();
async function startPeer(name: string, keys: string): Promise<System> {
  const site = await servePeer(name as "yjs", trees);
  return { name, isStet: false, keys: Number(keys), link: (doc) => `${site}/#doc=${doc}` };
}

const peerNames = flags.peers.split(",").filter(Boolean);
const [stet, bare, ...others] = await Promise.all([
  startStet("stet"),
  startPeer("bare", flags.keys),
  ...(flags.before ? [startStet("before", flags.before)] : []),
  ...peerNames.map((name) => startPeer(name, flags["peer-keys"])),
]);
const synced = [stet, ...others];

/** Opens a book in both browsers, which leaves it on their disks. */
async function visit(system: System, name: string, laptops: Laptop[]): Promise<Tab[]> {
  const tabs = [];
  for (const [i, laptop] of (system === bare ? laptops.slice(0, 1) : laptops).entries()) {
    tabs[i] = await Tab.in(laptop);
    await tabs[i].open(system.link(name, ["Ann", "Ben"][i]));
    if (system.isStet) await tabs[i].page.evaluate(() => navigator.serviceWorker.ready.then(() => doc.saved()));
  }
  return tabs;
}

/** Each key is sent once the last has been painted in both browsers. The systems take turns, ten times, in new places. */
async function type(name: string, teams: Map<System, Tab[]>) {
  const prose = "The kettle had gpn\b\bone cold agaim\bn.\nNobody in the house would say so, least of all Ida. ";
  const turns = 10;
  for (let turn = 0; turn < turns; turn++) {
    for (const [system, tabs] of teams) {
      const share = (0.23 + 0.097 * turn + seed / 1000) % 0.99;
      await Promise.all(tabs.map(({ page }) => page.bringToFront())); // others get one frame a second
      await Promise.all(tabs.map((tab, i) => tab.goTo(share + i / 4000)));
      await sleep(200);
      const keys = Math.ceil(system.keys / turns);
      for (let i = 0; i < keys; i++) {
        await Promise.all(tabs.map((tab) => tab.arm()));
        const painting = Promise.all(tabs.map((tab) => tab.painted()));
        await sleep(4 + ((7 * i) % 17)); // so that keys fall anywhere in a frame
        tabs[0].press(prose[(turn * keys + i) % prose.length]);
        const [own, theirs] = await painting;
        note(name, system.name, { own: own.at - own.keyDown, theirs: theirs && theirs.at - own.keyDown });
      }
    }
  }
  for (const tabs of teams.values()) {
    const texts = () => Promise.all(tabs.map(({ page }) => page.evaluate(() => editor.state.doc.textContent)));
    await eventually(async () => assert.equal(new Set(await texts()).size, 1, "the two browsers disagree"));
  }
}

/** Opens a book from the disk, in a browser that was killed and has just started, and types one key as soon as it can. */
async function open(system: System, name: string, laptop: Laptop) {
  const tab = await Tab.in(await laptop.boot());
  await sleep(700);
  const { origin, editable } = await tab.open(system.link(name, "Ann"));
  tab.press("x");
  const key = (await tab.painted()).at - origin;
  const stored = system.isStet ? await tab.page.evaluate(whenStored) : undefined;
  await sleep(system.isStet ? 1500 : 500); // so that Stet's engine has settled
  note(name, system.name, { editable, key, stored, MiB: await tab.memory() });
  await laptop.kill();
}

const whenStored = () =>
  new Promise<number>((resolve) => {
    const look = () => doc.status.state !== "writing" && resolve(performance.now());
    doc.on("status", look);
    look();
  });

for (const name of books) {
  const network = await Network.to(stet.server);
  const laptops = await Promise.all([1, 2].map(() => new Laptop(network, "").boot()));
  const teams = new Map<System, Tab[]>([[stet, await visit(stet, name, laptops)]]);
  trees.set(name, await teams.get(stet)![1].page.evaluate(() => JSON.stringify(editor.getJSON())));
  await Promise.all([bare, ...others].map(async (system) => teams.set(system, await visit(system, name, laptops))));
  await teams.get(stet)![1].page.close(); // that has expanded all of its text
  teams.get(stet)![1] = await Tab.in(laptops[1]);
  await teams.get(stet)![1].open(stet.link(name, "Ben"));
  await sleep(Number(flags.keys) > 0 ? 2000 : 8000);
  if (Number(flags.keys) > 0) await type(name, teams);
  assert.deepEqual([...laptops[0].errors, ...laptops[1].errors], []);
  await Promise.all(laptops.map((laptop) => laptop.kill()));
  for (let i = 0; i < Number(flags.opens); i++) for (const system of synced) await open(system, name, laptops[0]);
}

const node = connect({ url: stet.server.url, token: stet.server.admin, database: newDir() });
const long = await node.open("tree");
const paragraph = (i: number) => [
  { insert: `\n${i}. `.padEnd(196, "Let it stand. ") },
  { insert: "Stet", attributes: { italic: true } },
];
await long.edit(Array.from({ length: 10_000 }, (_, i) => paragraph(i)).flat());
await long.saved();
for (let run = 0; run < 3; run++) {
  const began = performance.now();
  await long.editTree((tree) => [100, 5000, 9000].forEach((i) => (tree.content![i + run].content![0].text += "!")));
  note("book", "stet", { editTree: performance.now() - began });
}
assert.equal(long.text().split("!").length, 10);

for (const [key, all] of samples) {
  const spread = all.length > 20 ? [0.5, 0.9, 0.99].map((share) => quantile(key, share)) : all;
  console.log(key, all.length > 20 ? "p50 p90 p99" : "each", ...spread.map(Math.round));
}
const row = (title: string, cell: (book: string) => string) =>
  console.log(`| ${[title, ...books.map(cell)].join(" | ")} |`);
const ratio = (ours: number, theirs: number) =>
  `**${(ours / theirs).toFixed(2)}** (${Math.round(ours)}/${Math.round(theirs)})`;
const overBest =
  (figure: string, peers = figure) =>
  (name: string) =>
    ratio(
      quantile(`${name} stet ${figure}`),
      Math.min(...peerNames.map((peer) => quantile(`${name} ${peer} ${peers}`))),
    );
console.log(
  `\nseed ${seed}, ${flags.keys} keys (peers ${flags["peer-keys"]}), ${flags.opens} openings, load ${Math.round(loadavg()[0])}`,
);
row("Stet over the best peer (ms)", (name) => name);
row("the editor", overBest("editable"));
row("first key", overBest("key"));
row("first key on disk, over their paint", overBest("stored", "key"));
row("a key to a co-editor's paint", overBest("theirs"));
for (const [title, share] of [["p50", 0.5] as const, ["p99", 0.99] as const])
  row(`own paint at ${title}, over no sync`, (name) =>
    ratio(quantile(`${name} stet own`, share), quantile(`${name} bare own`, share)),
  );
row("memory (MiB)", overBest("MiB"));
console.log(
  `editTree of three paragraphs in 10,000: ${samples.get("book stet editTree")!.map(Math.round).join(", ")} ms`,
);
process.exit(0);
