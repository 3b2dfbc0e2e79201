# EV4: Ctrl+F did nothing just after opening, and the search word went into the book

**Found by** the tester who wrote in the editor, whose report calls it EW4.

**How it showed.** The first heading became "bridgeChapter 1", for everybody.

**Cause.** The shortcut was set up in an effect that runs after the paint, when the editor already had the focus.

**Fix.** It is set up with the editor. No other shortcut was late.

**Test.** `web/test/opening.test.ts`, "Ctrl+F finds…".
