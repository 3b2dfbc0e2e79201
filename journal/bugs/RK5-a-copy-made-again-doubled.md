# RK5: a copy that was made again after a restore had its text twice

**Found by** the tester of the riskiest code.

**How it showed.** A laptop brought back the lost copy, and it was merged with the new one.

**Cause.** A copy's receipt was marked as harmless.

**Fix.** Its receipt says that any other copy under that name is the same import.

**Cost.** None.

**Tests.** `TestARepeatedCopySucceeds` checks the receipt.
