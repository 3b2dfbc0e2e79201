// Opens the full-size manuscript in the editor and types into it. `make bench-editor` runs it.
//
// Opening is from the start of navigation, in a newly started browser, to the end of the first frame that has the text.
// A keystroke is from the key event's time stamp to the end of the page thread's work on the first frame that has its
// change. `screen` is the browser's own figure up to presentation (Event Timing), which it rounds to 8 ms and which counts
// here as at least 16. Keys are sent open-loop, and with --suggest, in suggesting mode.
// `cpu` is the page thread's processor time for each key, all else that it did meanwhile included.

import assert from "node:assert/strict";
import { readdirSync, statSync } from "node:fs";
import { loadavg } from "node:os";
import { join } from "node:path";
import { parseArgs } from "node:util";
import type { Page } from "playwright-core";
import { length } from "../src/delta.js";
import { book, upload } from "./book.js";
import { bin, eventually, Laptop, newDir, seeded, Server, sleep } from "./harness.js";

const { values: flags } = parseArgs({
  options: {
    seed: { type: "string", default: String(Date.now() % 100_000) },
    marks: { type: "string", default: "history,visible" },
    keys: { type: "string", default: "500" },
    opens: { type: "string", default: "5" },
    suggest: { type: "boolean", default: false },
    thin: { type: "boolean", default: false }, // the server has an archive, so laptops hold no cold pins
    trace: { type: "boolean", default: false },
  },
});
const random = seeded(Number(flags.seed));

async function open(laptop: Laptop, name: string): Promise<[Page, number]> {
  const page = await laptop.newPage();
  await page.addInitScript(() => {
    // A timer would not do: the browser holds timers back while there is input.
    const { scheduler } = globalThis as unknown as { scheduler: { postTask(f: () => void, options: object): void } };
    const afterFrame = (f: () => void) =>
      requestAnimationFrame(() => scheduler.postTask(f, { priority: "user-blocking" }));
    const opened = new Promise((resolve) => {
      const observer = new MutationObserver(() => {
        if ((document.querySelector(".ProseMirror")?.childElementCount ?? 0) < 100) return;
        observer.disconnect();
        afterFrame(() => resolve(performance.now()));
      });
      observer.observe(document, { childList: true, subtree: true });
    });
    const [painted, shown] = [[] as number[], new Map<number, number>()];
    // A frame counts only if the key's change was in the editor when it began.
    const timeKey = ({ timeStamp, ctrlKey }: KeyboardEvent) => {
      const before = editor.state.doc;
      const wait = () =>
        requestAnimationFrame(() => {
          if (!ctrlKey && editor.state.doc === before) return void wait();
          scheduler.postTask(() => painted.push(performance.now() - timeStamp), { priority: "user-blocking" });
        });
      wait();
    };
    addEventListener("keydown", timeKey, true);
    new PerformanceObserver((list) => {
      for (const entry of list.getEntries()) if (entry.name === "keydown") shown.set(entry.startTime, entry.duration);
    }).observe({ type: "event", durationThreshold: 16 } as PerformanceObserverInit);
    Object.assign(globalThis, { opened, painted, shown });
  });
  await page.goto(laptop.link(name));
  return [page, Math.round(await page.evaluate("opened"))];
}

/** With --trace, leaves a file in out/ for the Performance panel of Chromium's developer tools. */
async function traced<T>(laptop: Laptop, name: string, work: () => Promise<T>): Promise<T> {
  if (!flags.trace) return work();
  const browser = laptop.context.browser()!;
  const categories = ["devtools.timeline", "toplevel", "blink", "cc", "input", "disabled-by-default-v8.cpu_profiler"];
  await browser.startTracing(undefined, { path: bin(`../out/trace-${name}.json`), categories });
  return work().finally(() => browser.stopTracing());
}

/** Selects the whole book and makes it bold, and returns the milliseconds until that is painted and until it is saved. */
async function formatAll(page: Page) {
  await page.keyboard.press("Control+a");
  await sleep(1000);
  await page.evaluate("painted.length = 0");
  const start = performance.now();
  await page.keyboard.press("Control+b");
  await page.evaluate(() => doc.saved());
  const saved = Math.round(performance.now() - start);
  await sleep(500);
  return { painted: Math.round(await page.evaluate("Math.max(...painted)")), saved };
}

function spread(values: number[]) {
  const sorted = values.toSorted((a, b) => a - b);
  const at = (share: number) => Math.round(10 * sorted[Math.ceil(share * sorted.length) - 1]) / 10;
  return { p50: at(0.5), p99: at(0.99), max: at(1) };
}

