# BG2: a restored backup of a laptop's disk silently dropped a passage that it held

**How it showed.** A disk was backed up offline. The laptop made more edits, came back, swapped a tie, and died in mid-upload. The backup was restored, and
its passage was in neither the text nor a copy. There was no notice.

**Cause.** A swapped passage is sent last. The backup saw that the stream had gone beyond its outbox, and counted all of that as logged.

**Fix.** Where no checksum proves that its edits are logged, and the text lacks words that they typed, the laptop gives a notice and keeps a copy of its text.
It does not type them again: the log cannot tell them from words that were sent and then deleted, so any old backup would bring deleted text back.

**Test.** `TestABackupKeepsAPassageThatWasSwappedAndNeverSent` in `internal/replica` lets the disk die after each item.

**Cost.** The user must take the passage from the copy. A backup whose unsent words were later deleted or changed gives the notice too, and its copy has them. The texts are
compared by words, so a passage counts as there if a co-editor has put the same words in its place.
