# XA5: an old disk can undo a move that only an absent node knows of

**Found by** the developer who fixed [WA2](WA2-an-old-disk-revived-a-moved-group.md), in the simulator. It has not been shown on real processes.

**How it shows.** A group of A, B and C moves from A to a new node, X, while B is down. A's disk is then replaced, with B still down. Later B returns, C starts on a disk from
before the move, and X is away. A, B and C go on from their old state, without what C and X had confirmed.

**Cause.** Of the three, B never heard of the move, and A and C have forgotten it. The guard lets one node outside the members stay silent.

**Failed attempt.** At first it let none. That stopped this case, but store seed 3642 then never came back: a node had been added and not yet started, when the power failed and one disk was damaged.
The simulator's operator starts a node once adding it has succeeded, which took the waiting group. To A, B and C the two histories look the same: one blank disk, two that agree, and X silent.
A mistyped address in `stet nodes add` would do the same. That takes one bad disk, and this bug takes two, and a node that stays down through both a move and a replacement.

**Fix.** That attempt after all, but only where a minority of the voters are blank. Where most are, a loss is announced anyway, so one silent node is still excused.
The two histories cannot be told apart, so one of them must wait or the other lose writes.

**Cost.** If the power fails and a disk is lost while an added node has not been started, its groups wait until it is started, or for `--trust-disk`.
Seed 3642 passes today, though it may no longer make that history.

**Test.** `TestAnOldDiskDoesNotUndoAMoveThatOnlyAnAbsentNodeKnowsOf`, which also has the group come back with X.

**Attacked, before the fix.** On real processes, the store came back from a power cut and one lost disk while one added node has not been started. With two or three such nodes no book answers until they are
removed again (XH2), and with three the founders all say that they are ready. The build before WA2's fix goes on. Nothing was lost.
