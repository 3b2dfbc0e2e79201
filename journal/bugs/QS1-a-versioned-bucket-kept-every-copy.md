# QS1: a versioned bucket kept every copy of a manifest

**Found by** the tester of the operator's tools. The second fix of [OT14](OT14-one-manifest-cost-everything.md) caused it.

**How it showed.** After a change of key, the unencrypted generation stayed for 195 s, against an `--erase-within` of 30 s.

**Cause.** The copy had one name, and so gained a version every 10 s. Deleting them all outlasted its deadline.

**Fix.** Each copy is named for its pass, and is deleted with its manifest.

**Test.** `TestALostOrRottenManifestCostsNothing` finds a copy by its pass. The tester's case was run again.
