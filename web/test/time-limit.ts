// Ends a test file in which one test, or what comes between two, has taken too long. The test script loads this first.
// Node's own --test-timeout covers a whole file, and does not say which of its tests hung.

import { afterEach, beforeEach } from "node:test";

const isSlow = process.argv[1]?.includes("/test/slow/");
const minutes = (isSlow ? 15 : 5) * Number(process.env.STET_SCALE ?? 1);
let timer: ReturnType<typeof setTimeout> | undefined;

function watch(what: string): void {
  clearTimeout(timer);
  timer = setTimeout(() => {
    console.error(`${process.argv[1]}: ${what} has taken over ${minutes} minutes`);
    process.exit(1); // the harness then ends the processes that it started
  }, minutes * 60_000).unref();
}

// The runner's own process has no tests.
if (process.env.NODE_TEST_CONTEXT) {
  watch("setting up");
  beforeEach((t) => watch(`"${t.name}"`));
  afterEach((t) => watch(`what follows "${t.name}"`));
}
