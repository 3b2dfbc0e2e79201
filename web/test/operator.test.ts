// The operator's page, in Chromium, against a real cluster and a restored one. STET_SCREENSHOTS names a directory for pictures.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { cpSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import type { Page } from "playwright-core";
import type * as Package from "../src/node.js";
import { bin, eventually, Laptop, Network, newDir, seeded, Server, start } from "./harness.js";
import { shows } from "./page.js";

const { connect }: typeof Package = await import(new URL("../lib/node.js", import.meta.url).href);

interface ClusterInfo {
  servers: string[];
  token: string;
  secret_file: string;
  nodes: { role: string; pid: number; link: string }[];
}

const data = newDir();
const cluster = start(bin("stet"), ["cluster", "--data", data, "--stores", "3", "--servers", "2", "--cores", "1"]);
cluster.stderr.resume();
const browser = await new Laptop(new Network(), "").boot();
const info: ClusterInfo = await eventually(() => JSON.parse(readFileSync(join(data, "cluster.json"), "utf8")));
const url = `http://${info.servers[0].replace("http://", "")}`;

after(async () => {
  await browser.kill();
  cluster.kill("SIGKILL");
  assert.deepEqual(browser.errors, []);
});

const env = { ...process.env, STET_SERVER: url, STET_TOKEN: info.token };
const stet = (...args: string[]) => execFileSync(bin("stet"), args, { env, encoding: "utf8" }).trim();
const tokenOf = (subject: string) =>
  stet("token", "--secret-file", info.secret_file, "--subject", subject, "--write", "*");

async function photograph(page: Page, name: string) {
  const directory = process.env.STET_SCREENSHOTS;
  if (directory) await page.screenshot({ path: join(directory, `operator-${name}.png`), fullPage: true });
}

async function signIn(page: Page, token: string) {
  await page.getByLabel("Operator's token").fill(token);
  await page.getByRole("button", { name: "Sign in" }).click();
}

/** The page measures pins more seldom the slower the machine is. */
const pinsPatience = 120_000;

const hostile = "<img src=x onerror=alert(1)>";

/** It must type too. Deleted text is kept for an undo whatever the pins, so at first they cost next to nothing for it. */
const revise = (manuscript: Package.Manuscript, places: number, random: (n: number) => number) =>
  manuscript.edit(
    Array.from({ length: places }, () => [
      { retain: 1 + random(8) },
      { insert: "x".repeat(1 + random(8)) },
      { delete: 1 + random(8) },
    ]).flat(),
  );

/** Ben sees a manuscript and goes away. Ann then revises every other word, and the places must be kept for him. */
async function makeCostlyPin(name: string, words: number) {
  const random = seeded(words);
  const [ann, ben] = ["ann", "ben"].map((who) =>
    connect({ url, token: tokenOf(who), name: hostile, database: newDir() }),
  );
  const anns = await ann.open(name);
  await anns.insert(0, Array.from({ length: words }, () => `${1e7 + random(1e7)} `).join(""));
  await anns.saved();
  stet("cut", name);
  await (await ben.open(name)).saved();
  await ben.close();
  await revise(anns, words / 2, random);
  await anns.saved();
  stet("cut", name);
  await ann.close();
}

test("only an operator's token opens the page, and it is gone after signing out", async () => {
  const page = await browser.newPage();
  await page.goto(`${url}/operator`);
  await signIn(page, tokenOf("ann"));
  await shows(page, "#refusal", /needs admin access/);
  await photograph(page, "refused");
  await signIn(page, info.token);
  await shows(page, "#health", /Healthy/);
  await page.getByRole("button", { name: "Sign out" }).click();
  await page.reload();
  assert.ok(await page.locator("main").isHidden());
  await page.close();
});

test("it shows nodes, lag, stored bytes and pins, and notices a node that stops", async () => {
  await makeCostlyPin("short story", 200);
  await makeCostlyPin("novel", 2000);
  const page = await browser.newPage();
  await page.goto(`${url}/operator/#token=${info.token}`);
  await shows(page, "#nodes tbody", /^(\S+\s+Ready\s+\d+ entr\w+\s+\d+\s+\d+ of \d+\s+[\d.]+ kB\s*){3}$/);
  await shows(page, "#servers tbody", /^(\S+\s+Up\s+\d+\s*){2}$/);
  await shows(page, "#stored", /Manuscripts\s+[\d.]+ kB/);
  await shows(page, "#recovery", /No backup.*No recovery is under way/);
  await shows(page, "#pins .content", /^novel\s+Pins cost \d{3} B of its [\d.]+ kB[^]*ben\/<img src=x[^]*short story/);
  await shows(page, "#pins .content", /longest silent first[^]*ben\/<img[^\n]*\s2\s+2\b/);
  assert.equal(await page.locator("main img").count(), 0);
  assert.equal(page.url(), `${url}/operator/`);

  const typist = connect({ url, token: tokenOf("cat"), database: newDir() });
  const notes = await typist.open("notes");
  const typing = setInterval(() => notes.insert(0, "a"), 20);
  try {
    await shows(page, "#figures", /Laptops connected\s+1\b[^]*Edits a second\s+[1-9][^]*Time to save\s+[\d.]+ ms/);
    await photograph(page, "healthy");
  } finally {
    clearInterval(typing);
    await typist.close();
  }

  const store = info.nodes.find((node) => node.role === "store")!;
  process.kill(store.pid, "SIGSTOP");
  try {
    await shows(page, "#health", /1 store node is not ready/);
    await shows(page, "#nodes", new RegExp(`${store.link}\\s+Not ready: it does not answer\\s+–`));
    await photograph(page, "node-down");
  } finally {
    process.kill(store.pid, "SIGCONT");
  }
  await shows(page, "#health", /Healthy/);
  await page.close();
});

