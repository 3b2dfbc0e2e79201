# XG4: odd Word files that WB7's fix read worse

**Found by** a tester who attacked the fixes of WB7, WB9 and WB10, on real processes.

**How it showed.** With XML written by hand: a link that had its fragment already got it twice, a `\l` between escaped quotes in a tooltip became a fragment,
and the paragraphs of a text box in a formula ran together after a false tab. Also, and before that fix too, a formula outside any paragraph was dropped and not listed.

**Cause.** `linkField` did not know `\"`, `formula` had no cases for paragraphs, and `blocks` had none for a formula.

**Fix.** They have now. An address that has a fragment keeps it, and a formula outside a paragraph becomes one.

**Test.** The last four cases of `TestWordsOtherSpellingsOfListsChangesAndLinksAreKept`.

**Attacked.** A tester who had not written the fix imported 20 more hand-written files. A tracked deletion or move around a formula that is outside any paragraph is read as plain text, and that is not listed (YC3).
Such a formula was dropped before, and YC3's page has the fix. Words that follow a text box within a formula still run on from its last line.
