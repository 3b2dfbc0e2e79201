# AC13, EN10: one offer could take 64 GB

**Found by** the outside reviewer of access and hostile input in 1.0.

**How it showed.** An offer of 14 MB, mostly padding, unpacked to 12 GB. `Verify` also took 48 s on 16,000 nested comments.

**Cause.** A decoder may allocate 1 KiB for each byte of input, and the text was loaded before anything was checked.

**Fix.** The text is loaded only after its ledger is attested, within 128 bytes for each unit of that ledger's weight, and at most
8 GiB (the heaviest honest book is charged 3.8). `Verify` visits each node of the formats once.

**Tests.** `TestAnOfferCannotTakeGigabytes`, `TestAnOfferDoesNotKillTheOwner`.

**Cost.** None for honest states. A writer who has first made the real manuscript heavy can still make an offer take as much as
such a manuscript does.

**Attacked.** By the late offer's road, which found BR2.
