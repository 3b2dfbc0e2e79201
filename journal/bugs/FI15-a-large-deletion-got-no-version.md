# FI15: a large deletion could get no version

**Found by** the outside reviewer of 1.0's files, versions and backups.

**How it showed.** The whole book was deleted just after a version was erased, and joined the run whose version that was. And
1,900 characters on each side of a cut got none.

**Cause.** A run's version was made once only, and a cut forgot all runs.

**Fix.** Erasing any version ends all runs (see FI14). A run that is open at a cut is noted with its count, under its writer's
last stamp, which the ledger keeps. The writer's next run counts on from there unless typing came between. Its version is from
after the cut, since nothing earlier is left.

**Test.** `TestALargeDeletionAlwaysGetsAVersion`, `TestALargeDeletionGetsAVersionAfterOneVersionWasErased` and
`TestDeletionsAddUpOverCutsOnlyUntilTheWriterTypes`, in internal/api.

At first only parts of 200 characters or more counted across a cut, so 1 and 1,999 got no version. That threshold is gone, and the parts also add up
to half of the text: `TestDeletionsAddUpOverCutsHoweverSmallEachPart`. Open runs are forgotten apart from other notes, so they cannot push out what makes an
import happen once: `TestOpenRunsPushOutNoOtherNotes`, in internal/versions.

**Cost.** A cut reads the versions if some writer's first or last edit in its window is a deletion, and may append some 40 bytes to them.

**Attacked.** By reading only: runs across an erasure of versions or a discard, and which notes a rewrite forgets. Nothing came of it.
