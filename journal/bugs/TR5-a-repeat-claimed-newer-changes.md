# TR5: a repeated import said that it was merged with newer changes, though there were none

**Found by** a tester of the fix for [TF2](TF2-a-repeated-import-deleted-a-later-editors-words.md), on real processes. That fix caused it.

**How it showed.** A book had had 132 visitors. An import was broken off by kill -9, and repeated. Nobody had typed, and the text was right, but the command said that the file lacked newer changes.

**Cause.** The repeat said so whenever the ledger could not prove that nobody had edited.

**Fix.** It says so if the present text differs from what the earlier attempt alone would have left.

**Tests.** `TestAHalfMadeImportIsFinishedInACrowdedBook`, in api. `TestARepeatKeepsTheWordsOfALaterEditorWhoIsForgotten` checks that it still says so when somebody has typed.

**Cost.** Two more digests of the text in such a repeat.

**Attacked.** A tester reran the case on real processes. The text was right, and the repeat no longer spoke of newer changes.
