# BB1: a repeated leave retired a copy of the leaver's disk

**Found by** somebody attacking the fix for RC1.

**How it showed.** By reading [RC1](RC1-a-restore-brings-back-leavers-pins.md)'s fix, and then in two stories. The copy lost its pin, and its unsent edits came back
only by the fallback.

**Causes.**

1. The owner took every ask with a number up to the leaver's last for the leaver's. But a copy counts its starts by itself. It is pushed above the
   leaver's numbers only by a log that has the Leave, and a restored one has not.
2. A copy had joined again in the lost log. The leaver was first to return, and released the backup's pin. The adoption of the copy's
   state then logged that Retire again, on the copy's new pin.

**First fix.** The note had the time of the leaver's last grant too, and a later grant was a copy's. The release is logged as a Grant of no cut, with the leaver's
last ask, and a Retire. An adoption drops that pair if its state has a later ask.

**A failed attempt.** With the times alone, 1 of 300 simulated restores kept a leaver's pin: a fast clock had dated the grant in the backup. So a member's
grants were never dated backwards, unless by over 12 hours.

**Tests.** The stories `recovery-keeps-the-pin-of-a-leavers-copy` and `recovery-adopts-a-copy-that-joined-after-the-leave`.

The first fix needed clocks that put the copy's grant after the leaver's. `TestALeaversCopyKeepsItsPinThoughTheClocksDisagree` in `internal/lab/player` showed that.

**A second failed attempt.** Each grant after a restore was dated after the recovery's start, and no farewell released such a grant. That test passed.
But a fast clock dates a grant in the backup so too: in 3 of 2,000 simulated restores (seeds 451, 1186 and 1597) a leaver's pin stayed for good, and with it
deleted text. That needs no copied disk, so it is the worse bug, and the attempt was undone.

**Second fix.** A restore pushes the copy's numbers above the leaver's, and dates are gone: see [SX1](SX1-a-held-up-ask-took-a-pin.md). That test passes.

**Still open.** The copy falls back, and loses no words, in two cases.

- The store has gone back in time unnoticed, so nobody is challenged. The copy's ask is then byte for byte one that the leaver may have sent. Keeping its pin
  is SX1 again, which needs no copied disk. `TestALeaversCopyKeepsItsPinAfterAnUnnoticedLoss` in `internal/owner` is marked as expected to fail.
- The leaver was challenged after an earlier restore or deletion, by a clock that was ahead of the one that challenges the copy.
