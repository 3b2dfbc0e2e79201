# QJ9: a cut that was under way made versions of erased words

**Found by** the tester of the operator's tools.

**How it showed.** After `stet versions erase --all` had succeeded, new `deletion` versions served the words.

**Cause.** The erasure noted each writer's last edit. A cut that had read the log earlier lacked that edit, and so saw no erasure.

**Fix.** The erasure also records the place that the log had reached. A reading of the log that ends before it gives no version.

**Cost.** 32 bytes in the versions of a manuscript that has had an erasure.

**Test.** `TestALogThatWasReadBeforeAnErasureGivesNoVersion`.
