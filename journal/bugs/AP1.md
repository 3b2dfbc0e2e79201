# AP1: a later call succeeded and did nothing

**Found by** the tester of the HTTP API.

**How it showed.** The answer to `untrash` was lost. After a later `trash`, the next `untrash` had the old key, and the book stayed in the trash.

**Cause.** A client kept a key until a call with the same target succeeded, and `trash` and `untrash` had different targets.

**Fix.** Any later write to that book ends the cover, unless it is refused. Calls that were under way together keep theirs. The answer to a repeat has `Stet-Repeated: true`, which the clients and the command pass on.
A field in an edit's body was tried too, and dropped: a checker that compares a repeat's body with the first took it for another result.

**Cost.** A program that goes on to other writes, and only then repeats a failed one, makes it again.

**Test.** `TestAnyOtherWriteEndsTheCoverOfAGoProgramsCall`; `TestTheAnswerToARepeatSaysSo`; `web/test/keys.test.ts`.
