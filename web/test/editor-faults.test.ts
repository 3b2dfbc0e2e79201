// The editor and the browser's half of the package under faults and hostile content, in real Chromium.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import http from "node:http";
import type { AddressInfo } from "node:net";
import { after, before, test, type TestContext } from "node:test";
import type { Page } from "playwright-core";
import type { Delta } from "../src/delta.js";
import type * as Package from "../src/node.js";
import { eventually, Laptop, newDir, Server, sleep } from "./harness.js";
import { comment, select, shows } from "./page.js";
import { IdentityProvider, startBackend } from "./provider.js";

const { connect }: typeof Package = await import(new URL("../lib/node.js", import.meta.url).href);

let server: Server;
let ben: Package.Stet;
before(async () => {
  server = await new Server().start();
  ben = connect({ url: server.url, token: server.token("Ben"), database: newDir() });
});
after(() => ben.close().then(() => server.kill()));

/** How long a test waits for something that takes well under a second. */
const patience = 15_000;

let manuscripts = 0;

/** A new manuscript, as Ben has it under Node. */
async function written(text: string | Delta): Promise<Package.Manuscript> {
  const his = await ben.open(`m${++manuscripts}`);
  await his.edit(typeof text === "string" ? [{ insert: text }] : text);
  await his.saved();
  return his;
}

async function annsLaptop(t: TestContext): Promise<Laptop> {
  const laptop = await Laptop.start(server, server.token("Ann"));
  t.after(() => laptop.kill());
  return laptop;
}

/** Loads a manuscript, without waiting for an editor that may never come. */
async function visit(laptop: Laptop, name: string): Promise<Page> {
  const page = await laptop.newPage();
  await page.goto(laptop.link(name));
  return page;
}

const showsSoon = (page: Page, pattern: RegExp) =>
  eventually(async () => assert.match((await page.locator(".ProseMirror").allInnerTexts()).join(), pattern), patience);

test("a guest who may only comment cannot make a writer's typing vanish under “Saved”", async (t) => {
  const his = await written("\nHello world, and more\nSecond");
  const page = await (await annsLaptop(t)).open(his.name);
  const { token } = JSON.parse(await server.api("POST", his.name, "/share", '{"level":"comment"}'));
  const guest = connect({ url: server.url, token, database: newDir() });
  t.after(() => guest.close());
  const theirs = await guest.open(his.name);
  await theirs.saved();
  await theirs.format(7, 5, { comment: { '{"id":{"toString":0}}': true } });
  await theirs.saved();
  await eventually(async () => assert.match(await page.evaluate(() => JSON.stringify(doc.delta())), /toString/));

  await page.locator(".ProseMirror p").first().click();
  await page.keyboard.type(" typed");
  await showsSoon(page, /typed/);
  await shows(page, ".status", /Saved/);
  await eventually(() => assert.match(his.text(), /Hello world, and more typed/), patience);
});

for (const [what, op] of Object.entries<Delta[0]>({
  "a mention's label": { insert: "\ufffc", attributes: { atom: "mention", "atom.label": 'json:{"toString":0}' } },
  "an image's src": { insert: "\ufffc", attributes: { atom: "image", "atom.src": 'json:{"toString":0}' } },
  "a suggestion's author": { insert: "x", attributes: { insertion: ['{"author":{"toString":0}}'] } },
}))
  test(`the editor opens whatever ${what} is`, async (t) => {
    const his = await written([{ insert: "\nHello " }, op, { insert: " world" }]);
    await showsSoon(await visit(await annsLaptop(t), his.name), /Hello.*world/s);
  });

test("opening a manuscript with a ragged table and a huge colspan does not erase it", async (t) => {
  const his = await written([
    { insert: "\nA whole book." },
    { insert: "\n", attributes: { in: "table:t/tableRow:r/tableCell:a", "in.a.colspan": 2e9 } },
    { insert: "x" },
    { insert: "\n", attributes: { in: "table:t/tableRow:s/tableCell:a" } },
    { insert: "y" },
  ]);
  const page = await visit(await annsLaptop(t), his.name);
  await shows(page, ".status", /Saved/);
  await sleep(2000);
  assert.equal(his.text(), "\nA whole book.\nx\ny");
  await showsSoon(page, /A whole book/);
});

