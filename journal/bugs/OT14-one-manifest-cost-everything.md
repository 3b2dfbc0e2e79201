# OT14: one damaged manifest cost the whole archive

**Found by** the tester of the operator's tools.

**How it showed.** `--skip-damaged` restored nothing.

**Cause.** `--skip-damaged` dropped whole logs, named them as logs, and knew only of packs.

**Fix.** A damaged manifest or chapter costs its partition. A setting keeps its sound records. The partitions' copies of the key are archived too. Each warning says what users have lost.

**Cost.** None.

**Test.** `TestADamagedManifestCostsOnlyItsPartition`, `TestTheManuscriptsOfADamagedLogAreNamed`, `TestADamagedRevocationCostsNoOther`, `TestTheClustersKeyOutlastsItsSetting`.

**A second fix.** A lost manifest still took its partition's books, and their names. Each is now copied within 10 s, and `--skip-damaged` restores and names the books from that.
It costs a busy partition one upload in 10 s, where a copy in each pass would cost half as many requests again. Keeping the manifest before would be free, but could pass for the highest.
`TestTheCopyOfALostManifestRestoresAndNamesItsManuscripts`.

**A third fix, which replaces the second.** That copy lacked the last 10 s, and [filled a versioned bucket](QS1-a-versioned-bucket-kept-every-copy.md). Now each pass uploads its manifest under two names at once,
and every reader takes either. Nothing is lost, and no flag is needed. The timer, and the restore from an older manifest, are deleted.
It costs an upload and a deletion in each pass. `TestALostOrRottenManifestCostsNothing`.

A generation that 1.2 began has no copies of the key.
