# SY12: a deletion that was repeated after a restore did not hold

**Found by** the outside reviewer of 1.0's sync and recovery.

**How it showed.** The manuscript was newer than the backup, so the DELETE got 404, and a laptop then brought it back.

**Cause.** The owner logged no Erase for a name that did not exist.

**Fix.** In a cluster that has ever been restored it logs one all the same, for the comments too, and the answer is 204.

**Test.** `TestADeletionThatIsRepeatedAfterARestoreHolds`, in client.

**Cost.** In such a cluster, deleting a mistyped name succeeds, and that name must then be made by PUT or an import, like any
deleted one.

**Attacked.** A name that was deleted before the backup, and used again, found [HU5](HU5-a-late-book-under-a-deleted-name.md).
