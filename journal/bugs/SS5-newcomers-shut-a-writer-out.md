# SS5: newcomers at the access hook shut a writer out

**Found by** the tester of the editing server.

**How it showed.** Twenty visitors a second overloaded a backend that answers ten. A writer with 100 chapters open could not save in a quarter of them, for 10 to over 40 s.

**Cause.** Renewals went first, but were held to a subject's eighth of the turns. The newcomers made every answer take nearly 5 s, so that renewed one chapter a second. A lapsed answer then waited among the newcomers.

**Fix.** Renewals have a line of their own, in which subjects take turns, and one may have half.

**Cost.** Two subjects whose renewals hang the backend can keep newcomers waiting until those answers lapse, which is within half of `--access-ttl`. It used to take eight.

**Test.** `TestAWriterWithManyChaptersIsRenewedAmidNewcomers`: 33 answers lapsed, and now none.
