# SY13: unsent deletions and repeated paragraphs were dropped after a discard

**Found by** the outside reviewer of 1.0's sync and recovery.

**How it showed.** A new paragraph "Yes." was lost since the book had another, and a deletion was not made.

**Cause.** An erased manuscript had a merge of its own, which only counted paragraphs.

**Fix.** It now takes the same replay as every other fallback; see SY7.

**Tests.** `TestUnsentEditsSurviveADiscard`.

**Cost.** None.

**Attacked.** A random test on a real server and laptops mixed restores, old disks, deletions, discards, imports, versions and images, in 3,600 runs. No unsent word was lost to a discard or a deletion.
