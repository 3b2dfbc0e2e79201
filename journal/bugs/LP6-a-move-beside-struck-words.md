# LP6: a move beside struck words was a copy

**Found by** the tester of the editor and its binding.

**How it showed.** Accepting the move lost a co-editor's correction.

**Cause.** The halves of a move were paired by equal text, and only if each had just one suggestion. Otherwise the move was a copy. A struck neighbour
made the texts differ.

**Fix.** A suggested cut strikes its words under a name of their own, and the paste moves what has that name, with any suggestions on it. See [one
action, one verdict](../one-action-one-verdict.md).

**Cost.** None is known.

**Test.** Law 4 in `web/test/laws.test.ts`.
