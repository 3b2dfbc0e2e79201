# CB2: a log that had lost nothing seemed to lack an editor's edits

**Found by** somebody attacking the fix for HA2.

**How it showed.** In a random test of ledgers. An editor was retired, forgotten, came back and went again, and 127 others came and went after that. A laptop
that had been away all that time, without a pin, then found that "the service has gone back to an earlier state". A reader would give that notice. A writer
would fall back, and bring deleted paragraphs back.

**Cause.** [HA2](HA2-a-late-laptop-dropped-what-old-disks-had-lost.md)'s fix takes a missing row for lost if fewer than 128 follow its place. It found that place
by the ids of the rows before it. A laptop that has joined again has its old id in a later place, so too few rows were counted.

**Fix.** Only a row that has the same writer as before marks a place. A laptop that was forgotten starts a new one.

**Test.** `TestALogLacksNoEditsOfItsOwnPast`, in manuscriptlog.
