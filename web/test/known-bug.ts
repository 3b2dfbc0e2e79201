// Marks the tests that are expected to fail, because they show one of testdata/known-bugs.md.
// To see them fail, set STET_BUGS=1.

import { test, type TestContext, type TestOptions } from "node:test";
import { stripVTControlCharacters } from "node:util";

type Body = (t: TestContext) => unknown;
type Rest = [body: Body] | [options: TestOptions, body: Body];

function marked(always: boolean, bug: string, symptom: string, name: string, rest: Rest): void {
  const [options, body] = rest.length === 1 ? [{}, rest[0]] : rest;
  test(`${name} (known bug ${bug})`, options, async (t) => {
    if (process.env.STET_BUGS) return void (await body(t));
    try {
      await body(t);
    } catch (cause) {
      // Node colours an assertion's message on a terminal.
      if (stripVTControlCharacters(String(cause)).includes(symptom)) return t.diagnostic("failed, as expected");
      throw new Error(`the test of ${bug} failed, but not with ${JSON.stringify(symptom)}`, { cause });
    }
    if (always)
      throw new Error(`${bug} no longer shows. If it is fixed, take off this mark and its line in the known issues.`);
    t.diagnostic("did not show this time");
  });
}

/**
 * Stands in for `test`, for one that always fails with a message that contains `symptom`. Any other failure is an error,
 * since a broken setup shows nothing about the bug. So is a pass: the mark must come off.
 */
export const knownBug = (bug: string, symptom: string, name: string, ...rest: Rest): void =>
  marked(true, bug, symptom, name, rest);

/** The same, for a bug that shows only by chance. */
knownBug.sometimes = (bug: string, symptom: string, name: string, ...rest: Rest): void =>
  marked(false, bug, symptom, name, rest);
