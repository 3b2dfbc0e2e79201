# EV1: keys on a long book's first screen were dropped

**Found by** the tester who wrote in the editor, whose report calls it EW1, with EW2 and EW3.

**How it showed.** After a reload the first two to eight keys were lost. A click or Ctrl+End was ignored, or landed in another paragraph, so words went into the wrong place.

**Cause.** That screen was a stored drawing, in another font, which took no input.

**Fix.** [The preview and early opening are gone](../opening-exactly.md).

**Cost.** The first text shows later; that page has the figures.

**Test.** `web/test/opening.test.ts`, "a long book shows nothing…" and the random writer.
