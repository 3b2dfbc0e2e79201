# LS23: a fallback seemed neither to make nor to list a change (the checker was wrong)

**Found by** `TestRandomDisastersWithColdPinsDropNoText`, with seed 2328.

**How it shows.** The laptop puts "GM" before the first line break, and deletes a recovered copy of it. The service has gained text in that place.

**Cause.** The fallback makes both changes: it deletes the copy, and adds "GM" as a recovered paragraph, as in any conflict. The checker goes by letters. It takes the
two edits for one that removed the mark `recovered`, and finds that mark there again. No word or format of the writer's is lost.

**Fix.** The checker tells copies apart. Only if both the laptop and the fallback have removed the old character may the new one differ in `recovered`. Every other format is checked as before.

**Test.** `TestAFallbackReplacesOneCopyOfALetterByAnother` plays that seed.
