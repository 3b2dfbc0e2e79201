# QJ1: a rehearsal with its own archive wrote the real one

**Found by** the tester of the operator's tools. The first fix for OT11 had caused it.

**How it showed.** Copies of three disks were refused. One was given a new `--archive`, served, and shipped its deletions to the real archive.

**Cause.** A node followed any place that a running node was given, even one whose witness had refused it.

**Fix.** A node writes only to a place that some node's witness has accepted. See [one writer](../one-writer.md).

**Cost.** A rehearsal serves nothing until every running node has its own archive.

**Test.** `TestOneNodeWithANewArchiveDoesNotVouchForOldDisks`.
