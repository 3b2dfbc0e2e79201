# QI11: an editing listener reordered changes

**Found by** a tester of the clients.

**How it showed.** If one `change` listener edited, later ones got the two patches in the wrong order.

**Cause.** The second change was announced from within the first.

**Fix.** Calls wait in one queue, which the inner edit empties in order.

**Cost.** None is known.

**Test.** `web/test/saved.test.ts`.
