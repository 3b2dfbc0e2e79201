# HC5: leaving or discarding what the laptop did not hold fetched it, or made it

**Found by** a fresh reader who was attacking the fix for RS5.

**How it showed.** `leave` of a name that did not exist made an empty manuscript for everybody. `discard` of one that the laptop did not hold downloaded it, and
left a pin that nobody would release. A call that is repeated after a change of engine can be of that kind.

**Cause.** The engine opened the name as it does for a page, and waited for the first sync.

**Fix.** If the disk has nothing under the name, it is removed before it asks the service for anything.

**Test.** "leaving or discarding what the laptop does not hold…", in web/test/storage.test.ts.

**Cost.** None.

**Attacked.** An `open` right after `leave` or `discard` was tried. One of the two calls fails with a clear error, and the next opening has the text and can write.
