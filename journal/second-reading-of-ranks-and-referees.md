# A second reading of ranks and referees

The reader wrote none of these changes, and changed no product code.

| change | verdict |
| --- | --- |
| [A move succeeds another](ranking-moves.md) | Both judges follow docs/formats.md. Each now has `TestMovesRankByTheirListsOfSizes`, with ten contests worked out from those words. |
| Edits of 1.2 | They read as before. Its first range always ends after it starts (from reading its source), and a list of one size ranks as that size. The stored samples pass. No format guards the rule, so a hand-built old edit with such a range would now rank otherwise. |
| [QD14](bugs/QD14-revived-words-stray.md) | The measure was wrong: a word in a plain list loses its neighbours in the same histories. But the new test let moved words land on either side. It now also forbids straying unless the plain list strays with one fixed side, which holds for 2,000 seeds. The marked test and the row are gone. |
| The referee's excuse for footnotes | Too wide: it excused any absent letter, anywhere in the patch. Now the letter must be in a note that has a reference. With no excuse it would forbid LP16's rule, which seed 44 meets. It still cannot tell which wording of a note came back, and that hid [QR1](bugs/QR1-a-note-comes-back-in-an-earlier-wording.md), which has a marked test of its own. |
| The two Peritext stories | As strict. The readings are the same. The new line shows a cost: overlapping formats leave an unseen mark, even if they agree. |
| `TestThePlaceChangesOnlyOnceNoNodeHasTheOldOne` | As strict. It excuses only probes. The old node must return, since one of two is no majority. It does not check that nothing changes while that node is silent. |
| `TestRestoringAPartOfAThing…` | Three rows became real moves in `TestRestoringEitherEndOfAMovePutsItBack`, as strictly. Words that are deleted and typed again are no longer tied, as QG1 demands; ER8's row has what that costs old versions. The strike-and-copy row is a little weaker, since it lost its nearby edit. |
| `TestAComparisonAccountsForBothReadings…` | Stricter. It has 1.2's expectation, and forbids groups. |
| `TestNoNoteIsSavedAcrossAnotherServersCallOnItsThread` | As strict between servers: without the ordering by thread it failed 10 runs of 10. A reply that crosses a *laptop's* deletion is no longer withdrawn, and this test does not try one. |
| QJ1 | Its test had no running original, and never read the archive. `TestARehearsalNeverWritesTheRunningClustersArchive` has two real clusters, and restores all eight books. `TestNoNodeShipsToAPlaceThatNoWitnessHasAccepted` has the state that QJ2's fix keeps real nodes out of. Neither passes without the checks of trust in destination.go. |
