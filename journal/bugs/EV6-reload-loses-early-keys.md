# EV6: a reload lost all that was typed while a long book opened

**Found by** the tester who wrote in the editor, whose report calls it EW6, with EW8.

**How it showed.** Words that were on the screen were gone after a reload. Undo did nothing until the engine had loaded, and then acted late.

**Cause.** Until then edits were only in the page's memory, and only the engine can undo.

**Fix.** [The preview and early opening are gone](../opening-exactly.md).

**Test.** `web/test/opening.test.ts`, "a long book shows nothing…" and the random writer.
