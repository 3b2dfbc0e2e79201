# HP12: an old FILE.stet vouched for the export of a version

**Found by** the tester of a publisher's backend.

**How it showed.** A version was exported over a file that had been imported. Importing it deleted all newer work.

**Cause.** Only `stet export` removed the record.

**Fix.** Both commands write through one function. That removes the record before the new file appears, so a crash in between is safe too.

**Cost.** None.

**Tests.** `TestTheExportOfAVersionDoesNotPassForTheFileThatItReplaces`.
