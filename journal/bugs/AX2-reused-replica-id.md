# AX2: a laptop could take another's replica id (partly still open)

**Found by** the outside reviewer who checked 1.0's own notes, as a lead without a test.

**How it showed.** By reading: an id has 52 bits, so days of hashing find a nonce that gives a co-editor's, and with it that one's
stamps.

**Cause.** The owner checked only that the id followed from the laptop and the nonce.

**Fix.** It also refuses an id that the ledger remembers of any other laptop: those of its last eight runs, and of its last edit.
Older ids are not remembered. Doing so would change the ledger's encoding, which laptops of 1.0 must reproduce.

**Test.** `TestAReplicaIDThatAnotherLaptopHasUsedIsRefused`.

**Attacked.** With an id from nine runs ago, which is taken.

**Still open.** So is the id of a laptop whose row has been forgotten. `TestAReplicaIDIsRefusedThoughItsLaptopHasRestartedOftenSince` is
marked as expected to fail. An owner has only the ledger, and the older ids are only in the text.

**A failed attempt** kept every id in the ledger. The marked test passed. But once one laptop had started twelve times and the book had been cut,
a new laptop with the real client of 1.0 never opened it, since 1.0 reads no row of over eight ids. On the unchanged server it opened at once.
A row would also grow with every start, for good. A longer id is no way out, as laptops of 1.0 compute their own.

**It breaks no promise.** A run starts only once all of its predecessor's edits are logged, and a laptop whose row is forgotten holds no
pin. So a forgotten id writes no more, and all that it wrote comes before the thief in the log, where the first use of a stamp wins. Nothing
grants access or names an author by a replica id. The thief can do only what its token lets it do under its own id.

`TestTheReplicaIDOfARunThatHasEndedIsOfNoUseToAThief` in `text` plays that at random. Laptops restart, stay away and go on naming their old
runs' characters, while a thief inserts, deletes and marks under those runs' stamps. No honest edit fails, and every replica reads as the replay does.

A complete refusal would make each owner load the text, or store every id for as long as its cut is pinned. That is more risk than the bug.

**Attacked again.** By reading. The argument holds. An id in use is among its laptop's last eight, a run's unsent edits come before the next run's, and authors are named by members. To take an id before its laptop does, a thief would have to know that one's nonce.

**A longer id, tried for 1.3 and undone.** With all 64 bits `TestFormatOfALocalLog` fails, since a laptop computes its ids again from stored nonces. So the unsent runs
of 1.2 would need the old rule beside the new one, and JSON could not carry an id as a number. That too is more risk than the bug.
