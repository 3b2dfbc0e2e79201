# EN6: two `EditTree` calls each wrote the same repair

**Found by** the outside reviewer of 1.0's engine.

**How it showed.** Plain text gained an empty first paragraph, and a missing cell gained two.

**Cause.** `blocks.Diff` put all repairs before any change.

**Fix.** As for [FI4](FI4-values-of-marks.md): a repair is written only if the change needs it.

**Test.** `TestTwoEditsOfATreeDoNotBothWriteItsRepairs`.

**Cost.** None beyond FI4.
