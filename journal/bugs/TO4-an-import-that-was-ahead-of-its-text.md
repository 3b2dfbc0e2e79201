# TO4: a restored backup had an import's record without its text

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A file was imported while a backup was being made. After the restore the book lacked its changes. `stet import` of the same
file then succeeded and made none of them. The API refused the same body as a repeat, and left its changes out of one that was edited further.

**Cause.** A backup reads a manuscript's versions after its text. So it had the import's record, and its body as a version, and the missing
words passed for ones that a co-editor had deleted since. An export that was made during the backup did the same. It is [HU2](HU2-a-base-ahead-of-its-text.md) again, for versions.

**Fix.** Each version, and each fact that says that something was saved, names a place in the log. It counts only if the log has that place, or has adopted or merged a state
that has. An import's body has no place until its changes are saved. So all is as if the backup had ended before the import: the same body is imported afresh,
and a file that names a lost version is refused aloud. Such a version can still be listed, read and restored.

A backup that reads the text again until the versions stand still was not tried. It would not cover old disks.

**Tests.** `TestAnImportThatABackupHasOnlyTheRecordOfIsMadeAgain`, `TestAVersionThatIsAheadOfItsTextIsNoBase`, `TestAnImportThatWasAheadOfABackupCountsOnceALaptopBringsItBack`
and `TestCommentsThatABackupHasOnlyTheRecordOfAreStoredAgain`, in internal/backup and internal/api.

**Cost.** 32 bytes for each version, and about 100 for each import. What 1.0 has stored names no place, and so needs a rule of its own: [TV4](TV4-versions-of-1.0-name-no-place.md).

**Attacked.** A tester reran the case on real processes, and found two bugs that this fix caused, both now fixed. [TV1](TV1-a-sound-record-was-disowned.md): what is imported or exported on old disks, before the loss is noticed, is disowned once the ledger forgets its term. The export then gets 412, and a repeat of the import can bring deleted words back. [TV2](TV2-a-repeat-gave-a-version-that-was-no-base.md): if the server dies just after an import is saved, the repeat answers with a version that is no base. Versions and records held beside a server of 1.0, and through two restores, an adoption, 18 restarts and a discard.
