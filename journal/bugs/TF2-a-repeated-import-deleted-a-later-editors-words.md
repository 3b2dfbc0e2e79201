# TF2: a repeated import deleted the words of an editor who had joined later

**Found by** a tester of the fix for [NB2](NB2-a-repeated-import-deleted-a-forgotten-editors-words.md), on real processes.

**How it showed.** An import was broken off by kill -9. Ben then joined, typed, saved and left, and 130 laptops came and went. After a cut the import was repeated.
It succeeded, and Ben's words were gone.

**Cause.** NB2's fix relied on the order in which rows are forgotten. But the dead import keeps its pin, so its row outlasted Ben's, and the editors' rows were as before.

**Fix.** The order no longer matters. The rows show that nobody has edited only if none can have been forgotten: the ledger is too short for that, or has had no checkpoint since
the attempt. Otherwise the repeat merges, as when somebody has typed. Counting the rows that follow the attempt's would have refused less, but an adoption reorders rows.

**Tests.** `TestARepeatKeepsTheWordsOfALaterEditorWhoIsForgotten`, in api. `TestAHalfMadeImportIsFinishedInACrowdedBook` has the repeat when nobody has typed.

**Cost.** In a book that has had 128 laptops and imports, a repeat after a cut needs the attempt's steps and its version. Without them it gets 412, and changes nothing.
If the attempt's own row has been forgotten too, the repeat gets 412, as it did before.

**Attacked.** A tester broke real imports off with kill -9 in a crowded book, once or twice, with and without a cut or a co-editor. The text was right each time.
But the repeat says that it was merged with newer changes even if nobody has typed. That was [TR5](TR5-a-repeat-claimed-newer-changes.md), and is fixed.
