# YK2: a short half was restored twice

**Found by** [comparing restores on two commits](../attacking-the-fixes-of-1.4.md), in 1 of 7,228 histories. It came with [pairing by identity](../which-block-is-which.md).

**How it showed.** Ann split the last two Chinese characters off a line, and Ben reworded the next line. The comparison showed the half as deleted in one change, and as typed in another.
Restoring only the first doubled it, and restoring only the second dropped it.

**Cause.** A few words beside text that was replaced are taken for a chance likeness. But "beside" ran on into the next block.

**Fix.** Nothing is beside words on a side where they end their block in both texts.

| wrong restores | before | now |
| --- | --: | --: |
| every split and join of 12 short lines, in English and Chinese, beside every rewording of a neighbour's start or end | 476 | 0 |
| 6,003 random splits and joins in Newton's *Opticks*, beside a reworded paragraph | 2 | 2 |
| 2,966 deleted paragraphs there, whose restore touches a co-editor's edit (ED1) | 88 | 88 |

In the two that are left, the co-editor has typed the very words of the half just beside it, or replaced those next to it.

**Tests.** `TestAnySplitOrJoinIsRestoredWholeBesideARewordedLine`, `TestRestoringASplitBesideARewordedLineDoublesNoWords`.
