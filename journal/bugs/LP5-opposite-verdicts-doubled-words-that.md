# LP5: opposite verdicts doubled words that were moved twice

**Found by** the tester of the editor and its binding.

**How it showed.** A sentence was suggested to one place and then to another. Opposite verdicts left it twice.

**Cause.** The halves of a move were paired by equal text, and only if each had just one suggestion. Otherwise the move was a copy.

**Fix.** A suggested cut strikes its words under a name of their own, and the paste moves what has that name, with any suggestions on it. See [one
action, one verdict](../one-action-one-verdict.md).

**Cost.** None is known.

**Test.** Law 3 in `web/test/laws.test.ts`.
