# AU16: a killed server left half an import, and repeating it was refused

**Found by** the outside audit of 1.0, on real processes.

**How it showed.** A server died during an import of 3.3 MB. The repeat got 412, or 428 for a new manuscript.

**Cause.** The repeat took the first part for a co-editor's change.

**Fix.** With [AU3](AU3-a-repeated-import.md)'s record, a repeat works out again what the attempt set out to do. If nobody else
has edited, it makes the rest. Otherwise it retraces the attempt's edits as far as the ledger says they were saved, and merges from there.

**Test.** `TestAnInterruptedImportCanBeFinished`, `TestARepeatAfterAnAttemptWasCutShort`,
`TestAnImportThatIsInterruptedAtRandomCanBeRepeated`.

**Cost.** Readers see the half until the repeat.

**Attacked.** A book with a history found [BI8](BI8-half-an-import-in-a-book-with-a-history.md).
