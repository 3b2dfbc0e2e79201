// What a publisher's backend does under Node.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { isDeepStrictEqual } from "node:util";
import { mintToken, type TokenOptions } from "../src/backend.js";
import type * as Package from "../src/node.js";
import { payloadOf } from "../src/token.js";
import { newDir, Server, sleep } from "./harness.js";

const { connect }: typeof Package = await import(new URL("../lib/node.js", import.meta.url).href);

let server: Server, ann: Package.Stet, ben: Package.Stet;

before(async () => {
  server = await new Server().start();
  [ann, ben] = ["ann", "ben"].map((subject) => {
    const token = mintToken(server.secret, { subject, grants: { "*": "write" } });
    return connect({ url: server.url, token, database: newDir() });
  });
});

after(async () => {
  await Promise.all([ann.close(), ben.close()]);
  await server.kill();
});

async function until(holds: () => boolean) {
  while (!holds()) await sleep(10);
}

test("a token has the claims that the command gives it", () => {
  const claimsOf = (token: string) => {
    const { jti, iat, exp, ...rest } = payloadOf(token);
    return { ...rest, hasID: !!jti, lasts: exp - iat };
  };
  const cases: [Omit<TokenOptions, "subject">, string[]][] = [
    [{ grants: "ask-hook" }, ["--ask-hook"]],
    [{ grants: { a: "suggest", "b*": "comment" }, ttlSeconds: 60 }, ["--suggest=a", "--comment=b*", "--ttl=1m"]],
    [
      { grants: { a: "comment", "a/comments": "write" }, name: "Zoë" },
      ["--comment=a", "--write=a/comments", "--name=Zoë"],
    ],
  ];
  for (const [options, flags] of cases)
    assert.deepEqual(
      claimsOf(mintToken(server.secret, { subject: "z", ...options })),
      claimsOf(server.mint("z", ...flags)),
    );

  assert.throws(() => mintToken("secret", { subject: "z", grants: "ask-hook" }), /not a secret/);
  for (const wrong of [{ subject: "" }, { grants: undefined }, { grants: { a: "own" } }, { ttlSeconds: NaN }])
    assert.throws(
      () => mintToken(server.secret, { subject: "z", grants: "ask-hook", ...wrong } as TokenOptions),
      /stet: /,
    );
});

test("an index fetches plain text, and only when it has changed", async () => {
  await ann.importFile("indexed", "# Title\n\nSome *words*.", { format: "markdown" });
  const first = (await ben.fetchFile("indexed", "text"))!;
  assert.equal(new TextDecoder().decode(first.data), "\nTitle\nSome words.");
  assert.equal(await ben.fetchFile("indexed", "text", first.version), undefined);
  await ann.importFile("indexed", "# Title\n\nSome more words.", { format: "markdown", base: "*" });
  assert.match(new TextDecoder().decode((await ben.fetchFile("indexed", "text", first.version))!.data), /more/);
});

test("editing the tree changes only the difference, and undoes nobody's edit", async () => {
  const markdown = "# Title\n\n- one 😀\n- *two*\n\n| a | b |\n| - | - |\n| c | d |";
  await ann.importFile("tree", markdown, { format: "markdown" });
  const [mine, theirs] = await Promise.all([ann.open("tree"), ben.open("tree")]);
  await Promise.all([mine.saved(), theirs.saved()]);
  const untouched = mine.delta();
  await mine.editTree(() => {});
  for (const content of [[null], [{ type: "paragraph", text: "x" }], 7])
    await assert.rejects(
      mine.editTree((doc) => void Object.assign(doc, { content })),
      /not a tree/,
    );
  await assert.rejects(
    mine.editTree(async () => {}),
    /at once/,
  );
  assert.deepEqual(mine.delta(), untouched);

  const item = { type: "listItem", content: [{ type: "paragraph", content: [{ type: "text", text: "three" }] }] };
  await Promise.all([
    theirs.insert(7, "number "),
    mine.editTree((doc) => void doc.content![1].content!.push(item)),
    mine.editTree((doc) => void (doc.content![0].attrs = { level: 2 })),
    mine.insert(1, "The "),
  ]);
  await Promise.all([mine.saved(), theirs.saved()]);
  await until(() => isDeepStrictEqual(mine.delta(), theirs.delta())); // the heading's level changes no text
  assert.deepEqual(await mine.tree(), await theirs.tree());
  const { data } = (await ann.fetchFile("tree", "markdown"))!;
  assert.match(new TextDecoder().decode(data), /^## The Title\n\n- number one 😀\n+- \*two\*\n+- three\n\n\| a/u);
});

test("co-editors see an application's own state for as long as its object is open", async () => {
  const [mine, other, theirs] = await Promise.all([ann.open("room"), ann.open("room"), ben.open("room")]);
  await mine.insert(0, "\nWords");
  await mine.saved();
  const state = "<".repeat(766);
  assert.throws(() => mine.setPresence(`${state}<`), /768 bytes/);
  mine.select(1, 3);
  mine.setPresence(state);
  await until(() => theirs.peers.some((peer) => peer.state === state && peer.selection?.[1] === 3));
  await mine.close();
  await until(() => theirs.peers.some((peer) => peer.subject === "ann" && peer.state === undefined));
  await other.close();
});
