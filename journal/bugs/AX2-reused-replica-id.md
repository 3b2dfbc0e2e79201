# AX2: a laptop could take another's replica id

**How it showed.** By reading: an id has 52 bits, so days of hashing find a nonce that gives a co-editor's, and with it that one's
stamps.

**Cause.** The owner checked only that the id followed from the laptop and the nonce.

**Fix.** It also refuses an id that the ledger remembers of any other laptop: those of its last eight runs, and of its last edit.
Older ids are not remembered. Doing so would change the ledger's encoding, which laptops of 1.0 must reproduce.

**Test.** `TestAReplicaIDThatAnotherLaptopHasUsedIsRefused`.
