# TC6: after a takeover, a name that was made again was missing from lists

**Found by** a tester of the core, on real processes.

**How it showed.** A manuscript was deleted, its owner was killed, and the name was made again. GET found it, but the list lacked it for up to 12 s.

**Cause.** Lists go by the files. The owner hurried to write one only if it knew that its head said "deleted", and a new owner has not read the head.

**Fix.** If the name has ever been deleted, a head that is unknown may say so.

**Test.** `TestANameThatIsMadeAgainAfterATakeoverIsSoonInItsFile`, in internal/server.

**Cost.** After a takeover, the file of each active manuscript whose name was once deleted is written at once.

**Attacked.** On real processes. The first case passes. Names were made again 1,600 times while store nodes were killed and paused, 500 of them beside 1.0, and each was in the next list. Nothing broke.
