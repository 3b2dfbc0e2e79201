# OT26: one pack cost the cluster's key

**Found by** the tester of the operator's tools.

**How it showed.** Every recovery was inexact, and the nightly backups were refused as another cluster's.

**Cause.** `--skip-damaged` dropped whole logs, named them as logs, and knew only of packs.

**Fix.** A damaged manifest or chapter costs its partition. A setting keeps its sound records. The partitions' copies of the key are archived too. Each warning says what users have lost.

**Cost.** None.

**Test.** `TestADamagedManifestCostsOnlyItsPartition`, `TestTheManuscriptsOfADamagedLogAreNamed`, `TestADamagedRevocationCostsNoOther`, `TestTheClustersKeyOutlastsItsSetting`.

**Not solved.** A lost manifest takes its books' names with it. A generation that 1.2 began has no copies of the key.
