# BV6: a discard could lose every version while a cluster was being upgraded

**Found by** somebody attacking the fix for AU9.

**How it showed.** Found by reading. If an owner of 1.0 took over between a discard's entry and its job, it took the discard for a
deletion, and erased the versions, named ones too.

**Cause.** Since AU9 the versions got their new origin only in the owner's job.

**Fix.** The API first gives them the origin that 1.0 itself uses during a discard, which no erasure overtakes. Deletions clear
them all the same (BV5).

**Test.** `TestVersionsAreSafeFromRelease1AllThroughADiscard`, in internal/api.

**Cost.** None.
