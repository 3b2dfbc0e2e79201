# TO8: an erasure that was repeated just after a restore did not hold

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A libel was typed, deleted and erased after the backup. The operator repeated the erasure after the restore, before any laptop had connected. One laptop
then brought the libel back, and the next its deletion. It stayed in an unlisted base for 30 days, and if it was long, in a listed version too.

**Cause.** An erasure notes the manuscript's branch ([BR3](BR3-erased-text-in-a-later-base.md)), but a manuscript that nobody had touched was still on the branch of the lost log. And the version from
before an adoption that takes much text away paid no heed to erasures.

**Fix.** The erasure first has the owner log the restore. All that a lost log has deleted was deleted before such an erasure, so no adoption on that branch gets a version.

The tester had also seen, by reading, that a fallback's version which is erased by its id would return after an adoption, since it was known by its index in the log. It is now also known by
its number in its laptop's stream.

While the first laptop's state is the text, the words are not deleted, and nothing tells them from any others. A version that is made just then has them, as does one from before a merge by
paragraphs that deletes them. The guide says to erase again in that case. That is open, as [TV5](TV5-a-version-while-erased-words-are-back.md).

**Tests.** `TestAnErasureJustAfterARestoreCoversTheLostLog`, in internal/backup, and `TestAnErasedVersionOfAFallbackStaysAwayIfThatIsLoggedAgain`, in internal/versions.

**Cost.** After an erasure, a large deletion in the lost log has no version. An owner of 1.0 does not log the restore early.

**Attacked.** A tester reran the case on real processes, with a short and a long libel, and it held. It did not cover old disks ([TV3](TV3-an-erasure-on-old-disks.md), now fixed): if the erasure came before the loss was noticed, the adoption kept the erased text in hidden bases, and so in backups. That was so before the fix.
