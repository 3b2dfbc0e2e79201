# LP8: a rejected word came back inside a move

**Found by** the tester of the editor and its binding.

**How it showed.** Ben's suggested word was rejected, and got into the text within Ann's move.

**Cause.** The halves of a move were paired by equal text, and only if each had just one suggestion. Otherwise the move was a copy. The copy did not
have Ben's suggestion.

**Fix.** A suggested cut strikes its words under a name of their own, and the paste moves what has that name, with any suggestions on it. See [one
action, one verdict](../one-action-one-verdict.md).

**Cost.** None is known.

**Test.** `web/test/crossed-moves.test.ts`.
