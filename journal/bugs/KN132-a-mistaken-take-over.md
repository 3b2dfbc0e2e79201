# KN132: a mistaken `--take-over` stopped a cluster that was alive

**Found by** a second reader of the fixes of 1.3. Those had caused it.

**How it showed.** A drill that was restored with the flag took the archive of an idle cluster. Release 1.2 refused that drill.

**Cause.** The flag had replaced the knock, since silence proves nothing. But an answer does.

**Fix.** A restored store needs both the flag and an unanswered knock. An answer takes the permission away for good, so the drill does not get in later either.
That now holds for `--replace-archive` too, which never knocked. The store knocks, and not the command, which may have read a copy of the archive or be unable to write.

**Cost.** The first start after a restore takes 4 s more.

**Test.** `TestAMistakenTakeOverIsRefusedWhileTheClusterAnswers`, `TestAnAnswerTakesTheOperatorsWordBack`.
