# Where the documents of 1.2 contradicted each other

The reader who listed the promises found eleven places. Another, who wrote none of the documents, compared each with today's.

| subject | now |
| --- | --- |
| A revocation took 2, 4.5 or 5 s | The stronger: once it is confirmed, no server acts on the token. Confirming takes about 5 s. |
| "No open bug loses anything", and "a lost cluster costs seconds" | The README lists the losses, and links to the conditions. **The stronger promise is not kept:** KN130, KN131 and OT11 are open. |
| Erasing again after a restore | Only after a backup's. An archive has each erasure that was confirmed. |
| Deleting threads, remarks and anchors | The stronger for threads and remarks, which answer only once they are archived. Dropping anchors waits too, but succeeds with `Stet-Archived: false` if the archive fails. |
| Repeating a version or anchors | The stronger: both take an `Idempotency-Key`. HP5 has the calls that ignore it. |
| Which title wins | The last in the log, whatever its stamp. The formats now say so. KN123 is what that costs. |
| Repeating a copy that got no answer | The stronger: with its key it gets the first answer. |
| A restore undoes deletions and revocations | Only a backup's does. |
| Images are erased "at once" | **The weaker:** within the erase time, as all else is. |
| 1.0's clients would always be served | **Not kept.** Release 1.2 refuses them, and reads all that they stored. |
| A late laptop saves within 10 s | **The weaker** for cold pins, which take turns. KN110 is open. |
