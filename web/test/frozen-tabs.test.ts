// Tabs that are really frozen, or kept for the Back button, and a site's data that is cleared under them.

import assert from "node:assert/strict";
import { after, before, test, type TestContext } from "node:test";
import { textOf } from "../src/delta.js";
import { eventually, fetched, Network, newDir, seeded, Server } from "./harness.js";
import { connect } from "./package.js";
import { pick, seeds } from "./random.js";
import { RealBrowser, type RealTab } from "./real-tabs.js";
import { startSite } from "./site.js";

let server: Server;
before(async () => void (server = await new Server().start()));
after(() => server.kill());

/** Ann has a browser of her own, and Ben is always online. When she is offline, her site's files cannot be had either. */
async function begin(t: TestContext) {
  const name = crypto.randomUUID();
  const [browser, network] = await Promise.all([RealBrowser.start(), Network.to(server)]);
  const laptop = connect({ url: server.url, token: server.token("Ben"), database: newDir() });
  t.after(async () => {
    await Promise.all([browser.kill(), laptop.close()]);
    assert.deepEqual(browser.errors, []);
  });
  const ben = await fetched(laptop.open(name));
  await ben.insert(0, "It rained.").then(() => ben.saved());
  let hasFiles = true;
  const site = await startSite(() => (hasFiles ? undefined : (response) => response.destroy()));
  const [origin, options] = [new URL(site).origin, { url: network.url, token: server.token("Ann") }];
  const open = () => browser.open(site, options, name);
  const first = await open();
  await eventually(async () => assert.equal(await first.run(() => book.text()), "It rained."));
  return {
    ben,
    first,
    open,
    network,
    setOnline: (isOnline: boolean) => (network.online = hasFiles = isOnline),
    clear: (storageTypes: string) => first.send("Storage.clearDataForOrigin", { origin, storageTypes }),
    browser,
    origin,
    /** Waits until Ben and some tabs have one text, all saved, and returns that. */
    agree: (...tabs: RealTab[]) =>
      eventually(async () => {
        for (const tab of tabs)
          assert.deepEqual(await tab.run(() => [book.status.state, book.text()]), ["saved", ben.text()]);
        assert.equal(ben.status.state, "saved");
        return ben.text();
      }),
  };
}

const copiesIn = async (tab: RealTab) => (await tab.run(() => book.copies())).map(({ delta }) => textOf(delta));

const absences = {
  frozen: { go: (tab: RealTab) => tab.freeze(), come: (tab: RealTab) => tab.wake() },
  left: { go: (tab: RealTab) => tab.leave(), come: async (tab: RealTab) => assert.ok(await tab.back(), "not kept") },
};

for (const [how, { go, come }] of Object.entries(absences)) {
  test(`a lone tab that was ${how} goes on offline, with its co-editor's last words and its undo`, async (t) => {
    const { ben, first, setOnline, agree } = await begin(t);
    await first.write("never");
    await agree(first);
    await ben.insert(ben.length, " The wind rose.");
    await eventually(async () => assert.match(await first.run(() => book.text()), /wind/));
    await go(first);
    setOnline(false);
    await come(first);
    await first.write("cold", 3);
    await first.run(() => book.insert(0, "Undone. ").then(() => book.undo()));
    setOnline(true);
    assert.equal(await agree(first), "It never rained. The cold wind rose.");
    await first.run(() => book.undo().then(() => book.undo()));
    assert.equal(await agree(first), "It rained. The wind rose.");
    assert.deepEqual([first.notices, await copiesIn(first)], [[], []]);
  });

  test(`tabs that are ${how} in turn hold up no other, and their first keys are merged exactly`, async (t) => {
    const { first, open, network, agree } = await begin(t);
    const second = await open();
    network.online = false;
    for (const [away, other, n] of [
      [second, first, 1],
      [first, second, 2],
      [second, first, 3],
    ] as const) {
      await go(away);
      await other.write(`other${n}`);
      await (how === "left" ? away.back() : away.wake());
      await away.write(`back${n}`);
    }
    network.online = true;
    const words = (await agree(first, second)).split(" ").sort();
    assert.deepEqual(words, ["It", "back1", "back2", "back3", "other1", "other2", "other3", "rained."]);
    assert.deepEqual([first.notices, second.notices, await copiesIn(first)], [[], [], []]);
  });
}

test("a key that comes after Back, before any engine has answered, is merged exactly", async (t) => {
  const { first, open, agree } = await begin(t);
  const second = await open();
  await second.run(() => addEventListener("pageshow", () => void book.insert(9, " hard")));
  await second.leave();
  await first.write("never");
  // The engine lets a manuscript be discarded only once it has ended that session.
  await first.run(() => book.saved().then(() => book.close()));
  await eventually(() => first.run(() => stet.discard(book.name)));
  await first.run(() => stet.open(book.name).then((again) => again.saved()));
  assert.ok(await second.back());
  assert.equal(await agree(second), "It never rained hard.");
  assert.deepEqual([second.notices, await copiesIn(second)], [[], []]);
});

