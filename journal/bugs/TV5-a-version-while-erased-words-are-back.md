# TV5: a version that is made while erased words are back has them (open)

**Found by** the developer who fixed [TO8](TO8-an-erasure-just-after-a-restore.md), by reading.

**How it shows.** Words are typed and deleted after a backup, which is then restored, and the operator repeats the erasure. One laptop brings the words back, somebody exports the book, and a second laptop
brings the deletion. The export's version keeps the words, though no later version was to have them.

**Cause.** When the version is made, the service has never heard of the deletion. All is as if the first laptop had the whole of the lost log, and then the version must have those words.

**No fix is whole.** Take two histories that differ only in whether the second laptop holds that deletion. Until it returns, the service sees the same in both, and so does the same. In one, the version must have
the words, and in the other it must not. So either it can be read with them for a while, or no version is made from an erasure until every laptop is back, which refuses exports and named versions for two weeks.
On old disks that nobody has noticed, the service does not even know when to refuse.

**Tried.** Removing them afterwards: when a state from before the erasure is adopted and deletes anything, the versions from before that adoption go. The marked test passed. But where the second laptop had only mended
a typing slip, a version that had been named meanwhile was destroyed, which nothing can replace. The service cannot tell that deletion from the libel's. Removing only exports' versions would pass the test too,
refuse the files that are out, and leave the words in all the other versions. So it was not kept, and the guide says to erase once more.

**Test.** `TestNoVersionHasErasedWordsThatALaptopBroughtBackForAWhile`, in internal/backup, which is expected to fail.
