# WD1, WD3: a base, or an import's record, was trusted though old disks had lost its text

**Found by** a developer who looked for more gaps like [TV1](TV1-a-sound-record-was-disowned.md)'s, with tests on a real server.

**How it showed.** A late state was merged, and became a base. The manuscript then went back to before that, unnoticed, and its versions did not. Days later, a second laptop with the same
state was told that it had been merged, and its saved word was gone (WD1). Likewise an import that the old disks had lost could not be made again: it counted as a repeat (WD3).

**Cause.** Both name the place in the log from which they are true. Once the ledger had forgotten the term there, it said that the log might have that place. Only places on an ended branch
were looked up further, and only for imports.

**Fix.** Both now ask the terms that the manuscript's file keeps. A merge also uses them to keep a sound base that the ledger alone would disown.

**Tests.** `TestABaseThatIsAheadOfOldDisksHidesNoWords`, in client; `TestAnImportThatIsAheadOfOldDisksDoesNotCountOnceTermsAreForgotten`, in internal/backup.

**Cost.** A merge makes one more pass over the log. An import reads the manuscript once more for each place that is forgotten. If 1.0 has dropped the old terms, the place is still trusted.

**Attacked,** for honest users only. After 22 restarts of the owner, a repeated import, a further one and a late laptop gave the same results as on the build before: with no restore,
after an adoption, and after a merge. Disks whose groups go back unequally were not tried.
