# KN154: `TestSweep` once never saw the files shrink

**Found by** CI, once.

**How it showed.** The test gave up waiting for the files to have "shrunk and forgotten". With 70 ms between its writes, it failed in the same way at the first try.

**Cause.** In that run the tables had shrunk, but the files were about 1 kB over the test's bound of 1% above the live data. Each sweep adds some 200 bytes or more to Pebble's manifest,
and a slow run has more sweeps. The two databases' manifests had 52 kB; each could reach 64 kB, and the one before is kept too. CI's own files are gone, so that its failure was this one is inferred.

**Fix.** A manifest is replaced at 8 kB. The slowed test then passes, with its bound unchanged.

**Cost.** Manifests are rewritten more often on small stores. That was not timed.

**Test.** `TestManySweepsLeaveLittleBehind`.
