# TV4: a version in a backup by 1.0 could be ahead of its text

**Found by** the developer who fixed [TO4](TO4-an-import-that-was-ahead-of-its-text.md), by reading.

**How it showed.** A file was exported, or imported with its version kept, while 1.0 made a backup. The backup had the version, and a text from before it. After a restore, importing the file answered 200
and left out the words that the text lacked.

**Cause.** 1.0's versions name no place in the log. But for their dates, the backup holds just what it would if a co-editor had typed those words and deleted them before a cut.

**Fix.** A restore gives a place to each such version that is dated from five minutes before the backup's start on (`internal/versions/unplaced.go`). Two of those minutes are 1.0's limit on an import, and three are for clocks.
The date only raises the doubt. If the restored log shows the version's text at some entry, that is its place. Otherwise it is no base, and its file gets 412, until the manuscript is exported with that text again.
It can still be listed, read and restored.

**Tests.** `TestAVersionOfReleaseOneThatIsAheadOfItsTextIsNoBase`, and `TestASoundVersionOfReleaseOneIsABaseAfterARestore`, which also repeats a restore that broke off; in internal/backup.

**Cost.** A replay of each such manuscript in the restore. A sound file from those minutes is refused if the log cannot show its version: a cut came between, or it is the body of an import that was merged.

**What is left.** A restore that 1.0 makes, words that are put back by a version dated just before the backup's start (see below), and a version whose date is wrong by more than the margin. Without the date nothing tells it from a sound one, and doubting every version from before the last cut would refuse nearly every file
that was out at the upgrade. `TestAVersionOfReleaseOneThatIsAheadIsNoBaseThoughItsClockWasSlow` is expected to fail. A new backup after the upgrade ends the risk.

**Attacked.** On real processes, with backups by 1.0. The version that was ahead gets 412, sound ones merge, and a restore that was killed again and again finished. One case remains with right clocks (XB3): if the words had been
typed, deleted, and put back during the backup, the log shows the version's text from before the deletion, and the import succeeds without them. The fix also refuses a file whose words a laptop has brought back, which merged before.
And 1,200 formatting edits in a book of 100,000 marks made a restore take a minute, not 2 s, on a busy machine; in one run of two the search timed out, and a sound file was refused.

**Second fix (XB3).** A version that is dated after the backup's start counts only if the restored log *ends* with its text. `TestAVersionOfReleaseOneIsNoBaseJustBecauseItsTextWasThereBefore` shows it, and the tester's
case now gets 412 on real processes. It costs a refusal if a sound file was exported during the backup, and the book was edited before the backup read it. A version that is dated up to the backup's first second
(by a slow clock, or as the body of an import that was under way) is still placed at any entry: otherwise every file from those five minutes would be refused after one edit.
The refusal after a laptop's return and the slow search are left as costs, in the changelog. The first would take a search of each adopted log, and the second a digest that follows each edit.

**Attacked again.** On real processes, with backups by 1.0. XB3's case gets 412, and files from before the backup, or of a book that nobody edited afterwards, merge. The refusal named above does happen, to a file that merged before (YB3).
No import succeeded without its words.

**Closed in 1.2, by a rule with no dates.** It was first called closed because [1.0 restores nothing any more](../one-full-stop.md), but its backups remain, and so do the stores that it has restored.
Now a version with no place is a base only in a log that has never gone back, which the ledger's branch tells (`Set.Since`). The margin, the replay during a restore and its time limit are deleted.

| option | cures | refuses needlessly |
| --- | --- | --- |
| dates, as above | not a wrong clock, old disks, or a restore by 1.0 | files from five minutes before the backup on |
| a restore of format 3 doubts every such version | not old disks, or a restore before the upgrade | 1.0's files, after such a restore |
| **the import doubts them in any restored log** | all of those | 1.0's files, after any restore or loss, even one from before their export |

The cost ends when 1.0's versions expire, in 30 days by default. A file is not refused if the text is still the same, or was exported again while it was.
`TestAVersionOfReleaseOneThatIsAheadOfItsTextIsNoBase` now has the slow clock too. `TestAVersionOfReleaseOneIsABaseUntilARestore` shows the cost, and replaces the test of sound versions.
