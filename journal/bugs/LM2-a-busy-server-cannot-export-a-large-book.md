# LM2: a busy server could not export a large book

**Found** by CI: `TestABookFullOfLinksAndCommentsIsEditedAsAFileOnASmallServer` got 503 for its first export, after 30 s.

**How it showed.** The slow tests in Go and in the browser all began at once, and a test beside it took three times as long as usual.

**Cause.** An export had 30 s, the time for one step in the cluster, in which to get a slot, weigh the book, load it and read its comments. Only
rendering had the longer time that the documents give a server that is short of processor time.

| server's share of a core | getting a slot and loading, of 10 runs |
| --- | --- |
| several, one run | 1.2 s |
| 0.3 | 1.6 to 8.7 s |
| 0.1 | 4.6 to 24 s |

So the failure itself was not reproduced, and the cause is inferred from the error and from that margin. A first guess, that the server's own laptop kept
hanging up on it, showed in none of those runs.

**Fix.** A request that has no longer limit of its own gets two minutes once it has a large slot (`API.convert`). The slow tests in Go now run
apart from the browser's, and one for each four cores.

**Cost.** If the cluster fails just then, such a request holds its slot for two minutes instead of 30 s. CI takes some minutes longer.

**Test.** `TestTheExportOfALargeBookMayOutlastOneStep`.
