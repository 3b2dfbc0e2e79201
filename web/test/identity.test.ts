// Whose laptop this is, and what it tells them about work that the server does not have.

import assert from "node:assert/strict";
import { readdirSync, statSync } from "node:fs";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import type { Page } from "playwright-core";
import { eventually, Laptop, Server, sleep } from "./harness.js";
import { acknowledged, select, shows } from "./page.js";

let server: Server, laptop: Laptop;

before(async () => void (server = await new Server().start()));
afterEach(async () => {
  await laptop.kill();
  assert.deepEqual(laptop.errors, []);
});
after(() => server.kill());

/** Starts a new browser, and makes some manuscripts on the server. */
async function begin(...names: string[]) {
  for (const name of names) await server.api("PUT", name, "/content", `The start of ${name}.`, "text/markdown");
  laptop = await Laptop.start(server, "");
}

const tokenOf = (subject: string, seconds: number, ...names: string[]) =>
  server.mint(
    subject,
    "--ttl",
    `${seconds}s`,
    ...names.flatMap((name) => ["--write", name, "--write", `${name}/comments`]),
  );

const expiry = (token: string) =>
  sleep(JSON.parse(Buffer.from(token.split(".")[1], "base64url").toString()).exp * 1000 - Date.now());

const arrives = (name: string, words: RegExp) =>
  eventually(async () => assert.match(await server.api("GET", name, "/content"), words), 30_000);

async function type(page: Page, text: string) {
  await select(page, "The start", true);
  await page.keyboard.type(text);
  await acknowledged(page);
}

/** Types into a manuscript while offline, and waits until the token that allowed it has expired. */
async function typeUntilExpiry(subject: string, name: string, text: string): Promise<Page> {
  // The first token gets the manuscript, however long that takes, and is then revoked, so only the second counts.
  const [lasting, brief] = [tokenOf(subject, 3600, name), tokenOf(subject, 2, name)];
  const page = await laptop.open(name, lasting);
  await shows(page, ".status", /Saved/);
  laptop.network.online = false;
  await page.goto(laptop.link(name, brief));
  await server.revoke(lasting);
  await type(page, text);
  await expiry(brief);
  return page;
}

/** Fails if the page says "Saved" at any time in the next two seconds. */
async function neverSaysSaved(page: Page) {
  for (const end = Date.now() + 2000; Date.now() < end; await sleep(20))
    assert.doesNotMatch((await page.locator(".status").allInnerTexts()).join(), /Saved/);
}

test("offline work is sent under a renewed token that grants one more book, without a reload", async () => {
  await begin("first", "second");
  const page = await typeUntilExpiry("Ann", "first", " on the train");
  await page.evaluate("globalThis.sameVisit = true");
  laptop.network.online = true;
  await page.goto(laptop.link("second", tokenOf("Ann", 3600, "first", "second")));
  await arrives("first", /The start on the train/);
  await shows(page, ".status", /Saved/);
  assert.ok(await page.evaluate("globalThis.sameVisit"));
});

test("edits that the present token does not grant are shown, also after a restart, and sent when one does", async () => {
  await begin("lapsed", "other");
  await typeUntilExpiry("Ann", "lapsed", " unsent");
  await laptop.kill();
  laptop.network.online = true;
  await laptop.boot();
  // A killed browser may or may not have written localStorage, and the advice depends on the tokens there. Here it has not.
  const tools = await laptop.context.newCDPSession(laptop.context.pages()[0]);
  await tools.send("Storage.clearDataForOrigin", { origin: laptop.network.url, storageTypes: "local_storage" });
  const page = await laptop.open("other", tokenOf("Ann", 3600, "other"));
  await neverSaysSaved(page);
  await shows(page, ".status", /\d+ edits waiting in “lapsed”/);
  await shows(page, ".notice", /\d+ edits to “lapsed” are only on this laptop.* Open a /);

  // A link for that book alone, in another tab. Both tabs go on syncing, each under its own token.
  await laptop.open("lapsed", tokenOf("Ann", 3600, "lapsed"));
  await arrives("lapsed", /The start unsent/);
  await type(page, " still syncing");
  await arrives("other", /still syncing/);
  await shows(page, ".status", /Saved/);
  assert.equal(await page.locator(".notice").count(), 0);
});

