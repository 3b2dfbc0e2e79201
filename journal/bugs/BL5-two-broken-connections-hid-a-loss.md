# BL5: two broken connections hid a loss of saved edits

**Found by** somebody attacking the fix for RE2.

**How it showed.** The store went back to an old disk. The one laptop that could prove it lost its connection twice before its offer
began. No recovery followed. It fell back, which doubled a paragraph and brought a deleted one back.

**Cause.** [ST1](ST1-old-disks.md)'s fix asked a laptop for proof only twice. Since [RE2](RE2-offers-on-a-slow-uplink.md)'s, an offer
can wait for minutes behind another book's transfer.

**Fix.** Only a request that the laptop declines is counted. A leaving laptop of 1.0 does so by closing the channel, and the relay now
tells the owner that from the end of a connection.

**Tests.** `TestALaptopProvesALossThoughItsConnectionKeepsBreaking` and `TestALaptopThatDeclinesToProveALossIsAnsweredInTheEnd` in `client`.

**Cost.** One byte between nodes, which 1.0 ignores. Through a server of 1.0, such a leaving laptop waits until that is upgraded, or the loss is recovered.

**Attacked.** Closing a manuscript while its offer waits found [BX6](BX6-closing-a-manuscript-hid-a-loss.md).
