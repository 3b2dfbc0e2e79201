# FI18: emoji in Word files were dropped silently

**Found by** the outside reviewer of 1.0's files, versions and backups.

**How it showed.** "She texted back: 😊" lost its emoji.

**Cause.** The reader took the choice of an `AlternateContent`, and ignored parts of a run that it did not know.

**Fix.** It takes the fallback unless the choice is text or a drawing, reads `symEx`, and lists any other unknown part.

**Test.** `TestAnEmojiInAWordFileIsKept`.

**Cost.** None.
