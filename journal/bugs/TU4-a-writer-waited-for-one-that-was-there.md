# TU4: after a loss, a writer waited for a laptop that was connected

**Found by** a developer, whose test for TO7 hung.

**How it showed.** Ann began a manuscript in the second in which a loss was reported. Ben then waited for her, though she was connected. Nothing was lost.

**Cause.** Nobody was awaited, so her ask was not noted. Her grant was not dated after the loss, so it did not show that the wait was over either.

**Fix.** An owner that lets a writer in because nobody is awaited remembers that the wait is over.
The fix for TQ3, made meanwhile, covers that second too, but not a loss that is dated far ahead.

**Test.** `TestNobodyWaitsForAWriterWhoHasJoinedSinceALoss`, in internal/backup.

**Cost.** None.

**Attacked.** On real processes, after two lost disks. In a new book and in two that only imports had written, a second writer saved after a restart, with the first away. A book whose laptop was away still waited.
Nothing was found. A grant in the very second of the loss was not forced.
