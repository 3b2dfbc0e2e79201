# QZ8: a leaver's new edits waited behind its Leave

**Found by** the tester of the operator's tools, in the second fix for X7.

**How it showed.** A Leave waited for a co-editor who had gone silent. Its user opened the book again and typed. That was saved after 43 s, and `saved()` failed meanwhile.

**Cause.** The new key's hello queued behind the Leave, and then got that one's refusal.

**Fix.** A hello ends the wait, and the Leave only releases its pins.

**Test.** `TestOnlyAFollowerThatAnswersIsASecondCopy`, in which she stays.
