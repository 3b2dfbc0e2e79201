# BI3: a file that 1.0 had imported brought back deleted words

**Found by** somebody attacking the fix for FI3.

**How it showed.** 1.0 imported a file, and a co-editor deleted words that it had added. After the upgrade, its next import put
them back.

**Cause.** 1.0 kept the file's version in `FILE.stet`. The new command ignored that, and the service had no note of the import.

**Fix.** That record cannot tell the file from a second copy of the export ([FI3](FI3-a-second-copy-of-an-export.md)), so the
command asks once, and names both bases. Then the file is restamped and the record removed.

**Test.** `TestAFileThatReleaseOneImportedUndoesNoNewerWork`.

**Cost.** Each such file needs `--base` once.
