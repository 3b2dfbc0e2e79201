// What a commenter, a stranger with a link or a thief can do to somebody else's editor.

import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import { Signatures } from "../src/signatures.js";
import { payloadOf } from "../src/token.js";
import { eventually, GoLaptop, Laptop, Server, sleep } from "./harness.js";
import { acknowledged, select, shows } from "./page.js";

let server: Server, laptop: Laptop;

before(async () => void (server = await new Server().start()));
afterEach(() => laptop?.kill());
after(() => server.kill());

const writerOf = (name: string) => server.token("Ann", "write", name, `${name}/comments`);

/** Makes a manuscript, and has a guest who may only comment anchor one comment in it. */
async function commentOn(name: string, comment: string) {
  await server.api("PUT", name, "/content", "The start of the book.", "text/markdown");
  const { token } = JSON.parse(await server.api("POST", name, "/share", '{"level":"comment"}'));
  const guest = new GoLaptop(Object.assign(Object.create(server), { admin: token }), name, server.url);
  await guest.read();
  await guest.edit([{ retain: 1 }, { retain: 3, attributes: { comment: [comment] } }]);
  await guest.saved();
  await guest.kill();
}

test("a commenter's anchor does not keep the editor from showing the manuscript", async () => {
  await commentOn("control", '{"id":"an ordinary id"}');
  await commentOn("anchored", '{"id":{"toString":0}}');
  laptop = await Laptop.start(server, "");
  await shows(await laptop.open("control", writerOf("control")), ".ProseMirror", /The start of the book/);
  const page = await laptop.newPage();
  await page.goto(laptop.link("anchored", writerOf("anchored")));
  await eventually(async () => {
    const shown = (await page.locator(".ProseMirror").allInnerTexts()).join();
    assert.match(shown, /The start of the book/, `the editor shows "${shown}": ${laptop.errors[0]}`);
  }, 20_000);
});

/** A token that anybody can make. It is not signed. */
const unsigned = (claims: object) =>
  ["e30", Buffer.from(JSON.stringify({ ...claims, exp: 4e9 })).toString("base64url"), "AAAA"].join(".");

test("a stranger's link does not lock a writer out of their own account", async () => {
  await server.api("PUT", "locked", "/content", "The start of the book.", "text/markdown");
  laptop = await Laptop.start(server, "");
  const first = await laptop.open("locked", writerOf("locked"));
  await shows(first, ".status", /Saved/);
  await first.close();

  const lure = await laptop.newPage();
  await lure.goto(laptop.link("locked", unsigned({ sub: "Ann", grants: {} }) + " x".repeat(40)));
  await lure.waitForSelector(".ProseMirror, .blank h1"); // it is well if the link is refused
  await lure.close();

  const page = await laptop.open("locked", writerOf("locked")); // a new, genuine link
  await select(page, "The start", true);
  await page.keyboard.type(" and more");
  await acknowledged(page);
  await eventually(async () => {
    const status = (await page.locator(".status, .notice").allInnerTexts()).join(" ");
    assert.match(await server.api("GET", "locked", "/content"), /and more/, `nothing is saved: ${status}`);
  }, 20_000);
});

test("a revoked token does not keep a writer's good one from being used", async () => {
  await server.api("PUT", "demoted", "/content", "The start of the book.", "text/markdown");
  laptop = await Laptop.start(server, "");
  const old = server.token("Ann", "admin", "demoted*");
  await (await laptop.open("demoted", old)).close();
  await server.revoke(old);

  const page = await laptop.open("demoted", writerOf("demoted"));
  await shows(page, ".status", /Saved/);
  await page.evaluate(async () => {
    const src = await doc.addImage(new Blob([new TextEncoder().encode("GIF89a, and a picture")]));
    editor.commands.insertContent({ type: "image", attrs: { src } });
  });
  await eventually(async () => {
    const status = (await page.locator(".status, .notice").allInnerTexts()).join(" ");
    assert.equal(JSON.parse(await server.api("GET", "demoted", "")).images, 1, `the image is never sent: ${status}`);
  }, 20_000);
});

test("a stolen laptop cannot sign new comments once its owner has been revoked", async () => {
  const signaturesOf = (token: string) => {
    const kept = new Map<string, string>();
    const storage = { getItem: (key: string) => kept.get(key) ?? null, setItem: kept.set.bind(kept) };
    return new Signatures({ url: server.url, token: () => token, storage });
  };
  const stolen = signaturesOf(server.mint("chief", "--name", "Chief Editor", "--write", "*"));
  assert.ok(await stolen.sign(() => "a genuine comment"));
  const headers = { Authorization: `Bearer ${server.admin}` };
  assert.ok((await fetch(`${server.url}/v1/revocations`, { method: "POST", headers, body: '{"subject":"chief"}' })).ok);

  await sleep(2000);
  const forged = await stolen.sign(() => "Approved for print.");
  const reader = signaturesOf(server.token("Ben")); // it first reaches the service after the revocation
  const signer = forged && (await reader.verify("Approved for print.", forged.signature));
  stolen.close();
  reader.close();
  assert.equal(signer, undefined);
});

test("after a revocation, other people's comments stay verified, and a new token brings a new key", async () => {
  const kept = new Map<string, string>();
  const storage = { getItem: (key: string) => kept.get(key) ?? null, setItem: kept.set.bind(kept) };
  const signedBy = async (token: string) => {
    const signatures = new Signatures({ url: server.url, token: () => token, storage });
    await new Promise<void>((changed) => signatures.onChange(changed));
    signatures.close();
    return (await signatures.sign(() => "Yes."))!.signature;
  };
  const first = server.mint("dee", "--write", "*");
  const [old, others] = [await signedBy(first), await signedBy(server.mint("eve", "--write", "*"))];
  await server.revoke(first);
  const renewed = await signedBy(server.mint("dee", "--write", "*"));

  const token = server.token("Fay");
  const reader = new Signatures({ url: server.url, token: () => token, storage });
  const signers = await Promise.all([old, others, renewed].map((signature) => reader.verify("Yes.", signature)));
  reader.close();
  assert.deepEqual(
    signers.map((signer) => signer?.subject),
    [undefined, "eve", "dee"],
  );
  assert.notEqual(payloadOf(renewed).key, payloadOf(old).key);
});

test("no number of strangers' links pushes a working token out", async () => {
  await server.api("PUT", "crowded", "/content", "The start of the book.", "text/markdown");
  laptop = await Laptop.start(server, "");
  const good = writerOf("crowded");
  const page = await laptop.open("crowded", good);
  for (let i = 0; i < 40; i++) {
    const token = unsigned({ sub: "Ann", grants: { "*": "admin" }, padding: "x".repeat(i % 10 ? i : 9000) });
    await page.evaluate((hash) => (location.hash = hash), `token=${token}&doc=crowded`);
    await page.waitForFunction(() => !location.hash.includes("token="));
  }
  assert.ok(await page.evaluate((good) => localStorage["stet.tokens"].includes(good), good));
  await select(page, "The start", true);
  await page.keyboard.type(" and more");
  await eventually(async () => assert.match(await server.api("GET", "crowded", "/content"), /and more/), 60_000);
});
