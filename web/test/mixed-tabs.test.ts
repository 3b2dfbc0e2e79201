// Tabs of release 1.0 and of this build, which share one laptop and so one engine.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Page } from "playwright-core";
import { eventually, Laptop, Server, sleep } from "./harness.js";
import { startSite } from "./site.js";

const [old, current] = ["/1.0.0", ""];
const site = await startSite();
let server: Server, ann: Laptop;
before(async () => {
  server = await new Server().start();
  ann = await Laptop.start(server, server.token("Ann"));
});
after(() => Promise.all([ann.kill(), server.kill()]));

async function openTab(release: string, name: string): Promise<Page> {
  const page = await ann.newPage();
  await page.goto(site);
  await page.evaluate(`(async () => {
    const { connect } = await import("${release}/browser.js");
    globalThis.stet = connect(${JSON.stringify({ url: ann.network.url, token: ann.token, database: name })});
    globalThis.book = await stet.open(${JSON.stringify(name)});
    globalThis.notices = [];
    book.on("notice", ({ kind }) => notices.push(kind));
  })()`);
  return page;
}

/** Types words that occur once each, at either end, and resolves with them when all are acknowledged. */
const type = (page: Page, prefix: string, count: number) =>
  page.evaluate<string[]>(`(async () => {
    const words = Array.from({ length: ${count} }, (_, i) => "${prefix}" + i);
    const edits = [];
    for (const [i, word] of words.entries()) {
      edits.push(book.insert(i % 2 ? 0 : book.length, word + " "));
      await new Promise((resolve) => setTimeout(resolve, 10));
    }
    await Promise.all(edits);
    return words;
  })()`);

for (const [order, releases] of Object.entries({
  "1.0, new, 1.0": [old, current, old, current],
  "new, 1.0, new": [current, old, current, old],
}))
  test(`no edit is lost or doubled as the engine passes from tab to tab: ${order}`, async () => {
    const tabs: Page[] = [];
    for (const release of releases) tabs.push(await openTab(release, order));
    const typed: string[] = [];
    for (let turn = 0; tabs.length > 1; turn++) {
      ann.network.online = turn === 1;
      const leader = tabs.shift()!;
      const typing = Promise.all(tabs.map((tab, i) => type(tab, `turn${turn}tab${i}word`, 60)));
      typed.push(...(await type(leader, `turn${turn}leader`, 20)));
      await leader.close();
      typed.push(...(await typing).flat());
    }
    ann.network.online = true;
    const [last] = tabs;
    await last.evaluate("book.saved()");
    const stored: { insert: string }[] = JSON.parse(await server.api("GET", order, "/content?format=delta"));
    const text = stored.map(({ insert }) => insert).join("");
    assert.deepEqual(text.trim().split(" ").sort(), typed.sort());
    assert.deepEqual(await last.evaluate("[book.text(), notices]"), [text, []]);
    await last.close();
    assert.deepEqual(ann.errors, []);
  });

for (const [what, leading, following] of [
  ["a new tab, by the engine of 1.0", old, current],
  ["a tab of 1.0, by the new engine", current, old],
]) {
  test(`every call is answered, and images are sent, for ${what}`, async () => {
    const [leader, tab] = [await openTab(leading, what), await openTab(following, what)];
    await leader.evaluate("book.close()");
    const src = await tab.evaluate<string>(`(async () => {
      const src = await book.addImage(new Blob(["GIF89a${what}"]));
      await book.insert(0, "\\ufffc", { atom: "image", "atom.src": src });
      await Promise.all([book.storage(), book.copies(), book.away(), book.keepOffline(), stet.list(), book.saved()]);
      await book.droppedAges?.();
      await book.close();
      await stet.leave(book.name);
      return src;
    })()`);
    await server.api("GET", what, `/images/${src.slice(-64)}`);
    await eventually(async () => assert.deepEqual(await tab.evaluate("stet.list()"), []));
    await Promise.all([leader.close(), tab.close()]);
  });

  test(`a change of engine that was missed is made up for, for ${what}`, async () => {
    const name = `missed for ${what}`;
    const [first, second] = [await openTab(following, name), await openTab(leading, name)];
    const stopped = await openTab(following, name);
    const tools = await ann.context.newCDPSession(stopped);
    await tools.send("Debugger.enable");
    const paused = new Promise((resolve) => tools.once("Debugger.paused", resolve));
    const pause = stopped.evaluate("debugger");
    await paused;
    await first.close();
    await second.evaluate(`book.insert(0, "theirs")`);
    await sleep(500);
    await tools.detach();
    await pause;
    await stopped.evaluate(`void book.insert(0, "mine")`);
    await eventually(async () => assert.match(await second.evaluate("book.text()"), /^(minetheirs|theirsmine)$/));
    await Promise.all([second.close(), stopped.close()]);
  });
}
