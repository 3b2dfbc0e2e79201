# LE1: a slow import was retired by the next one on its own server

**Found by** a test of the project's own that failed.

**How it showed.** `TestBombsAreAnsweredWhileOthersAreServed` failed on a busy machine. Two large imports of one manuscript came together,
and the first got 503, "this laptop's pin was released". Nothing was lost, but its work was wasted.

**Cause.** An import retires the one before it after 10 s, in case that one's server has died. It did so even if that was its own server.

**Fix.** It waits for an import of its own server, which has a deadline anyway. It still retires one that is waiting for a large place, or
the two could wait for each other. Imports on different servers are as before: the one that is overtaken gets 503, and can be repeated.

**Test.** `TestASlowImportIsNotOvertakenOnItsOwnServer`, in internal/api.

**Cost.** An import waits longer; [SM1](SM1-a-slow-import-times-out-the-next.md) bounds that. One that waits in a large place keeps that meanwhile.

**Attacked.** By reading only. No import waits for good, since each has a deadline and is forgotten when it ends. One circle lasts until
half of the first deadline: an import has the book's turn and finds its comments too large for a small place, an import of those comments waits for
a large place, and two imports of the book hold both.
