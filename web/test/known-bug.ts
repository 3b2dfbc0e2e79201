// Marks the tests that are expected to fail, because they show one of the README's known issues.
// To see them fail, set STET_BUGS=1.

import { test, type TestContext, type TestOptions } from "node:test";

type Body = (t: TestContext) => unknown;
type Rest = [body: Body] | [options: TestOptions, body: Body];

function marked(always: boolean, bug: string, name: string, rest: Rest) {
  const [options, body] = rest.length === 1 ? [{}, rest[0]] : rest;
  return test(`${name} (known bug ${bug})`, options, async (t) => {
    if (process.env.STET_BUGS) return void (await body(t));
    try {
      await body(t);
    } catch {
      return t.diagnostic("failed, as expected");
    }
    if (always)
      throw new Error(`${bug} no longer shows. If it is fixed, take off this mark and its line in the README.`);
    t.diagnostic("did not show this time");
  });
}

/** Stands in for `test`, for one that always fails. If it passes, that is an error: the mark must come off. */
export const knownBug = (bug: string, name: string, ...rest: Rest) => marked(true, bug, name, rest);

/** The same, for a bug that shows only by chance. */
knownBug.sometimes = (bug: string, name: string, ...rest: Rest) => marked(false, bug, name, rest);
