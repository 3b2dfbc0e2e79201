# TQ3: a wait that had ended in its first second began again under the next owner

**Found by** a tester of the fix for [TO7](TO7-a-loss-within-a-recovery-kept-its-date.md), on real processes. That fix caused it.

**How it showed.** The disks came back old. Ann's laptop showed the loss, her state was adopted, and she went away. After a rolling restart, a new writer's
edits were never saved, and `stet status` waited for Ann too.

**Cause.** Since TO7, only a grant that is dated after the recovery's start tells the next owner that the wait is over. Dates are in whole seconds, and the
proof, the adoption and the grant usually fall in one.

**Fix.** An owner that knows of a loss dates its grants at least a second after it, also if the loss was dated by a clock up to 10 s ahead.
`stet recovery` now counts a laptop as back by the same test as the owner.

Counting an equal date as back would have been shorter, but a grant from just before the loss was noticed would then end the wait.

**Test.** `TestTheNextOwnerKnowsThatAWaitEndedInItsFirstSecond`, in internal/owner.

**Cost.** A laptop's `since` can be up to 11 s ahead.

**A second way.** No grant followed the adoption if the laptop went away in that instant. Now the adoption's own commit renews that laptop's pin, with such a date.
The test is `TestTheNextOwnerKnowsThatAnAdoptionHasEndedTheWait`, in internal/replica.

**A third fix.** A date that is further ahead cannot be passed on, since it would hide every loss until then. So the owner then logs the fact: a row with no pin, whose id comes from the loss's.
`TestTheNextOwnerKnowsThatAWaitEndedThoughTheLossIsDatedFarAhead`. `stet recovery` still goes by dates, and lists that laptop as away until then.

**Attacked.** The case that showed it passed three times of three on real processes. A laptop that was away at the loss was still listed and awaited. Nothing was found. Wrong clocks were not tried.

**Attacked** again, after the second way, only by random stories with adoptions, restarts and some laptops of 1.0. No laptop hung at the end. None was timed to leave in the instant of its adoption.
