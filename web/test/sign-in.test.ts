// The editor signs in with a real OpenID Connect provider, and the publisher's backend says what each person may do.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Page } from "playwright-core";
import { hasExpired } from "../src/token.js";
import { eventually, GoLaptop, Laptop, Server } from "./harness.js";
import { acknowledged, agree, comment, select, shows, textOf } from "./page.js";
import { IdentityProvider, startBackend } from "./provider.js";

const levels = { "oidc:ann": { novel: "write", memoir: "write", guide: "read" } };
let provider: IdentityProvider, server: Server, laptop: Laptop, go: GoLaptop, page: Page;

before(async () => {
  provider = await new IdentityProvider().start();
  server = await new Server().start(...provider.flags, ...(await startBackend(levels)));
  laptop = await Laptop.start(server, "");
  provider.seconds = 4;
  provider.editorUrl = laptop.network.url;
  provider.rotateKeys();
  for (const name of ["guide", "memoir", "secret"])
    await server.api("PUT", name, "/content", "Words.", "text/markdown");
  go = new GoLaptop(server, "novel");
  await go.read();
  await go.edit([{ insert: "It began.\n" }]);
  page = await laptop.newPage();
});
after(async () => {
  await Promise.all([go.kill(), laptop.kill(), server.kill()]);
  assert.deepEqual(laptop.errors, []);
});

const token = (): Promise<string> => page.evaluate(() => JSON.parse(localStorage["stet.tokens"])[0]);
const keyOf = (token: string) => JSON.parse(Buffer.from(token.split(".")[0], "base64url").toString()).kid;

async function signIn(button: string) {
  await page.getByRole("button", { name: button }).click();
  await page.locator("[name=login]").fill("ann");
  await page.locator("[name=password]").fill("any");
  await page.getByRole("button", { name: "Sign-in" }).click();
  await page.getByRole("button", { name: "Continue" }).click();
  await page.waitForSelector(".ProseMirror");
}

async function type(text: string) {
  await select(page, "began.", true);
  await page.keyboard.type(text);
  await acknowledged(page);
}

async function wantSaved(text: RegExp) {
  await agree(go, page);
  assert.match(await textOf(page), text);
}

function setOnline(online: boolean) {
  laptop.network.online = provider.reachable = online;
}

test("a writer signs in, and sees what the backend allows under the provider's name for her", async () => {
  await page.goto(`${laptop.network.url}/#doc=novel`);
  await signIn("Sign in");
  assert.equal(new URL(page.url()).search, "");
  await type(" One.");
  await wantSaved(/One/);
  await shows(page, ".writer", /ann of the house/);
  await shows(page, ".sidebar li", /^guide\nmemoir\nnovel$/);
  await comment(page, "began", "Did it?");
  await shows(page, ".author.verified", /ann of the house/);
});

test("the provider rotates its keys, and two tabs go on without a reload", async () => {
  const other = await laptop.newPage();
  await other.goto(page.url());
  await page.bringToFront();
  await page.evaluate(() => Object.assign(window, { notReloaded: true }));
  const old = await token();
  const key = provider.rotateKeys();
  await eventually(async () => assert.equal(keyOf(await token()), key));
  await eventually(() => assert.ok(hasExpired(old)));
  await type(" Two.");
  await wantSaved(/Two. One/);
  assert.ok(await page.evaluate(() => "notReloaded" in window));
  await other.close();
});

test("a token expires offline, the keys rotate meanwhile, and the edits arrive", async () => {
  await page.evaluate(() => navigator.serviceWorker.ready.then(() => {}));
  setOnline(false);
  await type(" Three.");
  await eventually(async () => assert.ok(hasExpired(await token())));
  await page.reload();
  await type(" Four.");
  const key = provider.rotateKeys();
  setOnline(true);
  await wantSaved(/Four. Three. Two/);
  assert.equal(keyOf(await token()), key);
});

