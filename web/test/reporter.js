// Node's own report, and why a test file has died. Of that, Node says only "test failed".
// The runner loads this before it can read TypeScript.

import { Readable } from "node:stream";
import { spec } from "node:test/reporters";

/** @typedef {AsyncIterable<import("node:test/reporters").TestEvent>} Events */

/**
 * Adds to such a file's error how its process ended, and the last that it printed as errors.
 * @param {Events} events
 * @returns {Events}
 */
async function* explained(events) {
  /** @type {Map<string, string>} */
  const printed = new Map();
  for await (const event of events) {
    const { type, data } = event;
    if (type === "test:stderr") printed.set(data.file, ((printed.get(data.file) ?? "") + data.message).slice(-2000));
    if (type === "test:fail" && "exitCode" in data.details.error) {
      const { exitCode, signal } = data.details.error;
      const why = `its process ended with ${signal ?? `status ${exitCode}`}\n${printed.get(data.file) ?? ""}`;
      data.details.error.cause = Object.assign(new Error(why), { stack: `Error: ${why}` });
    }
    yield event;
  }
}

/**
 * @param {Events} events
 * @returns {AsyncIterable<string>}
 */
export default async function* report(events) {
  yield* Readable.from(explained(events)).pipe(new spec());
}
