// What a returning writer is told of edits that have met a move, on real laptops.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type * as Package from "../src/node.js";
import { accept, reject, suggest, suggestionsIn } from "../src/suggestions/index.js";
import { eventually, Network, newDir, Server } from "./harness.js";

const { connect }: typeof Package = await import(new URL("../lib/node.js", import.meta.url).href);

let server: Server;
let network: Network;
let stays: Package.Stet;
let travels: Package.Stet;

before(async () => {
  server = await new Server().start();
  network = await Network.to(server);
  stays = connect({ url: server.url, token: server.admin, database: newDir() });
  travels = connect({ url: network.url, token: server.admin, database: newDir() });
});

after(async () => {
  await Promise.all([stays.close(), travels.close()]);
  await server.kill();
});

type Work = (book: Package.Manuscript) => Promise<unknown>;

const [start, passage, end] = ["\nTom stayed at home.", "\nThe minister, who took bribes, left.", "\nThe end."];
const moving = [{ retain: start.length }, { delete: passage.length }, { retain: end.length }, { insert: passage }];
const clause = start.length + passage.indexOf(",");

const move: Work = (book) => book.move(start.length, passage.length, book.length);
const moveFar: Work = (book) => book.move(start.length, passage.length, 0);
const suggestMove =
  (verdict: typeof accept): Work =>
  async (book) => {
    await suggest(book, moving, "Ann");
    await verdict(book, suggestionsIn(book));
  };
const cut: Work = (book) => book.delete(clause, ", who took bribes,".length);
const comment: Work = (book) => book.format(clause + 2, 3, { comment: { c1: true } });
const add: Work = (book) => book.insert(start.length + passage.length, " He hid.");

/** Resolves with the manuscript of the writer who was offline, once it is back. */
async function meet(name: string, online: Work, offline: Work, before?: Work) {
  const here = await stays.open(name);
  await here.insert(0, start + passage + end);
  await before?.(here);
  await here.saved();
  const there = await travels.open(name);
  await eventually(async () => assert.equal(there.text(), here.text()));
  await there.saved();
  await there.away();
  network.online = false;
  await eventually(async () => assert.equal(there.status.connected, false));
  await offline(there);
  await online(here);
  await here.saved();
  network.online = true;
  await there.saved();
  await eventually(async () => assert.equal(here.text(), there.text()));
  return there;
}

/** What follows the last paragraph of the original, with commented words in brackets. */
const copyIn = (book: Package.Manuscript) =>
  book
    .delta()
    .map(({ insert, attributes }) => (attributes?.comment ? `[${insert}]` : insert))
    .join("")
    .split(end)[1];

const commented = passage.replace("who", "[who]");

async function follows(name: string, moverReturns: boolean, mover: Work, edit: Work, moved: string) {
  const book = await (moverReturns ? meet(`${name} 1`, edit, mover) : meet(`${name} 2`, mover, edit));
  assert.equal(copyIn(book), moved);
  const { changes, strays } = await book.away();
  assert.deepEqual(strays, []);
  const kinds = changes.flatMap(({ parts }) => parts.map(({ kind }) => kind)).filter((kind) => kind !== "same");
  assert.equal(kinds.includes("moved"), !moverReturns);
  assert.equal(kinds.length, 1);
}

for (const moverReturns of [true, false]) {
  const how = `goes with it, and the ${moverReturns ? "mover" : "editor"} who returns is told of one change`;
  for (const [name, edit, moved] of [
    ["a deletion in a moved passage", cut, "\nThe minister left."],
    ["a comment in a moved passage", comment, commented],
    ["typing after a moved passage", add, `${passage} He hid.`],
  ] as const)
    test(`${name} ${how}`, () => follows(name, moverReturns, move, edit, moved));
  for (const [name, edit, moved] of [
    ["typing after a passage whose move is accepted", add, `${passage} He hid.`],
    ["a comment in a passage whose move is accepted", comment, commented],
  ] as const)
    test(`${name} ${how}`, () => follows(name, moverReturns, suggestMove(accept), edit, moved));
}

for (const [how, settle, listed] of [
  ["is still suggested", async () => {}, ["moved"]],
  ["was rejected", reject, []],
] as const)
  test(`a move that ${how} is listed as just that`, async () => {
    const { changes } = await (await meet(how, suggestMove(settle), (book) => book.insert(1, "Old "))).away();
    const kinds = changes.flatMap(({ parts }) => parts.map(({ kind }) => kind)).filter((kind) => kind !== "same");
    assert.deepEqual(kinds, listed);
  });

test("a passage that both have moved is there once, and the move that gave way is pointed out", async () => {
  const book = await meet("both", moveFar, move);
  assert.equal(book.text().split(passage).length - 1, 1);
  assert.deepEqual(
    (await book.away()).strays.map(({ kind }) => kind),
    ["overtaken"],
  );
});

for (const [how, online, offline] of [
  ["away", moveFar, suggestMove(accept)],
  ["online", suggestMove(accept), moveFar],
] as const)
  test(`a passage that both have moved is there once, if one used Suggest while ${how}`, async () => {
    const book = await meet(`both, ${how}`, online, offline);
    assert.ok([passage + start + end, start + end + passage].includes(book.text()), JSON.stringify(book.delta()));
  });

const keyByKey: Work = async (book) => {
  for (let i = 0; i < passage.length; i++) await book.delete(start.length, 1);
};
const deleteMore: Work = (book) => book.delete(1, start.length + passage.length - 1);
const join: Work = (book) => book.delete(start.length, 1);
const deletePassage: Work = (book) => book.delete(start.length, passage.length);
const typeWithin: Work = (book) => book.insert(clause, " himself");

for (const [kind, first, other] of [
  ["stranded", typeWithin, deletePassage],
  ["returned", deleteMore, move],
  ["vanished", moveFar, keyByKey],
  ["joined", move, join],
] as const)
  for (const mine of [true, false])
    test(`a merge that leaves words ${kind} is shown to the ${mine ? "first" : "other"} writer`, async () => {
      const book = await (mine ? meet(`${kind} 1`, other, first) : meet(`${kind} 2`, first, other));
      const { strays } = await book.away();
      assert.deepEqual(
        strays.map((stray) => [stray.kind, stray.mine]),
        [[kind, mine]],
      );
    });

const strike =
  (at: number, length: number): Work =>
  async (book) => {
    await suggest(book, [{ retain: at }, { delete: length }], "Ann");
    await accept(book, suggestionsIn(book));
  };

const echo =
  (also: Work): Work =>
  async (book) => {
    await book.insert(book.length, " The judge, who took bribes, stayed.");
    await also(book);
  };

const addRejected: Work = async (book) => {
  await suggest(book, [{ retain: start.length + passage.length }, { insert: " He hid." }], "Ben");
  await reject(book, suggestionsIn(book));
};

test("a deletion whose words are also in a new sentence is no stray", async () => {
  const offline = echo((book) => book.delete(1, 4));
  const { strays } = await (await meet("echo", cut, offline)).away();
  assert.deepEqual(strays, []);
});

for (const [name, online, offline] of [
  ["a deletion in a passage whose move is rejected", suggestMove(reject), cut],
  ["a deletion whose words are typed anew by somebody who gives a verdict", cut, echo(strike(1, 4))],
  ["rejected typing beside a move that is accepted", suggestMove(accept), addRejected],
  ["a move that meets no edit", async () => {}, move],
  ["a move that both have accepted", suggestMove(accept), suggestMove(accept)],
] as const)
  test(`${name} is no stray`, async () => {
    const { strays } = await (await meet(name, online, offline)).away();
    assert.deepEqual(strays, []);
  });
