# BG3, BG4, BG5: a swap after a restart, or beside a twin

**Found by** somebody attacking the fix for KN10.

All were found by attacking the fix for [KN10](KN10-typing-at-a-paragraphs-end.md). The tests are in `internal/replica/ties_test.go`.

## BG3: a backup from before a restart and a swap made edits again

[EC2](EC2-a-backup-from-before-a-swap.md)'s padding was by the run that swapped. If an earlier run had typed the passage, that run's part of the stream was still
shorter, and the backup took its last edits for unsent. Now each edit that goes leaves, in its own place and by its own writer, a confirmation of the cut
that is held already. Test: `TestABackupFromBeforeARestartAndASwapDoublesNothing`. The audit makes no swaps, and its check of
grants would object to these confirmations.

## BG4: the service refused the edits that stayed

If the passage was all that one run wrote, its era went with it, and the next run's edit was two eras ahead. The laptop raised an alarm and took the fallback.
Such a passage is not swapped, so its tie stays ([BE4](BE4-ties-that-are-not-mended.md)). Test: `TestASwapNeverLeavesAnEraOut`.

## BG5 (partly open): twins lost the passage from the text, or doubled it without a notice

Two copies of one disk were both online, and one had swapped. They had different items under one writer and number, and each took the other's for its
own, by receipt or by echo. Now an echo must have the item's kind and stamp, and the laptop that swapped sends nothing beyond its first changed item until
that has come back. The twin that loses takes the fallback, with a notice, and the passage may then be there twice. It costs one round trip.
Test: `TestTwinsOfWhichOneHasSwappedKeepThePassage`.

**Still open.** The doubling: `TestTwinsOfWhichOneHasSwappedSendThePassageOnce`, marked as expected to fail. The twins have one paragraph in two forms, and
the fallback keeps both, marking one as recovered.

**Failed attempt.** The laptop kept its outbox from before the swap, and went back to that if it found its stream forked. This was run together with
[BG2](BG2-a-backup-lacked-a-swapped-passage.md)'s attempt, which lets the owner tell the twins' items apart. Of the test's 240 races, 222 had doubled the passage. Now 135 did,
and in 2 it was not in the text at all. Going back cannot help once the swapper has restarted or typed on, nor the twin that has not swapped. It was undone.