test("it tells a connected laptop from others of its name, and from those who have gone", async (t) => {
  for (const [who, stays] of [
    ["ida", true],
    ["ida", false],
    ["joe", false],
  ] as const) {
    const laptop = connect({ url, token: tokenOf(who), name: "editor", database: newDir() });
    const doc = await laptop.open("notes");
    await doc.insert(0, "Words. ");
    await doc.saved();
    if (stays) t.after(() => laptop.close());
    else await laptop.close();
  }
  const page = await browser.newPage();
  t.after(() => page.close());
  await page.goto(`${url}/operator/#token=${info.token}`);
  await eventually(async () => {
    const text = await page.locator("#pins .content").innerText();
    assert.match(text, /ida\/editor\s+connected now\s+1 pin, the oldest seen/);
    assert.match(text, /joe\/editor\s+(?!connected)\w[^\t]*\t1 pin, the oldest seen/);
  }, pinsPatience);
});

test("it lists every laptop that is away, with its id and cost, without being asked again", async () => {
  const page = await browser.newPage();
  await page.goto(`${url}/operator/#token=${info.token}`);
  await shows(page, "#pins", /Measured at/);

  const random = seeded(4);
  const author = connect({ url, token: tokenOf("ann"), database: newDir() });
  const saga = await author.open("saga");
  const visit = async (options: { token: string; database: string }) => {
    const laptop = connect({ url, name: "laptop", ...options });
    await (await laptop.open("saga")).saved();
    await laptop.close();
  };
  // Each of these sees a passage of its own, which is then revised. Fay and Gus leave at the same cut.
  const away = [["eve"], ["eve"], ["fay", "gus"]].map((together) =>
    together.map((who) => ({ token: tokenOf(who), database: newDir() })),
  );
  for (const together of away) {
    await saga.insert(0, Array.from({ length: 1000 }, () => `${1e7 + random(1e7)} `).join(""));
    await saga.saved();
    stet("cut", "saga");
    for (const laptop of together) await visit(laptop);
    await revise(saga, 500, random);
    await saga.saved();
    stet("cut", "saga");
  }

  const { pins }: { pins: { laptop: string; name: string }[] } = JSON.parse(stet("stat", "saga", "--json"));
  const rows = page.locator("#pins .pinned", { hasText: "saga" }).locator("tbody tr", { hasText: "/laptop" });
  await eventually(async () => {
    assert.equal(await rows.count(), 4);
    const cells = (await rows.allInnerTexts()).map((row) => row.split("\t"));
    assert.deepEqual(
      cells.map(([name, id]) => [name, id]).sort(),
      pins
        .filter((pin) => pin.name.endsWith("/laptop"))
        .map((pin) => [pin.name, pin.laptop])
        .sort(),
    );
    for (const [name, , , cost] of cells)
      assert.match(cost, name === "eve/laptop" ? /^[1-9][\d.]* k?B$/ : /^[1-9][\d.]* k?B, with 1 other$/);
  }, pinsPatience);
  await photograph(page, "pins");

  stet("retire", "--subject", "gus");
  await eventually(async () => assert.equal(await rows.count(), 3), pinsPatience);
  await author.close();
  await page.close();
});

test("it shows a recovery, and says so when its server stops answering", async () => {
  const [backup, restored] = [join(newDir(), "backup.stet"), join(newDir(), "data")];
  stet("backup", backup);
  stet("restore", backup, "--no-revocations", "--data", restored);
  cpSync(info.secret_file, join(restored, "secret"));
  const server = await new Server(restored).start();
  const page = await browser.newPage();
  await page.goto(`${server.url}/operator/#token=${info.token}`);
  await shows(page, "#recovery", /In recovery since[^]*4 manuscripts in recovery[^]*ben\//);
  // Two laptops have this name, and both are away from the same manuscript.
  await shows(page, "#recovery tbody", /eve\/laptop\s[^\n]*saga\s+[0-9a-f]+ [0-9a-f]+\s+1(\n|$)/);
  await shows(page, "#health", /Healthy/);
  await page.emulateMedia({ colorScheme: "dark" });
  await photograph(page, "recovery");
  await page.setViewportSize({ width: 390, height: 800 });
  await photograph(page, "narrow");
  await server.kill();
  await shows(page, "#health", /No answer from this server/);
  await page.close();
});
