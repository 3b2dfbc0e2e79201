# BG2: a restored backup of a laptop's disk silently dropped a passage that it held

**Found by** somebody attacking the fix for KN10.

**How it showed.** A disk was backed up offline. The laptop made more edits, came back, swapped a tie, and died in mid-upload. The backup was restored, and
its passage was in neither the text nor a copy. There was no notice.

**Cause.** A swapped passage is sent last. The backup saw that the stream had gone beyond its outbox, and counted all of that as logged.

**Fix.** Where no checksum proves that its edits are logged, and the text lacks words that they typed, the laptop gives a notice and keeps a copy of its text.
It does not type them again: the log cannot tell them from words that were sent and then deleted, so any old backup would bring deleted text back.

**Test.** `TestABackupKeepsAPassageThatWasSwappedAndNeverSent` in `internal/replica` lets the disk die after each item.

**Cost.** The user must take the passage from the copy. A backup whose unsent words were later deleted or changed gives the notice too, and its copy has them. The texts are
compared by words, so a passage counts as there if a co-editor has put the same words in its place.

## Still open: the backup does not send the passage

`TestABackupSendsAPassageThatWasSwappedAndNeverSent` shows it, and is marked as expected to fail.

**Failed attempt.** The backup needs to know that a swap was begun and not finished. The ledger must stay as 1.0's laptops compute it, and the one thing there
that a laptop can set for this is its list of writers. So the swap's first confirmation was sent by a writer with a fixed nonce, and one more after the passage
by another. A backup that saw the first without the second made its edits again from there, by the fallback.

The passage was then never missing, where it had been at 28 points of death. But it was there twice at 12, between the passage and the closing mark. And the
ledger remembers only 8 writers of a laptop, of which each swap now took four. After a few ties, a backup that had simply been overtaken could no longer count
its edits as logged, and brought deleted text back: 491 characters became 1,174. That needs no death in mid-upload, so it is worse, and the attempt was undone.
`TestABackupFromBeforeSeveralSwapsBringsNoDeletedTextBack` keeps watch on that.

**What is left to try.** A push of several entries that the owner logs whole or not at all. A swap would then have to fit one window, with all that was typed after it.

**Since closed.** See [mending ties](../mending-ties.md).
