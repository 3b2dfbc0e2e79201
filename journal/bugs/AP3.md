# AP3: a name that was made again kept its deletion's revision

**Found by** the tester of the HTTP API, and the checker of clients' requests as RN5.

**How it showed.** The feed said "7, deleted" and then "7, there", which a follower must ignore.

**Cause.** Making a manuscript is not among the changes that a ledger notes, and cannot be, since laptops hash ledgers.

**Fix.** A manuscript that exists has at least the revision after its last erasure. So a new one has 1, and not 0.

**Cost.** None.

**Test.** `TestANameThatIsMadeHasAHigherRevision`.
