# BB3: later versions pushed out an earlier, honest one

**Found by** somebody attacking the fix for LD2.

**How it showed.** By reading [LD2](LD2-versions-were-pushed-out.md)'s fix. Ann deletes two drafts, and one cut keeps both. Later, 1,000 versions of noise push out the second.

**Cause.** The version that came soonest after another went first. All those of one search have the same time, so Ann's second draft always looked the least needed.

**A first fix** had ties go against the latest search. A stream that was spread over many seconds, one version in each, still took the draft.

**Fix.** Half of the room is divided equally among the people whose changes the versions precede. A version that its writer's share holds, with all of theirs
before it, is never pushed out. The earlier rule chooses only among the rest. If one window has more large deletions than there is room for, the same shares choose,
by laptop, which of them get a version.

**Tests.** `TestAStreamOfVersionsSparesEarlierOnes`, `TestAFloodOfDeletionsLeavesRoomForAnotherWritersVersion` and `TestABurstSparesAnEarlierOne`.
`TestAutomaticVersionsStayWithinTheirBytesAndNamedOnesStay` used to expect that the oldest version goes, and now expects that it stays.

**Limit.** Somebody who is past their share, in a manuscript whose room is full, can still lose later versions of their own deletions, as the limits in the
features say. No bounded room can hold an unbounded stream of different texts. Each version that goes leaves one from shortly before.

**Attacked.** By reading, and with 1,001 versions by one writer. The shares hold. But the limit breaks D74 as it is frozen, so it is **still open**:
`TestEveryAutomaticVersionLastsItsTimeThoughTheRoomIsFull` is marked as expected to fail. Deletions may not be refused (B4, D25), so only storage without a bound could close it.

**The bound.** Plain use met the count, and not the bytes: an import every 20 minutes made 1,000 versions in a fortnight. So the count went, and each version counts as at least 1 KiB, which allows 16,384.
A version whose parent takes 1,000 patches to read is stored whole, so reading costs no more than before. With a book of 590,000 characters, on a busy machine:

| versions | bytes | loading them | adding one |
| --: | --: | --: | --: |
| 2,000 | 0.4 MB | 1 ms | 14 ms |
| 8,000 | 1.3 MB | 8 ms | 21 ms |
| 16,000 | 2.5 MB | 27 ms | 50 ms |
| full | 2.5 MB | 46 ms | 560 ms |

Spilling into further logs was designed, and not built. A writer who moves half a book before each deletion makes 100 kB of versions from 2 kB of edits, so no quota on edits bounds
them, and the further logs would need a bound too. `TestSmallVersionsLastTheirTimeThoughTheyAreOverAThousand` is the test. The tests of thinning now pad their versions, so that 1,000 fill the room.
