# RF6: an accepted move leaves a reference with no note

**Found by** the tester of the clients. Release 1.2 has it too.

**How it shows.** With *Suggest* on, one writer cuts from the body, after a reference, into its note, and pastes that elsewhere. After *Accept all* the reference has no note, and the rest of the note is in the body.
With Backspace in place of the move, the note stays. A relative: cutting from before the reference to the note's end, pasting in place and accepting nests the note in an uncited one.

**Likely cause.** `sparingCitedNotes` in `suggestions/notes.ts` counts the note as staying, since some of its letters do, though its only marker is dropped.

**Open.** It was found too late for an attempt.

**Test.** "a note stays when a move of its first words is accepted", in `web/test/open-notes.test.ts`, is expected to fail.