/** Types prose, with a slip now and then, at 15 keys a second, in five places. */
async function type(laptop: Laptop, page: Page) {
  const session = await laptop.context.newCDPSession(page);
  const prose = [..."It was a bright cold dsy\b\bay in Aprik\bl.\nThe clocks were striking, and nobody minded. "];
  await page.evaluate("painted.length = 0; shown.clear()");
  await session.send("Performance.enable", { timeDomain: "threadTicks" });
  const cpu = async () =>
    1000 * (await session.send("Performance.getMetrics")).metrics.find((m) => m.name === "ThreadTime")!.value;
  const [n, before] = [Number(flags.keys), await cpu()];
  for (let i = 0; i < n; i++) {
    if (i % Math.ceil(n / 5) === 0) {
      await page.evaluate(
        (at) =>
          void editor
            .chain()
            .focus(at % editor.state.doc.content.size)
            .run(),
        random(1 << 24),
      );
      await sleep(500);
    }
    const text = prose[i % prose.length];
    const special = {
      "\b": { key: "Backspace", windowsVirtualKeyCode: 8 },
      "\n": { key: "Enter", windowsVirtualKeyCode: 13, text: "\r" },
    }[text];
    for (const type of ["keyDown", "keyUp"] as const)
      void session.send("Input.dispatchKeyEvent", { type, ...(special ?? { key: text, text }) });
    await sleep(50 + random(34));
  }
  await sleep(500);
  const [painted, shown] = await page.evaluate<number[][]>("[painted, [...shown.values()]]");
  assert.equal(painted.length, n);
  return {
    ...spread(painted),
    screen: spread(painted.map((_, i) => shown[i] ?? 16)),
    cpu: Math.round(((await cpu()) - before) / n),
  };
}

const server = await new Server().start(...(flags.thin ? ["--archive", newDir()] : []));
for (const marks of flags.marks.split(",")) {
  const delta = book(Number(flags.seed), marks);
  const go = await upload(server, marks, delta);
  await server.cut(marks);

  const laptop = await Laptop.start(server, server.token("Ann"));
  let [page, first] = await open(laptop, marks);
  const opens: number[] = [];
  for (let i = 0; i < Number(flags.opens); i++) {
    await page.evaluate(() => Promise.all([doc.saved(), navigator.serviceWorker.ready]).then(() => {}));
    await sleep(i === 0 ? 5000 : 1000);
    await laptop.kill();
    await laptop.boot();
    await sleep(1500);
    [page, opens[i]] = await traced(laptop, `open-${marks}`, () => open(laptop, marks));
  }
  assert.deepEqual(await page.evaluate(() => doc.length), length(delta));
  if (flags.suggest) await page.getByRole("button", { name: "Suggest", exact: true }).click();
  await sleep(1000);
  const quiet = await traced(laptop, `keys-${marks}`, () => type(laptop, page));

  // A co-editor types and deletes ten times a second, and the server cuts every two seconds.
  let busy = true;
  const before = await page.evaluate(() => doc.status.cut);
  const repeat = async (pause: number, action: () => Promise<unknown>) => {
    while (busy) await action().then(() => sleep(pause));
  };
  const others = Promise.all([repeat(100, () => go.scribble(random(1e6))), repeat(2000, () => server.cut(marks))]);
  const cutting = await traced(laptop, `cuts-${marks}`, () => type(laptop, page));
  busy = false;
  await others;
  const check = () =>
    eventually(async () =>
      assert.ok(
        (await page.evaluate(() => JSON.stringify(doc.delta()))) === JSON.stringify((await go.read()).Replay),
        "wrong reading",
      ),
    );
  await check();
  const bold = await traced(laptop, `bold-${marks}`, () => formatAll(page));
  await check();
  const cuts = (await page.evaluate(() => doc.status.cut)) - before;
  assert.deepEqual(laptop.errors, []);
  const sizes = { characters: length(delta), runs: delta.length };
  console.log(
    JSON.stringify({
      marks,
      seed: flags.seed,
      ...sizes,
      first_open_ms: first,
      open_ms: opens,
      key_ms: quiet,
      key_ms_with_cuts: cutting,
      cuts,
      bold_all_ms: bold,
      load: Math.round(loadavg()[0]),
    }),
  );
  await Promise.all([laptop.kill(), go.kill()]);
}
await server.kill();

const app = join(import.meta.dirname, "../static/app");
const kB = (pattern: RegExp) =>
  Math.round(
    readdirSync(app).reduce((n, name) => n + (pattern.test(name) ? statSync(join(app, name)).size : 0), 0) / 1000,
  );
console.log(
  JSON.stringify({
    download_kB_gzipped: {
      engine: kB(/^(stet|worker)-/),
      editor: kB(/^(main|index|icon|service)/),
      fonts: kB(/-latin-wght/),
    },
  }),
);