test("another account's edits are shown, and are sent though nobody switches to it", async () => {
  await begin("theirs", "lost", "mine");
  await (await typeUntilExpiry("Cho", "lost", " stuck")).close();
  laptop.network.online = true;
  const bens = await laptop.open("theirs", tokenOf("Ben", 3600, "theirs"));
  await shows(bens, ".ProseMirror", /The start/);
  laptop.network.online = false;
  await type(bens, " by Ben");
  await bens.close();

  laptop.network.online = true;
  const page = await laptop.open("mine", tokenOf("Ann", 3600, "mine"));
  await neverSaysSaved(page);
  await arrives("theirs", /The start by Ben/);
  await shows(page, ".status", /\d+ edits waiting in “lost”/);
  await shows(page, ".notice", /\d+ edits to “lost”, made as Cho, are only on this laptop/);

  await page.getByRole("button", { name: "Discard…" }).click();
  await page.getByRole("button", { name: "Discard for good" }).click();
  await shows(page, ".status", /Saved/);
  assert.doesNotMatch(await server.api("GET", "lost", "/content"), /stuck/);
});

test("the same laptop reads, then writes, then only reads, as its tokens change", async () => {
  await begin("changing");
  const [reading, writing] = (["read", "write"] as const).map((level) => server.token("Ann", level));
  const page = await laptop.open("changing", reading);
  await shows(page, ".status", /Read only/);
  await page.goto(laptop.link("changing", writing));
  await shows(page, ".status", /Saved/);
  await page.waitForSelector("[contenteditable=true]");
  await type(page, " promoted");
  await arrives("changing", /promoted/);
  await shows(page, ".status", /Saved/);

  await server.revoke(writing);
  await shows(page, ".status", /Read only/);
  for (const text of ["Demoted.", "Still reading."]) {
    await server.api("PUT", "changing", "/content?force=true", text, "text/markdown");
    await server.cut("changing");
    await shows(page, ".ProseMirror", new RegExp(text));
    await page.reload();
    await shows(page, ".status", /Read only/);
  }
});

test("a manuscript that is not on the laptop says so, and a new one can be made offline", async () => {
  await begin("here", "there");
  const page = await laptop.open("here", server.token("Ann"));
  laptop.network.online = false;
  await page.getByRole("link", { name: "there" }).click();
  await sleep(1500);
  assert.equal(await page.locator("[contenteditable=true]").count(), 0, "a blank page invites typing");
  await shows(page, ".blank", /“there” is not on this laptop/);
  await page.reload();
  await shows(page, ".blank", /“there” is not on this laptop/);

  await page.getByLabel("New manuscript").click();
  await page.getByRole("dialog").getByRole("textbox").fill("brand new");
  await page.keyboard.press("Enter");
  await page.waitForSelector(".ProseMirror");
  await page.reload();
  await page.locator(".ProseMirror").click();
  await page.keyboard.type("Made offline");
  await acknowledged(page);

  await page.getByRole("link", { name: "there" }).click();
  await shows(page, ".blank", /not on this laptop/);
  laptop.network.online = true;
  await shows(page, ".ProseMirror", /The start of there/);
  await arrives("brand new", /Made offline/);
});

test("a first visit downloads the engine once", async () => {
  await begin("visit");
  await laptop.open("visit", server.token("Ann"));
  const app = join(import.meta.dirname, "../static/app");
  const engine = statSync(
    join(
      app,
      readdirSync(app).find((name) => name.endsWith(".wasm.gz"))!,
    ),
  ).size;
  const { received } = laptop.network;
  assert.ok(received > engine && received < 2 * engine, `${received} bytes came, and the engine is ${engine}`);
});

test("a book that was only looked at has a pin that expires, until it is edited or kept", async () => {
  await begin("glanced", "kept", "edited");
  const token = tokenOf("Vic", 3600, "glanced", "kept", "edited");
  const expires = async (name: string) => {
    const pins: { name: string; expires?: string }[] = JSON.parse(await server.api("GET", name, "")).pins;
    return pins.find((pin) => pin.name.startsWith("Vic"))!.expires !== undefined;
  };
  const acts: Record<string, (page: Page) => Promise<void>> = {
    glanced: async () => {},
    kept: (page) => page.locator(".keep-offline").click(),
    edited: (page) => type(page, "!"),
  };
  for (const [name, act] of Object.entries(acts)) {
    const page = await laptop.open(name, token);
    await shows(page, ".keep-offline", /30 days/);
    await eventually(async () => assert.ok(await expires(name)));
    await act(page);
    if (name !== "glanced") await page.locator(".keep-offline").waitFor({ state: "detached" });
    assert.equal(await expires(name), name === "glanced");
  }
});
