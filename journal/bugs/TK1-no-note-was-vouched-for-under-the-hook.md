# TK1: under the access hook no note of leaving was vouched for

**Found by** a tester of the fix for [SX6](SX6-a-leaver-waited-for-another.md), on real processes.

**How it showed.** Ann's token had no grants, and the access hook let her write. She and Ben left, and a backup was restored. Ben waited for her until the recovery was ended, though she connected.

**Cause.** The server judged a note by the token alone. The hook's answers are kept for each channel, and a note has none.

**Fix.** It asks the hook about a note that is not vouched for yet. If the hook gives no answer, the pin is released all the same, but the note is not answered, so it comes again.

**Test.** `TestALaptopThatHasLeftDoesNotWaitForACoEditorWhomTheHookAllows`, in client.

**Cost.** A question to the hook for each such note, unless a recent answer is at hand. While the backend is down, the manuscript's name stays on the laptop.

**Attacked.** On real processes the case passes, also with the hook down after the restore. A plain note is vouched for within 5 s of the hook's return. But while the hook is down,
each unanswered note holds up the next, so a laptop's pins go at one in 10 s ([TR4](TR4-one-pin-in-ten-seconds-while-the-hook-was-down.md)). Such a note is now put off instead.
