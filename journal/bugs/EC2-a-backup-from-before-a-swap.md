# EC2: a backup of a laptop's disk from before a swap made its offline edits again

**How it showed.** Found by attacking the fix for [KN10](KN10-typing-at-a-paragraphs-end.md). A laptop's disk was copied while it was offline. The laptop
came back, swapped a tie and saved everything. When the copy was restored, it took the fallback, and its words were there twice.

**Cause.** The copy's checksum no longer matches the log. It then counts its edits as logged only if the stream has gone beyond them,
and the swap had shortened the stream.

**Fix.** A swap ends with edits that change nothing, until the stream is longer than it was.

**Test.** `TestABackupOfTheDiskFromBeforeASwapDoublesNothing` in `internal/replica`.

**Cost.** About as many small edits as the passage had keystrokes. And if the real disk is destroyed before it has sent everything, the copy no longer
resumes exactly: it takes the fallback, or, if the stream has passed it, lacks the swapped passage. That passage was not yet saved, and
[the guarantees](../../docs/guarantees.md) give such an edit one copy.
