# RS5: the JavaScript engine loaded any number of closed manuscripts for their images, or to leave them

**Found by** somebody whose role is not recorded.

**How it showed.** A page asked for the images of 356 closed manuscripts, as it does at a start for all that have unsent ones, and all were in memory at once.
So were 356 whose `leave` waited offline. Heavy ones would exhaust the engine.

**Cause.** Those calls loaded at once, and a manuscript was never unloaded while somebody waited for it to be left.

**Fix.** The calls wait their turn, as visits do. Those who wait for a leave are remembered while the manuscript is unloaded.

**Test.** `TestManuscriptsWhoseImagesAreAskedForAreLoadedInTurn` and `TestManuscriptsThatWaitToBeLeftAreUnloaded`, in web/internal/engine.

**Cost.** The unsent images of many closed manuscripts start on their way one manuscript after another.

**Attacked.** By discarding during a leave, and by leaving what the laptop does not hold. That found [HC4](HC4-a-leave-succeeded-over-discarded-edits.md) and
[HC5](HC5-leaving-made-a-manuscript.md), which are older than this fix.
