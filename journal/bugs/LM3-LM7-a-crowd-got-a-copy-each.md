# LM3 and LM7: a crowd got a copy each

**Found by** the tester of the cluster's limits. LM3 is SD2.

**How they showed.**
- LM3: a server with 14,000 readers died, and the author pasted 60,000 characters. Healthy store nodes gave up all their partitions in turn, 52 times, and one grew by 2.4 GiB.
- LM7: an owner died under 2,000 readers, and the author pasted 400,000 characters. The new owner grew by 3.4 GiB, and there were 59 takeovers where 8 are needed.

**Cause.** An answer of up to 64 KiB, and up to 512 KiB that a new follower has missed, were encoded for each laptop at once, in one hold of the partition's lock.
A server's one connection to the node waits for that lock, so no partition of the node was heard. Past 128 MiB the link was dropped, and all asked again.
The roster, of up to 64 KiB, was sent in the same way.

**Fix.** Once a link holds 1 MiB, all three wait for a turn, and are encoded only then. A session from an earlier owner that would have to wait asks again, since a long answer is shared.

| option | outcome |
| --- | --- |
| Put off the whole answering, in one queue for the link | It passed LM3. But a file would be read again for each MiB, and every other book would wait behind the crowd. |
| Resume only those who lack less than 512 KiB divided by the followers | It passed LM7, but not a paste during a crowd's long answers. |
| Send the bytes once, and have the server copy them | Not built. The server would then take the gigabyte at once, in the goroutine that also serves other books. |
| **Put off only the encoding, with a line for each book's readers and one for its writers** | A waiting answer points at bytes that are held once. |

**Cost.** A crowd is answered at about 128 KiB a millisecond on each link.

**Tests,** in the simulator: `TestACrowdsShortAnswersTakeTurns`, `TestAPasteDuringACrowdsLongAnswersIsSentInTurns`, `TestACrowdThatMissesAPasteInAFailoverGetsNoCopyEach`.
