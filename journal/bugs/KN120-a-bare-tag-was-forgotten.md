# KN120: an import under a bare ETag was forgotten

**Found by** a reading of the documents.

**How it showed.** After 1,000 imports, a repeat added a word again that a co-editor had deleted.

**Cause.** A bare tag has no count, so nothing said that its receipt might have gone.

**Fix.** The versions note each such tag for good, and a file under it is refused once its receipt has gone. That does not hold if the text is exactly the tag's again: a fresh export has that tag too, and a program that exports and imports in turn would be refused for ever. Always putting the count in the tag was rejected, since the API documents it as a digest.

**Cost.** One more write and eight bytes for each such import.

**Tests.** `TestARepeatUnderABareTagIsRefusedOnceItsReceiptHasGone`.

**The rest.** Once a ledger has forgotten any receipt, every export's tag has the count, as the API allows. So a bare tag that is noted and has no receipt is always an old one, and is refused
even if the text is its own again. `TestALateRepeatIsNotMadeThoughTheTextIsItsTagsAgain` shows that, and that a fresh export still comes back.
