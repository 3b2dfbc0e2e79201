# AD3 (open): a laptop that catches up from old disks falls back

**Found by** an independent auditor of the fixes, on real processes.

**How it shows.** Most of the store's disks are old. Ben's laptop, which is behind even those, returns before any laptop that can
show the loss. He is granted the newest cut of the old disks, and types on. Then Ann's state is adopted, which has dropped that cut.
Ben takes the fallback. Nothing that he typed is lost, but a paragraph is there twice, and his copy can hold words that Ann deleted.

**Cause.** Until Ann returns, the service holds the same bytes as after a plain restart, in which Ben must be served.

**Fixed if Ann is online,** which is the case that the audit met. For its first 2 s as an owner, a server that has just started
makes writers wait as after a loss: until one is back that holds the newest cut, or all are (`holdsEdits`).
`TestJustAfterAStartALaptopThatIsBehindWaitsForTheOthers` shows it.

**No fix is possible if she is not.** There are only three places to act, and each is closed.

1. *At the merge.* The old disks have "aa", and Ben types an X between the two. The lost log has deleted one of them, and has dropped the
   cut. The exact result is "Xa" if that was the first, and "aX" if the second. Ann's text is the same bytes in both cases
   (`TestAStateThatHasDroppedACutCannotTellWhereItsEditsBelong`), so no adoption that keeps or merges Ben's edits can tell.
2. *Before the loss.* The lost log would have to keep every cut that some copy of the disks may have. A copy can be of any age, so
   nothing could ever be dropped.
3. *At the restart.* The service holds the same bytes as after a plain restart, so every restart would have to make Ben wait for Ann.

**Two rules without timers were built,** to replace the holds of AD3, AD5 and AD6.

- *Wait for a condition.* After a takeover, a writer who lacks the newest cut waits until one that has it is back, or all are. In the
  test below Ben was never served, since Ann stayed offline. So it would be after every restart, for as long as co-editors are away.
- *Hold nothing.* In 800 simulated seeds whose store went back, no typed word was lost, with the holds or without. But of the 576 losses that
  were noticed, 156 ended in a writer's fallback, against 101 with the holds.

So the holds stay. They decide how often a recovery is exact, and never whether typed text is kept. Edits wait 2 s at most (SU3).

**Test.** `TestALaptopThatCatchesUpFromOldDisksDoesNotFallBack` in `internal/e2e`, marked as expected to fail.

It once passed. Ben went offline just before the first cut, and an owner that has yet to hear of that grants him the cut. The lost log then
keeps it, and the recovery is exact. Pausing his server for that moment made the test pass. It now waits until the owner has seen him go.