test("a sentence that is cut and pasted keeps its suggestions", async (t) => {
  const by = ['{"author":"Cy","time":"2027-01-05T09:30:00Z"}'];
  const his = await written([
    { insert: "\nShe was " },
    { insert: "not ", attributes: { deletion: by } },
    { insert: "very ", attributes: { insertion: by } },
    { insert: "glad.\nEnd. " },
  ]);
  const page = await (await annsLaptop(t)).open(his.name);
  await select(page, "She was not very glad.");
  await page.keyboard.press("Control+x");
  await select(page, "End. ", true);
  await page.keyboard.press("Control+v");
  await eventually(() => assert.match(his.text(), /End\. She was/), patience);
  const marksOn = (word: string) => Object.keys(his.delta().find((op) => op.insert!.includes(word))!.attributes ?? {});
  assert.deepEqual({ not: marksOn("not"), very: marksOn("very") }, { not: ["deletion"], very: ["insertion"] });
});

test("edits that were discarded stay discarded when the client is closed at once", async (t) => {
  // A page of an application's own, with the built package.
  const site = http.createServer(async ({ url = "/" }, response) => {
    const file = await readFile(new URL(`../lib${url}`, import.meta.url)).catch(() => undefined);
    const type = !file ? "text/html" : url.endsWith(".wasm") ? "application/wasm" : "text/javascript";
    response.setHeader("Content-Type", type).end(file ?? "<!doctype html>");
  });
  await once(site.listen(0, "127.0.0.1"), "listening");
  t.after(() => site.close().closeAllConnections());
  const laptop = await annsLaptop(t);
  const page = await laptop.newPage();
  await page.goto(`http://127.0.0.1:${(site.address() as AddressInfo).port}/`);
  laptop.network.online = false;
  const left = await page.evaluate(`(async () => {
    const { connect } = await import("/browser.js");
    const options = ${JSON.stringify({ url: laptop.network.url, token: laptop.token })};
    for (let i = 0; i < 10; i++) {
      const stet = connect(options);
      const doc = await stet.open("draft " + i);
      await doc.insert(0, "Never to be sent.");
      await doc.close();
      await stet.discard(doc.name);
      await stet.close();
    }
    return connect(options).list();
  })()`);
  assert.deepEqual(left, []);
});

test("a tab does not close unasked over edits that a full disk has refused", async (t) => {
  const [his, other] = [await written("\nHello"), await written("\nOther")];
  const page = await (await annsLaptop(t)).open(other.name);
  const goTo = async ({ name }: Package.Manuscript, text: RegExp) => {
    await page.getByRole("link", { name, exact: false }).click();
    await showsSoon(page, text);
  };
  await goTo(his, /Hello/);
  await shows(page, ".status", /Saved/);
  await page.workers()[0].evaluate(() => {
    IDBObjectStore.prototype.put = IDBObjectStore.prototype.add = () => {
      throw new DOMException("no room", "QuotaExceededError");
    };
  });
  const mayClose = () => page.evaluate(() => dispatchEvent(new Event("beforeunload", { cancelable: true })));
  await select(page, "Hello", true);
  await page.keyboard.type(" unwritten");
  await shows(page, ".notice", /disk refused a write/);
  assert.equal(await mayClose(), false);

  await goTo(other, /Other/);
  await goTo(his, /Hello unwritten/);
  await sleep(2000);
  const saysOnDisk = /is on this laptop’s disk/.test((await page.locator(".status").getAttribute("title"))!);
  assert.deepEqual({ saysOnDisk, mayClose: await mayClose() }, { saysOnDisk: false, mayClose: false });
});

