# BE3: making a code block brought struck words back

**Found by** somebody attacking the fix for ED12, with the random test of suggestions.

**How it showed.** `make suggestions`, seed 877. With *Suggest* on, formatted words and a mention were struck, and their paragraph was made
a code block. *Accept all* kept the words.

**Cause.** The fix for [ED12](ED12-reject-all-and-blocks.md) suggests anew any text that loses its marks, and did so with struck text too. The copy
stayed struck only if it matched the deleted text, which it did not without the mention.

**Fix.** Struck text is not copied, and keeps its marks (`web/src/suggestions/track.ts`).

**Test.** "struck words stay struck when their paragraph is made a code block" in `web/test/suggestions.test.ts`.

Seed 105 of the same random test failed too, but there the test was wrong. The writer deleted letters from the copy, and the test missed
that since the struck original still showed. It now also follows the letters that are not struck, and still compares exactly.
