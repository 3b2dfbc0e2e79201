# HA5: HV1 came back once a term was forgotten

**Found by** a fresh reader who was attacking the fix for HV1.

**How it showed.** As in [HV1](HV1-an-undone-deletion-took-later-words.md), Ann's saved words were only in her laptop's copy, if the book's name had been used
before, or its text discarded, and days had passed since.

**Cause.** `Ledger.Deletes` asked whether Ann's ledger certainly has the position of that earlier deletion. Both had forgotten its term.

**Fix.** Where it is forgotten, it is enough that her ledger has the branch, and its last deletion at the same index.

**Test.** `TestADeletionThatWasUndoneTakesNoLaterWordsFromAnOldBook`, in client.
