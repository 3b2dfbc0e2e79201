# LM1: clearing mixed formats wrote a million edits

**Found** by CI: a test of restores ran out of time under the race detector. At first that was taken for a busy machine.

**How it showed.** One patch takes bold and 450 comments off 2,400 letters, of which every other one is bold. Without the race detector
the test took 47 s and 4.4 GB, where it had taken 12 s and 0.8 GB.

**Cause.** The fix of EG14 leaves a mark out where it would change nothing. All of a format's marks shared one patch, so that was cut in
pieces wherever bold began or ended, and each comment was removed once for each piece.

**Fix.** Each mark has a patch of its own (`doing.format`). The test takes 11 s and 0.7 GB again.

**Test.** `TestAMarkIsRemovedInOneEditThoughAnotherComesAndGoesUnderIt` counts the edits.
