// Edits that a move leaves behind, on real laptops.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type * as Package from "../src/node.js";
import { accept, reject, suggest, suggestionsIn } from "../src/suggestions/index.js";
import { eventually, Network, newDir, Server } from "./harness.js";
import { knownBug } from "./known-bug.js";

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

const move: Work = (book) => book.edit(moving);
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

async function isCarried(name: string, mine: boolean, mover: Work, edit: Work, carried: string) {
  const book = await (mine ? meet(`${name} 1`, mover, edit) : meet(`${name} 2`, edit, mover));
  const { strays } = await book.away();
  assert.deepEqual(
    strays.map((stray) => stray.mine),
    [mine],
  );
  await book.carry(strays[0].id);
  assert.equal(copyIn(book), carried);
}

for (const mine of [true, false]) {
  const offered = `is offered to the ${mine ? "editor" : "mover"} who returns`;
  for (const [name, edit, carried] of [
    ["a deletion in a moved passage", cut, "\nThe minister left."],
    ["a comment in a moved passage", comment, commented],
  ] as const)
    test(`${name} ${offered}`, () => isCarried(name, mine, move, edit, carried));
  for (const [name, edit, carried] of [
    ["typing after a passage whose move is accepted", add, `${passage} He hid.`],
    ["a comment in a passage whose move is accepted", comment, commented],
  ] as const)
    knownBug("WB10", "+ []", `${name} ${offered}`, () => isCarried(name, mine, suggestMove(accept), edit, carried));
}

const moveToFront: Work = (book) =>
  book.edit([{ insert: passage }, { retain: start.length }, { delete: passage.length }]);

for (const [name, online, offline] of [
  ["both have moved", moveToFront, move],
  ["both have moved, one with Suggest while away", moveToFront, suggestMove(accept)],
  ["both have moved, one with Suggest while online", suggestMove(accept), moveToFront],
] as const)
  test(`carrying leaves one copy of a passage that ${name}`, async () => {
    const book = await meet(name, online, offline);
    for (const stray of (await book.away()).strays) await book.carry(stray.id);
    const shown = book.delta().filter(({ attributes }) => !attributes?.deletion);
    const text = shown.map(({ insert }) => insert).join("");
    assert.equal(text.split(passage).length - 1, 1);
  });

/** Pastes over the passage from its clause on, with more words. */
const retype: Work = (book) => {
  const rest = passage.slice(clause - start.length);
  return book.edit([{ retain: clause }, { delete: rest.length }, { insert: `${rest} He hid.` }]);
};

test("typing that is carried out of an accepted move is not struck out", async () => {
  const book = await meet("struck", suggestMove(accept), retype);
  await book.carry((await book.away()).strays[0].id);
  const copy = book.delta(book.length - `${passage} He hid.`.length, book.length);
  assert.deepEqual(copy, [{ insert: `${passage} He hid.` }]);
});

test("rejected typing does not show again by being carried", async () => {
  const book = await meet("rejected", move, async (book) => {
    await suggest(book, [{ retain: clause }, { insert: " himself" }], "Ben");
    await reject(book, suggestionsIn(book));
  });
  for (const stray of (await book.away()).strays) await book.carry(stray.id);
  assert.ok(book.delta().find(({ insert }) => insert === " himself")?.attributes?.dropped);
});

test("typing that is rejected after the merge does not show again by being carried", async () => {
  const book = await meet("late", move, (book) => suggest(book, [{ retain: clause }, { insert: " himself" }], "Ben"));
  await reject(book, suggestionsIn(book));
  for (const stray of (await book.away()).strays) await book.carry(stray.id);
  assert.ok(book.delta().find(({ insert }) => insert === " himself")?.attributes?.dropped);
});

test("words that are added to a moved passage which was typed anew can be carried", async () => {
  const book = await meet(
    "anew",
    (book) => book.edit([{ retain: start.length }, { delete: passage.length }, { insert: `${passage} He hid.` }]),
    move,
  );
  await book.carry((await book.away()).strays.at(-1)!.id);
  assert.equal(copyIn(book), `${passage} He hid.`);
});

const strike =
  (at: number, length: number): Work =>
  async (book) => {
    await suggest(book, [{ retain: at }, { delete: length }], "Ann");
    await accept(book, suggestionsIn(book));
  };

test("the deletion of words that were hidden already is no stray", async () => {
  const { strays } = await (await meet("swept", cut, move, strike(clause, ", who took bribes,".length))).away();
  assert.deepEqual(strays, []);
});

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

knownBug("XG3", "moved: {", "a deletion whose words are also in a new sentence is no stray", async () => {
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
