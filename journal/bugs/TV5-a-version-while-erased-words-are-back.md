# TV5: a version that is made while erased words are back has them (open)

**Found by** the developer who fixed [TO8](TO8-an-erasure-just-after-a-restore.md), by reading.

**How it shows.** Words are typed and deleted after a backup, which is then restored, and the operator repeats the erasure. One laptop brings the words back, somebody exports the book, and a second laptop
brings the deletion. The export's version keeps the words, though no later version was to have them.

**Cause.** When the version is made, the service has never heard of the deletion. All is as if the first laptop had the whole of the lost log, and then the version must have those words.

**What was weighed, and not built.** So they can only be removed afterwards. Erasing the versions again at each later adoption would destroy named ones, which cannot be replaced, and the bases
of files that are out, for deletions that may be harmless. Making no version during a recovery refuses the same work for two weeks. The guide says to erase once more.

**Test.** `TestNoVersionHasErasedWordsThatALaptopBroughtBackForAWhile`, in internal/backup, which is expected to fail.
