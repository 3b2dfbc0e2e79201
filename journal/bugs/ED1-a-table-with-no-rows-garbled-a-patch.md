# ED1: a table with no rows left garbled an import or a restore

**Found** by random paths, while attacking [ED1's fix](ED1-a-restore-undid-work-beside-it.md): 2 of 20,000 restores did not give the version. Release 1.3 has it too.

**How it showed.** Two writers can delete all of a table's rows between them, which leaves only its end marker. If a file or a version then joined the paragraphs on either side, "fire!" became "fir!.".

**Cause.** `textdiff` divides a table into its rows, so that marker was in no unit. The two paragraphs passed for neighbours, and every position after the marker was off by one.

**Fix.** It is a unit of its own.

**Tests.** `TestAPatchIsRightAcrossATableThatHasNoRowsLeft`, `TestRestoringEveryChangeGivesTheVersionWhateverItsTablesAreLike`.
