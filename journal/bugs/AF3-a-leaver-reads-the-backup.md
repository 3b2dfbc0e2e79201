# AF3: a laptop that had left reads the backup, without its own last edits

**Still open.** No fix has been built.

**How it showed.** The audit's `restore-leavers`, seed 211: "a laptop does not show its own acknowledged edit". The laptop had left a
manuscript 1.6 s before the cluster was lost. It opened it again, and first synced 1.4 s after the restore. That view lacked 43 of its
own saved letters. None was lost in the end. An earlier run, with seed 5, had the same line.

**Cause.** A laptop that has left has no copy, so it is a newcomer. A newcomer reads the restored backup until a state is adopted.

**A fix to try.** The note that a laptop keeps of its leaving ([RC1](RC1-a-restore-brings-back-leavers-pins.md)) could say where in the log it left.
Its next first sync would then wait until the service has that place, or the recovery ends. If nobody brings the place back, that is a long wait.

**Test.** `TestALaptopThatHasLeftDoesNotSyncWithoutItsOwnEdits` in `client`, which is expected to fail.
