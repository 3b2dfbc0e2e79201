# ST19: a damaged node hung if the nodes that it had joined through were gone

**Found by** the outside reviewer of 1.0's store.

**How it showed.** It waited for ever, without a log line.

**Cause.** Its id and layout were only in the damaged database.

**Fix.** A repair carries them over, and they are also in a small file, `identity`.

**Test.** `TestADamagedNodeRepairsItselfWithoutItsJoinList`.
