# QG1, KN121: a restore guessed moves from equal words

**Found by** the tester of the fixes to files and versions.

**How it showed.** Bob deleted "very" in one paragraph, and typed it with a new sentence in another. Restoring a passage of the first took his sentence too.

**Cause.** A version was only text, so a move was guessed from words that went here and came there. Each paragraph that was tied so was reverted whole.

**Fix.** A version records its stored order, which no move changes. Two readings are compared in that order, and words that are in other pairs of paragraphs have moved. A suggested move is known by the id in its marks. A restore takes only the thing itself from the other paragraphs. A first line ties nothing now: the next line's marker belongs to its change. (Adding or dropping that marker after the restore was tried first, and restored other than what was shown.) New paragraphs beside a passage stay (part of KN121).

| option | why or why not |
| --- | --- |
| Longer runs of equal words | Still a guess. |
| Ask the present text which characters a slot holds | It cannot say where they were in the version, if they have moved twice or back. |
| An id for each character in a version | Exact, but cuts rename characters, so each version would need a pin. |
| **The stored order** | A few bytes for each move. |

The comparison in stored order is still one of words. In 1,500 random histories with six edits each and a fifth of the words alike, it missed a move in 2. The one that was looked at was of one word, and was shown and restored as two changes. At first, markers had a say in that comparison, and it failed at the 42nd history.

For KN121, demanding a change's id was rejected: it would stop every program that restores by positions.

**Cost.** About 12 bytes in each version for each move that the book has had. A comparison compares the texts once more if either has any.

**Tests.** `internal/versions/moves_test.go` and `web/test/whole-things.test.ts`. `TestAComparisonAccountsForBothReadingsAndEachChangeCanBeRestored` no longer believes the product's groups.

**KN121, built and undone.** Positions say nothing of what their program saw, so the only safe rule is to refuse a restore by positions alone that would delete anything. That spared the co-editor's word. It also failed
four tests of documented uses, among them `stet versions restore --passage`: nearly every restore of a reworded passage deletes something. The deleted words are in the version that the answer names, and a program that sends `changes` is safe.
