# TV1: sound versions and import records were disowned once the ledger forgot their term

**Found by** a tester of the fixes to versions, on real processes. [TO4](TO4-an-import-that-was-ahead-of-its-text.md)'s fix caused it.

**How it showed.** Files were imported and exported on old disks, before a laptop showed the loss. After 16 more owners and a cut, the export got 412, and a repeat of the import brought deleted words back.

**Cause.** Those entries are the log's own, but lie beyond what it shares with the lost one. Only their term shows that. Once it was forgotten, the ledger asked the lost log's terms, and said no.

**Fix.** Where the ledger has forgotten its own term at that index, the manuscript's file is asked, which keeps the last 100,000 terms. The place is disowned only if they show another term there.
The same holds for the place from which a base counts, when a record relies on that base.

Trusting whatever is forgotten would have been shorter, but brings TO4 back after 16 owners, as the second test shows. What the ledger tells laptops is unchanged.

**Tests.** `TestWhatWasSavedOnOldDisksCountsThoughItsTermIsForgotten` and `TestAnImportThatWasAheadOfABackupDoesNotCountOnceTermsAreForgotten`, in internal/backup.

**Cost.** A read of the manuscript for each such place. If a cut, backup or restore by 1.0 has dropped the old terms, nothing proves the place lost, and it is trusted.

**Attacked.** A tester reran the case on real processes. The export merged, and the repeat was refused. An import that was ahead of a restored backup still did not count.