test("typing is saved after the browser has closed the database under the engine", async (t) => {
  const his = await written("\nHello");
  const laptop = await annsLaptop(t);
  const page = await laptop.open(his.name);
  await shows(page, ".status", /Saved/);
  const cdp = await laptop.context.newCDPSession(page);
  await cdp.send("Storage.clearDataForOrigin", { origin: laptop.network.url, storageTypes: "indexeddb" });
  await select(page, "Hello", true);
  await page.keyboard.type(" again");
  await eventually(() => assert.equal(his.text(), "\nHello again"), 2 * patience);
});

for (const [what, patch] of Object.entries<Delta>({
  "deletes an earlier word": [{ retain: 1 }, { delete: 4 }],
  "types before the word": [{ retain: 5 }, { insert: "!" }],
  "types further on in the paragraph": [{ retain: 14 }, { insert: "!" }],
  "types at the end of the paragraph": [{ retain: 17 }, { insert: "!" }],
  "makes the paragraph a heading": [{ retain: 1, attributes: { block: "heading" } }],
  "makes the paragraph bold": [{ retain: 1 }, { retain: 16, attributes: { bold: true } }],
  "adds a paragraph above": [{ insert: "\nAbove" }],
  "splits the paragraph further on": [{ retain: 14 }, { insert: "\n" }],
}))
  test(`an input method leaves no unfinished letters when a co-editor ${what}`, async (t) => {
    const his = await written("\nThe first words");
    const laptop = await annsLaptop(t);
    const page = await laptop.open(his.name);
    await select(page, "first", true);
    const ime = await laptop.context.newCDPSession(page);
    const compose = (text: string) =>
      ime.send("Input.imeSetComposition", { text, selectionStart: text.length, selectionEnd: text.length });
    await compose("に");
    await eventually(() => assert.match(his.text(), /に/), 2000).catch(() => {});
    await his.edit(patch);
    await his.saved();
    await sleep(1000);
    await compose("にほん");
    await ime.send("Input.insertText", { text: "日本" });
    await eventually(() => assert.match(his.text(), /日本/), patience);
    assert.match(his.text(), /first日本 /);
    await eventually(async () => {
      assert.equal(await page.evaluate(() => `\n${editor.getText({ blockSeparator: "\n" })}`), his.text());
    }, patience);
  });

test("typing goes on at the cursor when a change was held back for an input method", async (t) => {
  const his = await written("\nThey met at the and talked. It rained.");
  const laptop = await annsLaptop(t);
  const page = await laptop.open(his.name);
  await select(page, "at the", true);
  const ime = await laptop.context.newCDPSession(page);
  await ime.send("Input.imeSetComposition", { text: "´", selectionStart: 1, selectionEnd: 1 });
  await eventually(() => assert.match(his.text(), /´/), patience);
  await page.evaluate(`doc.deferWhile(() => void (globalThis.offered = true))`);
  await his.edit([{ retain: 1 }, { retain: 28, attributes: { bold: true } }]);
  await eventually(async () => assert.ok(await page.evaluate("globalThis.offered")), patience);
  // The next letter comes before any timer can show his change.
  await page.evaluate(() => {
    const type = () => editor.view.dispatch(editor.state.tr.insertText("s"));
    editor.view.dom.addEventListener("compositionend", () => queueMicrotask(type), { once: true });
  });
  await ime.send("Input.insertText", { text: "é" });
  await shows(page, ".ProseMirror strong", /They met/);
  await page.keyboard.type("!");
  await eventually(() => assert.match(his.text(), /!/), patience);
  assert.equal(his.text(), "\nThey met at theés! and talked. It rained.");
});

