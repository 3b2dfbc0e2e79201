# QA3: expired pins stayed on a quiet book

**Found by** the tester of the core.

**How it showed.** They kept deleted links stored, and `--limit-laptops` shut a new visitor out.

**Cause.** Pins expired only at a cut, and nothing called for one.

**Fix.** A manuscript that goes to rest is put on its partition's stored list, under the time of its next expiry. A quiet one retires its expired
pins, and the usual rule then cuts it. A book that has been at rest since 1.2 gets on the list when it is next written to or joined.

**Cost.** A name on that list, and one more loading of the book. The wake is late by up to an eighth of the wait.

**Test.** `TestAPinExpiresThoughNobodyEdits`.
