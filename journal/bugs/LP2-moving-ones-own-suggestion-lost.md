# LP2: moving one's own suggestion lost accepted words

**Found by** the tester of the editor and its binding.

**How it showed.** Ben accepted Ann's insertion while she cut and pasted it. Rejecting her paste lost the words.

**Cause.** Cutting one's own insertion deleted it, and the paste typed new words.

**Fix.** A suggested cut strikes its words under a name of their own, and the paste moves what has that name, with any suggestions on it. See [one
action, one verdict](../one-action-one-verdict.md).

**Cost.** One's own insertion stays struck if it is cut and never pasted.

**Test.** `web/test/crossed-moves.test.ts`.
