# TG1, TG2, TG3: what swaps and guarded pushes got wrong

**Found by** somebody attacking the fix for BE4.

All were found by attacking the fix for [BE4](BE4-ties-that-are-not-mended.md). The tests are in `internal/replica/guard_test.go`.

## TG1: an action counted as saved before its swapped passage was

The simulator showed it in a third of its seeds, once its laptops swapped. The passage was typed again as the last action, so `Status.Saved` passed the action
that had first typed it. No page showed that, since the engine goes by the count of unsaved edits. Now nothing that was unsaved at a swap counts
as saved before the passage does. Test: `TestNoEditCountsAsSavedBeforeItsSwappedPassageIs`.

## TG2: a backlog was sent 50 times

A laptop came back with a long backlog, and swapped one tie. Each key that a co-editor then pressed, anywhere, had it send its whole window again: 13 MB in all,
which is minutes on a slow link. The limits counted tries, and not their size. Now it also stops making way once three windows have been sent in vain.
Test: `TestABacklogIsNotSentAgainForEachOfACoEditorsKeys`.

## TG3: a server of 1.0 could stop a laptop for 30 s, with a notice

If an AskAgain came just before the refusal of a guard, as when a state is adopted, the laptop had forgotten that it had tried one. It took the refusal for a
real one. Now it remembers. Test: `TestARefusalOfAGuardMayFollowOneThatEndsTheSession`.

**Attacked.** With three tabs in Chromium, two of which typed in the passage during an online swap, while the engine's tab closed or its messages were lost (18 runs).
And in a cluster whose store nodes were killed under typing, and came back as 1.0 or as this release, behind a server of either (40 rounds). Each key was there once.
The clause for adoptions has `TestAGuardedPushThatIsDelayedBeyondAnAdoptionIsLoggedOnlyOnceSentAgain`.
