# RE7: connections could take all of `stet serve`'s descriptors

**Found by** the outside reviewer of 1.0's relay.

**How it showed.** Pebble panicked, or logged hundreds of megabytes.

**Cause.** Listeners accepted until nothing was left.

**Fix.** Every listener turns away a connection whose descriptor is among the highest (`tcp.Listen`), and Pebble's opens wait.

**Test.** `TestServeSurvivesMoreConnectionsThanItHasDescriptors`.

**Cost and limits.** Up to 4,096 descriptors are not available to connections.
