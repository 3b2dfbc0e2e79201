# Images: where they are stored, and when they may go

**The problem.** At ef7d407 an image was dropped, and its description kept. A mark's value holds 16 kB, and bytes in the log would be
compacted, digested and sent to every laptop with each snapshot. Only the design below was built (75a7657, 3b4c6c5, 24a829f).

## One log for each image

My first plan had an index for each manuscript, and a log of bytes for each image. Those cannot change together. A removal takes
the image out of the index, an upload sees the bytes and puts it back, and the removal then erases the bytes. A backup
could also copy the one without the other. Now an image's state is the last record of its own log, so every step is one
conditional append and any copy of a log is consistent. Uploaders have the same chunks and each adds the next, where starting
again on a conflict could have gone on for ever. `internal/images` races them against sweeps, with crashes.

Images are not shared between manuscripts. That costs a second copy, and means that a hash tells a stranger nothing and that
deleting a manuscript needs no count of references.

## When one may be removed

| rule | why not |
| --- | --- |
| When the text and versions lack it | An absent laptop cuts and pastes an image that it has never downloaded. |
| After a long time | No time is long enough: a pin lasts for any absence. |
| When no tombstone has its mark | Exact, but it rests on what compaction keeps of dead marks, which may change. |
| When every pin is at the newest cut | A book with many writers may never be in that state. |
| **When every pin is later than the cut in which it became unused** | Chosen. |

A confirmation is logged behind the laptop's earlier edits, so by then any reference that it wrote while it could see the image
is in the text. The price is that one absent laptop also keeps images that were added and deleted after it left.

That leaves references from outside any pin: an undo, a clipboard, an expired pin, a log that was lost and adopted again. Listing them would never end, so one more rule
covers them all: **a laptop that has an image which the text shows gives it to a service that lacks it.** A writer's laptop
also claims what it refers to, which restarts the seven days.

An image is still lost if no laptop that may write holds it and either the cluster is restored from before its upload, or it is
pasted from a clipboard over a week after its last use.
