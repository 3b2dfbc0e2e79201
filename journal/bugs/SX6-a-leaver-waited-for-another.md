# SX6: a leaver waited for a co-editor who had left too

**Found by** the simulator.

**How it showed.** In 3 of 100,000 simulated runs (seeds 5660, 74766 and 91182, at the time), a laptop showed and saved nothing of a manuscript until the recovery
was ended. `stet recovery` listed nobody to wait for.

**Cause.** It had left, and waited for a co-editor who might hold its last edits ([AF3](AF3-a-leaver-reads-the-backup.md)). That one had joined after the backup, and had
left too. Its farewell found no pin to release, and so logged nothing. For the same reason a state that was adopted later could bring its pin back until the recovery's end.

**Fix.** During a recovery such a farewell is logged too, as a row that is gone, and an adoption logs it again. That needs a token that may write or comment, since it adds
a row. A farewell must not make a manuscript that the backup lacks. So the server then puts it off, and the laptop tries again after ever longer pauses.

**A slip.** The server first went by whether the manuscript was there in the owner's answer. But a co-editor's ask may have made it in the same commit, just after
the farewell (`-disaster restore`, seed 6594). It now looks for the row.

**Tests.** `TestALaptopThatHasLeftDoesNotWaitForACoEditorWhoHasLeftToo` in `client`, and `TestANoteThatIsPutOffIsSentAgainEverLessOften` in `internal/replica`.

**Cost.** Two entries for each such leaver. Up to 17 calls in 14 days for a note whose manuscript stays absent.

**Lost access.** A note that the server seals under a token that may write or comment now says so, and is as good as such a token from then on
(`TestALaptopThatHasLeftDoesNotWaitForACoEditorWhoHasLeftAndLostAccess`, and `TestOnlyASealedNoteIsVouchedFor` in `internal/protocol`). So a former writer who has hoarded notes can add
up to 128 gone rows to a manuscript during a recovery, and learn whether it is there yet. They can read and change no text.

**Long ledgers.** With 128 rows or more, a missing row may be a forgotten one, and adding those would push out rows that show what a log has lost. So a note now has the place at which
its laptop left, about 15 bytes, and gets a row if the log lacks that place (`TestALaptopThatHasLeftACrowdedBookDoesNotWaitForACoEditorWhoHasLeftToo`, and
`TestALongLedgerListsOnlyThoseWhoLeftInTheLostLog` in `internal/owner`).

**What is left.** The laptop still waits, as for an absent co-editor, in three cases. Nothing is lost, and ending the recovery ends the wait. This is still open, and breaks D51.

- The co-editor is of 1.0, and keeps no note. The service then hears just what it would if that laptop were away with the edits, so no fix is possible.
  `TestALaptopThatHasLeftDoesNotWaitForACoEditorWhoLeftUnderRelease1`, in `client`, is marked as a known bug.
- Its connection broke between its Leave and the sealing of its note, for which a leaving waits ([TK3](TK3-a-leaving-ended-before-its-note-was-sealed.md)), and it has lost its access since. Anybody with a token could make that note up.
- The ledger already has 128 rows that notes have added. Notes can be made up, so there must be some bound.

**Attacked.** On real processes, the wait ended at once for a leaver who had lost access, in a crowded book, and with both. A tester found two cases in which it did not. No note was vouched for if the leaver's access
came from the access hook (TK1). And a `Close` straight after `Leave` came before the note was sealed in four runs of four, so the second case above took no fault (TK3).
