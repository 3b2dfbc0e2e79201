# OT15: books went back unnamed

**Found by** the tester of the operator's tools.

**How it showed.** A damaged partition's log was named, but not its books.

**Cause.** `--skip-damaged` dropped whole logs, named them as logs, and knew only of packs.

**Fix.** A damaged manifest or chapter costs its partition. A setting keeps its sound records. The partitions' copies of the key are archived too. Each warning says what users have lost.

**Cost.** None.

**Test.** `TestADamagedManifestCostsOnlyItsPartition`, `TestTheManuscriptsOfADamagedLogAreNamed`, `TestADamagedRevocationCostsNoOther`, `TestTheClustersKeyOutlastsItsSetting`.

**Not solved.** A lost manifest takes its books' names with it. A generation that 1.2 began has no copies of the key.
