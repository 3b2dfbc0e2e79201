# CH1: a change of nodes waited without a word

**Found by** somebody attacking the fix for SZ4.

**How it showed.** With `--replicas 1` and a dead node, `stet nodes remove` printed nothing and did not return. So it was with any group that had no quorum.

**Cause.** Since SZ4 the first change waits for every group. The command has no time limit, so the error that explains this was not shown.
Any change has always waited like that for the group that holds the layout.

**Fix.** After 5 s the command says why it waits, and where to look. It goes on waiting, as a node may only be restarting.

**Test.** `TestAChangeOfNodesSaysWhyItWaits` in `internal/e2e`.
