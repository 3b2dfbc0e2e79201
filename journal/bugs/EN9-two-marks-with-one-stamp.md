# EN9: the engine and the replay read two marks with one stamp differently

**Found by** the outside reviewer of 1.0's engine.

**Cause.** A hostile laptop can write as an earlier replica again, from tick 1. The engine lets the first such mark in the log win. The
replay did not break the tie.

**Fix.** The replay breaks it by the order of the log, as the audit's already did. The engine's random histories no longer skip the case.

**Test.** `TestTwoMarksWithOneStampReadAsInTheReplay` in `internal/owner`.
