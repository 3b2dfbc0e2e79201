# SY5, AU10: a laptop that was leaving lost or doubled text after a restore

**Found by** 1.0's developers, whose notes admitted it. The outside reviewer of 1.0's sync and recovery showed it with a test.

**How it showed.** Its saved edits were missing for the whole recovery, and then came back doubled. If it held only others' edits,
it deleted them in silence.

**Cause.** It could not know whether its Leave had been logged, and so whether further states had kept its cut. So it never
offered.

**Fix.** The log now keeps that cut: a row of the service's takes over the leaver's pins until the next backup
(`owner/leavers.go`). The leaver goes on confirming cuts like any writer, and offers at once.

A "last call" at the recovery's end was considered, and not built: the edits would still be missing for 14 days, and the laptop
would have to be online at that minute.

**Tests.** `TestALeaverBringsItsEditsBackExactly`, `TestALeaverDoesNotDropWhatOnlyItHolds`,
`TestALeaversCutIsKeptUntilTheNextBackup`, `return_test.go` in `internal/e2e`, and `TestRandomRestoresAreExact`, which no longer
excuses leavers.

**Cost.** Up to one pin for each cut at which somebody left, imports included, until the next backup. If 1.0 wrote the lost log, a
further state may have to be merged by paragraphs.
