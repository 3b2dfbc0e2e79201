# HV1: a deletion that a restore had undone took the words that were saved afterwards

**Found by** a fresh reader who was hunting for bugs.

**How it showed.** A book was deleted after the backup, and its name used again. The restore brought it back, and Ann wrote on in it. After
a second restore, a laptop of the next book was adopted first. Ann's saved words were then only in her laptop's copy. She was told that the
service had gone back, or that the book had been deleted. Random runs had shown this, and had been excused.

**Cause.** A laptop took any log with a higher count of deletions to have deleted its text. Counts say nothing across a fork.

**Fix.** `Ledger.Deletes`. The text is deleted if the log descends from it, or has itself made a deletion that the laptop has not seen. If the
deletion has come only with an adopted state, the laptop falls back as from any lost log.

**Tests.** `TestADeletionThatWasUndoneTakesNoLaterWords` and `TestAnAdoptedDeletionHoldsForTheLogThatMadeIt`, in client.

**Cost.** After two disasters, a book that was deleted after the backup can come back, marked, in the next book of its name. A restore undoes
such deletions anyway, and one that the operator repeats holds. What is left is [HV5](HV5-a-deletion-in-a-backup-takes-later-words.md).

**Attacked.** With ledgers that have forgotten their terms, the fix failed: [HA5](HA5-hv1-came-back-once-a-term-was-forgotten.md).
