# OT11: no archive was whole during a change

**Found by** the tester of the operator's tools.

**How it showed.** Midway through a rolling change of place, neither archive had the saved edits.

**Cause.** Each node wrote where its own flags said.

**Fix.** The store records the place and the keys. A node with other flags follows those, and fails the status, while it hears any node that has them. Then a new generation begins. See [one writer](../one-writer.md).

**Cost.** Each change uploads everything again, even to a copy of the archive.

**Test.** `TestThePlaceChangesOnlyOnceNoNodeHasTheOldOne`, `TestTheOldKeyRestoresEverythingUntilTheNewOneDoes`.

**A second fix.** Edits were still not archived during that upload. Two shippers cannot share a partition's marks, but a draft needs none. So the passes go on to the old place,
each partition fills a draft at the new, and the store changes over once all have one. `TestTheOldPlaceIsKeptUpUntilTheNewHasEverything`, `TestTheOldKeyRestoresNewEditsDuringAChange`.

**What cannot be fixed.** If every node restarts at once with new flags, as `stet serve` always does, the old place gets nothing more. Those disks and flags are just those of
a rehearsal on a copy, which must never write there ([OT3](OT3-copied-disk-wrote-the-archive.md)). A knock does not tell the two apart while the original is stopped. Nor may a key be used
that has been taken away. `TestALoneStoreKeepsItsOldPlaceUpDuringAChange` is expected to fail.

**Tried again.** We let a node trust the store's old place without a witness. The marked test still failed, since the node also needs a way to open a place and keys that it was not given.
We went no further, since that is just what a rehearsal must never do. Another flag could name the old place, but would not mend the default.
