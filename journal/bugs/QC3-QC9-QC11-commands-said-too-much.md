# QC3, QC9, QC11: three commands said other than they had done

**Found by** the tester of the operator's tools.

**How it showed.** `--suggest` edited outright on a server of 1.1. Deleting a mistyped name printed "Deleted". A discard that got 429 had emptied the book.

**Cause.** An old server ignores an unknown option. Barring a name had the same answer as deleting a book. The quota was checked after the discard.

**Fix.** `Stet-Api` is now 2, and `--suggest` first asks for that. A deletion that only bars a name says so. The quota is checked before a discard. A server that dies between a discard and its restore still leaves the book empty until the command is repeated.

**Cost.** `stet import --suggest` of 1.3 is refused by a server of 1.2 too.

**Tests.** `TestAServerThatMayIgnoreSuggestGetsNoFile`, `TestDeletingANameThatIsNotThereSaysSo` and `TestACallThatMeetsALimitChangesNothing`.
