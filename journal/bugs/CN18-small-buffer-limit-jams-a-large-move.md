# CN18: with a small buffer limit, a large move was never saved

**Found by** the tester of connectors.

**How it showed.** The laptop stayed at `syncing`, with no error.

**Cause.** Pushes had an eighth of the limit, which could be less than one whole push.

**Fix.** They have at least 2 MiB.

**Cost.** A subject can hold that much under any limit.

**Test.** `TestTheSmallestLimitHoldsAWholePush`.
