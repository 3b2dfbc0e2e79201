# LD3: an export's version could expire a day early

**Found by** a developer who read the tests behind the promises.

**How it showed.** By reading what D65's test checks. A file that was exported 23 hours after another of the same text could be merged for only 29 days.
With a short `--keep-versions` it could be seconds.

**Cause.** An equal version stood in for the new one, and kept its own expiry.

**Fix.** It is prolonged, by a thirtieth more than is needed, so that not every export rewrites the versions.

**Test.** `TestAVersionThatStandsInForANewOneLastsAsLong`.

**Cost.** Such a version may stay for 31 days.

**Attacked.** By reading only: an export that a version of each other reason stands in for, and whether prolonging one keeps deleted text longer. It has only the present text. Nothing came of it.