for (const what of ["indexeddb", "all"]) {
  test(`a frozen tab stores its unsent edits again after a clearing of ${what}`, async (t) => {
    const { first, open, network, clear, agree } = await begin(t);
    network.online = false;
    await first.write("never");
    await first.freeze();
    await clear(what);
    await first.wake();
    await first.write("really", 1);
    await first.close();
    network.online = true;
    assert.equal(await agree(await open()), "It never really rained.");
  });

  test(`a frozen tab keeps a copy of its unsent edits if another has begun anew after a clearing of ${what}`, async (t) => {
    const { first, open, network, clear, agree } = await begin(t);
    network.online = false;
    await first.write("never");
    await first.freeze();
    await clear(what);
    network.online = true;
    const second = await open();
    await agree(second);
    await second.write("often");
    await first.wake();
    assert.equal(await agree(first, second), "It often rained.");
    assert.deepEqual(await copiesIn(first), ["It never rained."]);
    assert.match(first.notices.find(({ kind }) => kind === "fallback")!.message, /cleared/);
  });
}

test("a clearing in the middle of a commit stops no saving", async (t) => {
  const { first, clear, agree } = await begin(t);
  for (let round = 0; round < 5; round++) {
    await first.run(`globalThis.goesOn = true, globalThis.typed ??= 0, globalThis.typing = (async () => {
      while (goesOn) await (typed++, book.insert(0, "x").catch(() => {}));
    })(), undefined`);
    await clear("indexeddb");
    await first.run("goesOn = false");
    await agree(first);
  }
  assert.equal(await agree(first), `${"x".repeat(Number(await first.run("typed")))}It rained.`);
});

test("tabs from before and after a clearing share one engine, and each can take it over", async (t) => {
  const { first, open, network, clear, agree } = await begin(t);
  await clear("all");
  await first.write("a");
  const second = await open();
  network.online = false;
  await Promise.all([first.write("b", 1), second.write("z", 1)]);
  await first.freeze();
  await second.write("c");
  await first.wake();
  await first.write("d");
  await second.close();
  await first.write("e");
  await first.close();
  network.online = true;
  const last = await open();
  assert.match(await agree(last), /^It e d c a (b z|z b) rained\.$/);
  assert.deepEqual(await copiesIn(last), []);
});

for (const seed of seeds(4)) {
  const isSound = seed % 2 === 0;
  test(`each acknowledged word is there once, whatever befalls the tabs and a ${isSound ? "sound" : "bad"} disk, seed ${seed}`, async (t) => {
    const { ben, first, open, network, agree, browser, origin } = await begin(t);
    const below = seeded(seed);
    const [all, tabs, story] = [[first], [first], [] as string[]];
    let count = 0;
    const word = () => `w${++count}`;
    const setQuota = (tab: RealTab, quotaSize?: number) =>
      tab.send("Storage.overrideQuotaForOrigin", { origin, quotaSize });
    const comeBack = (tab: RealTab) => (tab.state === "frozen" ? tab.wake() : tab.back());
    async function addTab() {
      if (tabs.length < 3) all.push(tabs[tabs.push(await open()) - 1]);
    }
    const steps: Record<string, (tab: RealTab) => unknown> = {
      write: (tab) => tab.write(word(), below(100)),
      freeze: (tab) => tab.freeze(),
      leave: (tab) => tab.leave(),
      close: (tab) => tabs.length > 1 && tabs.splice(tabs.indexOf(tab), 1)[0].close(),
      open: addTab,
      network: () => (network.online = below(2) === 0),
      "co-editor": () => ben.insert(3, "ben ").then(() => ben.saved()),
    };
    // Unsent edits outlast a clearing only in a page that is open, so this one stays until it has written again.
    const faults: typeof steps = {
      async clear(tab) {
        await tab.write(word(), below(100));
        await tab.send("Storage.clearDataForOrigin", { origin, storageTypes: pick(below, ["all", "indexeddb"]) });
        await tab.write(word(), below(100));
      },
      async fill(tab) {
        await setQuota(tab, 1);
        for (const each of tabs) if (each.state === "awake") await each.type(word(), below(100));
        if (below(2)) await tab.freeze();
        await setQuota(tab);
      },
    };
    const choices = Object.entries(isSound ? steps : { ...steps, ...faults });
    try {
      for (let step = 0; step < 30; step++) {
        const [tab, [what, act]] = [pick(below, tabs), pick(below, choices)];
        story.push(`${all.indexOf(tab)} ${tab.state === "awake" ? what : "returns"}`);
        if (tab.state !== "awake") await comeBack(tab);
        else await tab.type(word(), below(100)).then(() => act(tab));
        if (tab.state === "awake" && tabs.includes(tab)) await tab.type(word(), below(100));
      }
      network.online = true;
      for (const tab of tabs) if (tab.state !== "awake") await comeBack(tab);
      const found = (await agree(...tabs)).split(/\s/);
      const times = (word: string) => found.filter((each) => each === word).length;
      const acknowledged = all.flatMap((tab) => [...tab.acknowledged]);
      const fallbacks = all.flatMap(({ notices }) => notices.filter(({ kind }) => kind === "fallback"));
      if (isSound) assert.deepEqual([all.flatMap(({ notices }) => notices), await copiesIn(tabs[0])], [[], []]);
      // Only the fallback, which says so, may have a paragraph twice.
      const wrong = acknowledged.filter((word) => (fallbacks.length > 0 ? times(word) < 1 : times(word) !== 1));
      assert.deepEqual(wrong, []);
      t.diagnostic(`${acknowledged.length} of ${count} words acknowledged, ${fallbacks.length} fallbacks`);
    } catch (error) {
      t.diagnostic(`${story.join(", ")}; ${JSON.stringify([browser.errors, all.map(({ notices }) => notices)])}`);
      throw error;
    }
  });
}
