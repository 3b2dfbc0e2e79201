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

**Not solved.** What only the lost manifest had is lost with it. A generation that 1.2 began has no copies of the key.
