# EC2: a backup of a laptop's disk from before a swap made its offline edits again

**Found by** somebody attacking the fix for KN10.

**How it showed.** Found by attacking the fix for [KN10](KN10-typing-at-a-paragraphs-end.md). A laptop's disk was copied while it was offline. The laptop
came back, swapped a tie and saved everything. When the copy was restored, it took the fallback, and its words were there twice.

**Cause.** The copy's checksum no longer matches the log. It then counts its edits as logged only if the stream has gone beyond them,
and the swap had shortened the stream.

**Fix.** Each edit that a swap takes out leaves an item that changes nothing, so the stream never gets shorter.

**Test.** `TestABackupOfTheDiskFromBeforeASwapDoublesNothing` in `internal/replica`.

**Cost.** As many empty entries as the passage had keystrokes.

**Attacked.** The first fix padded the stream's end. That failed after a restart ([BG3](BG3-BG5-a-swap-after-a-restart-or-beside-a-twin.md)), and a
backup could silently lack the passage ([BG2](BG2-a-backup-lacked-a-swapped-passage.md)).
