# CC1, CC2: the versions of a heavily marked book could hold up its cuts for half an hour, or for good

**Found by** somebody attacking the fix for LD4.

**How it showed.** By measuring [LD4](LD4-not-every-deletion-gets-a-version.md)'s fix on the full-size book with 250,000 marks, on a busy machine. A version took about 0.35 s,
so 1,000 would outlast the five minutes after which a cut is given up. A hostile writer put 14 comments on the whole book, and changed a long link before each deletion.
A version then took about 2 s. So 1,000 would keep deleted text stored far beyond `--erase-within` (D81), and hold the memory for cuts meanwhile (CC2).

And 16 versions were saved in one write. Where those outlast its timeout, of 30 s for a listing and 60 s for a cut, none is saved, and each retry fails alike (CC1).

**Cause.** Both limits counted versions, whose cost has no bound.

**Fix.** They count work, which is reckoned from sizes (`internal/versions/work.go`). A write takes no further version after about 2 s of it. A cut that has spent 150 s
makes 16 more, chosen by the writers' shares and then by size, which is as many as it made before LD4's fix. So that the honest book fits in that, a version no longer copies
the text for its digest or to take off marks that it lacks, and the diff skips common ends.

| one cut, on a busy machine | versions | time | live heap |
| --- | --: | --: | --: |
| 1,000 deletions in that book | 1,000 | 144 s | 200 MiB |
| 150 by the hostile writer | 125 | 204 s | 858 MiB |

The hostile text took about as much memory before LD4's fix: 763 MiB for six versions, where it now takes 746.

**Tests.** `TestHeavyVersionsAreNotAllLostToOneTimeout` and `TestACutThatHasSpentItsWorkEndsSoonAndSparesOtherWriters`.

**Cost.** Beyond that work, the smallest deletions get no version; see LD4.

**Attacked.** With a flood and a short `--erase-within`, which found [CD1](CD1-versions-put-off-erasure.md). By reading: every write makes a version, so the loop ends,
and the digest's shortcut takes only what a Builder would leave as it is.
