# BC3: on a small machine, one subject's slow conversions made the others' imports fail

**Found by** somebody attacking the fix for JB3.

**How it showed.** By reading. A Word file's import has up to seven steps, and two minutes. On a server of 2 GB, another subject can take 25 s before each of them.
In the test, one conversion is paused for 125 s instead, and another subject's import then failed.

**Cause.** Since [JB3](JB3-export-with-images-kills-a-small-server.md), large children take turns there, and the waits came out of the import's own time. An export's steps have no such
limit. The bystander in the tests of bombs only exports, and a novel so short that, since [AE1](AE1-conversions-queue.md), it needs no large place.

**Fix.** Where children may have to take turns, an import gets the time of one longest step more for each of its own.

**Cost.** On such a machine an import may take 9 minutes to fail. One subject can still slow the others' large conversions down.

**Test.** `TestAnImportOutlastsAnotherSubjectsSlowConversionsOnASmallServer` (slow) in `internal/e2e`.
