# BS2: a second `--trust-disk` on an old disk used the terms of the first again

**Found by** somebody attacking the fix for ST18, in the simulator.

**How it showed.** In the simulator, the absent node returned with other entries under the same terms. Nodes then gave different records for one log.

**Cause.** The new range of terms was the disk's own plus one, and an old or empty disk does not know of the first time.

**Fix.** The ranges follow the clock at the node's start (`newHistory`). With a clock that is behind, they rise by one, as before.

**Test.** `TestADiskIsTrustedTwice`.