test("the provider ends her session, and her edits wait until she has signed in again", async () => {
  provider.endSessions();
  await shows(page, ".notice", /Your session has ended/);
  await eventually(async () => assert.ok(hasExpired(await token())));
  await type(" Five.");
  await signIn("Sign in again");
  await wantSaved(/Five. Four/);
});

test("a renewal brings no new token, and she is asked to sign in again", async () => {
  await page.route(`${provider.url}/token`, async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, json: { ...(await response.json()), access_token: await token() } });
  });
  await shows(page, ".notice", /Your session has ended/);
  provider.endSessions();
  await page.unrouteAll({ behavior: "wait" });
  await signIn("Sign in again");
});

test("the backend makes her a reader, and keeps her out of the rest", async () => {
  const status = (name: string) =>
    token().then((token) =>
      fetch(`${server.url}/v1/manuscripts/${name}`, { headers: { Authorization: `Bearer ${token}` } }),
    );
  await eventually(async () => assert.equal((await status("secret")).status, 403));
  await page.getByRole("link", { name: "guide" }).click();
  await shows(page, ".status", /Read only/);
  await shows(page, ".ProseMirror", /Words/);
  await page.getByRole("link", { name: "memoir" }).click();
  await shows(page, ".status", /Saved/);
  levels["oidc:ann"].memoir = "read";
  await shows(page, ".status", /Read only/);

  // A renewed token must not let her type for a moment.
  await page.evaluate(() => doc.on("status", () => doc.readOnly || Object.assign(window, { couldType: true })));
  for (let renewals = 0; renewals < 2; renewals++) {
    const old = await token();
    await eventually(async () => assert.notEqual(await token(), old));
  }
  assert.ok(await page.evaluate(() => !("couldType" in window)));
});

test("she signs out", async () => {
  await page.getByRole("button", { name: "Share" }).click();
  await page.getByRole("button", { name: "Copy link" }).click();
  await shows(page, "h3:has-text('Copied')", /Copied in this browser/i);
  await page.keyboard.press("Escape");
  await page.getByLabel("Sign out").click();
  await page.getByRole("button", { name: "Yes, sign me out" }).click();
  await shows(page, "h1", /Welcome/);
  assert.doesNotMatch(await page.evaluate(() => JSON.stringify(localStorage)), /refresh_token|eyJ[\w-]+\.eyJ/);
});

test("edits that are unsent when she signs out arrive once she has signed in again", async () => {
  await page.goto(`${laptop.network.url}/#doc=novel`);
  await signIn("Sign in");
  await wantSaved(/Five/);
  laptop.network.online = false;
  await type(" Six.");
  await page.getByLabel("Sign out").click();
  await page.getByRole("button", { name: "Yes, sign me out" }).click();
  await shows(page, "h1", /sign in|Welcome/);
  laptop.network.online = true;
  await page.goto("about:blank");
  await page.goto(`${laptop.network.url}/#doc=novel`);
  await signIn("Sign in");
  await eventually(async () => assert.match(await server.api("GET", "novel", "/content"), /Six. Five/));
});

test("a renewal that is under way in another tab does not sign her in again", async () => {
  const other = await laptop.newPage();
  await other.goto(page.url());
  await other.waitForSelector(".ProseMirror");
  for (const tab of [page, other])
    await tab.evaluate(`{
      const send = fetch;
      globalThis.fetch = async (url, options) => {
        const response = await send(url, options);
        if (String(url).endsWith("/token")) await new Promise((resolve) => (globalThis.letThrough = resolve));
        return response;
      };
    }`);
  const [renewing, leaving] = await eventually(async () => {
    if (await page.evaluate("!!globalThis.letThrough")) return [page, other];
    assert.ok(await other.evaluate("!!globalThis.letThrough"));
    return [other, page];
  });
  await leaving.getByLabel("Sign out").click();
  await shows(renewing, "h1", /Welcome/);
  await renewing.evaluate(`letThrough(), navigator.locks.request("stet.renewal", () => {})`);
  assert.doesNotMatch(
    await renewing.evaluate(() => JSON.stringify(localStorage)),
    /refresh_token|"stet.tokens":"\[\\"/,
  );
});
