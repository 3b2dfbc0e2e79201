# AX2: a laptop could take another's replica id (partly still open)

**How it showed.** By reading: an id has 52 bits, so days of hashing find a nonce that gives a co-editor's, and with it that one's
stamps.

**Cause.** The owner checked only that the id followed from the laptop and the nonce.

**Fix.** It also refuses an id that the ledger remembers of any other laptop: those of its last eight runs, and of its last edit.
Older ids are not remembered. Doing so would change the ledger's encoding, which laptops of 1.0 must reproduce.

**Test.** `TestAReplicaIDThatAnotherLaptopHasUsedIsRefused`.

**Attacked.** With an id from nine runs ago, which is taken.

**Still open.** So is the id of a laptop whose row has been forgotten. `TestAReplicaIDIsRefusedThoughItsLaptopHasRestartedOftenSince` is
marked as expected to fail. An owner has only the ledger, and the older ids are only in the text. A longer id or a list of all of them
would change what laptops of 1.0 compute. Neither was built.

By reading, little is gained by it. A run that is forgotten writes no more, so all its edits are logged before the thief's, and a
duplicate of a stamp displaces nothing. Any writer can already log one stamp twice with its own ids, and replicas agree on what that
means (`TestTwoMarksWithOneStampReadAsInTheReplay`).
