# AU2: a deletion removed the next manuscript's images

**Found by** the outside audit of 1.0, on real processes.

**How it showed.** Images that were stored (204) under a name that had just been made again were gone.

**Cause.** The API removed the images after the owner had freed the name.

**Fix.** The owner's job removes them before it seals the deletion, and Create waits for that seal. So a new owner finishes what a
dead one began. The job looks at the images, checks that the manuscript is still deleted, and removes them conditionally, so a
stale owner removes nothing of a later manuscript.

**Test.** `TestADeletionSparesTheNextManuscriptsImages`, in internal/e2e; `TestALateClearingSparesTheNextManuscript`, in
internal/api.

**Cost.** A name is not free until the images are gone, which needs their groups of the store to be up.

**Attacked.** The owner was stopped between the file and the seal. The next finished the deletion unasked
(`TestTheNextOwnerFinishesADeletionThatHasReachedTheFile`).