test("a link with a token that the service refuses does not spoil the account's good token", async (t) => {
  const his = await written("\nHello");
  const laptop = await annsLaptop(t);
  await laptop.open(his.name);
  const parts = [{ alg: "HS256" }, { sub: "Ann", grants: { "*": "admin" }, exp: 9999999999 }];
  const forged = `${parts.map((part) => Buffer.from(JSON.stringify(part)).toString("base64url")).join(".")}.AAAA`;
  await (await laptop.newPage()).goto(laptop.link(his.name, forged));
  await sleep(2000);

  const page = await laptop.open(his.name); // with her own link again
  const src = await page.evaluate(() => doc.addImage(new Blob(["GIF89a"])));
  await eventually(() => server.api("GET", his.name, `/images/${src.slice(-64)}`), patience);
});

test("a writer is told if the service refuses her comments", async (t) => {
  const his = await written("\nHello world");
  const page = await (await annsLaptop(t)).open(his.name, server.mint("Ann", "--write", his.name));
  await shows(page, ".status", /\w/);
  await sleep(1000);
  await select(page, "world");
  const button = page.getByRole("button", { name: "Comment", exact: true });
  await sleep(500);
  if (!(await button.isVisible()) || (await button.isDisabled())) return; // not to offer it would do too
  await comment(page, "world", "A remark");
  await eventually(async () => {
    const isSaved = /A remark/.test(
      await server.api("GET", `${his.name}/comments`, "/content?format=delta").catch(String),
    );
    const status = page.locator(".status");
    const isTold = (await status.getAttribute("data-state")) === "error" || (await page.getByRole("alert").count()) > 0;
    assert.ok(isSaved || isTold, `the page only says: ${await status.getAttribute("title")}`);
  }, patience);
});

test("an emoji that a keyboard sends as two halves is kept", async (t) => {
  const his = await written("\nHello");
  const laptop = await annsLaptop(t);
  const page = await laptop.open(his.name);
  await select(page, "Hello", true);
  // The DevTools protocol would turn each half into U+FFFD before the page saw it, so they are typed from within.
  for (const index of [0, 1]) await page.evaluate((i) => document.execCommand("insertText", false, "😀"[i]), index);
  await eventually(() => assert.equal(his.text(), "\nHello😀"), patience);
});

test("the browser's own “Select all” selects a long manuscript", async (t) => {
  const his = await written("\nA paragraph that has some words in it, and so on and so on.".repeat(1500));
  const laptop = await annsLaptop(t);
  const page = await laptop.open(his.name);
  await select(page, "A paragraph", true);
  const menu = await laptop.context.newCDPSession(page);
  await menu.send("Input.dispatchKeyEvent", { type: "rawKeyDown", key: "Unidentified", commands: ["selectAll"] });
  await eventually(async () => {
    const selected = await page.evaluate(() => editor.state.selection.to - editor.state.selection.from);
    assert.ok(selected >= his.length, `${selected} of ${his.length} characters are selected`);
  }, patience);
});

test("signing out leaves no key with which the next person could sign comments as her", async (t) => {
  const provider = await new IdentityProvider().start();
  const backend = await startBackend({ "oidc:ann": { novel: "write" } });
  const service = await new Server().start(...provider.flags, ...backend);
  const laptop = await Laptop.start(service, "");
  t.after(() => Promise.all([laptop.kill(), service.kill()]));
  provider.editorUrl = laptop.network.url;
  provider.rotateKeys();
  const page = await laptop.newPage();
  await page.goto(`${laptop.network.url}/#doc=novel`);
  await page.getByRole("button", { name: "Sign in" }).click();
  await page.locator("[name=login]").fill("ann");
  await page.locator("[name=password]").fill("any");
  await page.getByRole("button", { name: "Sign-in" }).click();
  await page.getByRole("button", { name: "Continue" }).click();
  await shows(page, ".status", /Saved/);
  await sleep(1000);

  await page.getByLabel("Sign out").click();
  await page.getByRole("button", { name: "Yes, sign me out" }).click();
  await shows(page, "h1", /Welcome/);
  const keys = await page.evaluate(() => Object.keys(localStorage).filter((key) => /"d":/.test(localStorage[key])));
  assert.deepEqual(keys, []);
});
