# TV4: a version in a backup by 1.0 can be ahead of its text (open)

**Found by** the developer who fixed [TO4](TO4-an-import-that-was-ahead-of-its-text.md), by reading.

**How it shows.** A file is exported, or imported with its version kept, while 1.0 makes a backup. The backup has the version, and a text from before it. After a restore, importing the file answers 200
and leaves out the words that the text lacks. The file still has them.

**Cause.** 1.0's versions name no place in the log. The backup holds just what it would if a co-editor had typed those words and deleted them before a cut.

**What was weighed, and not built.** Distrusting all such versions after a restore refuses every file that was out at the upgrade. Distrusting those dated near the backup's start rests on
clocks and a margin, and refuses sound files without proof, which is what [TV1](TV1-a-sound-record-was-disowned.md) was. That one is left to try. A new backup after the upgrade ends the risk.

**Test.** `TestAVersionOfReleaseOneThatIsAheadOfItsTextIsNoBase`, in internal/backup, which is expected to fail.
