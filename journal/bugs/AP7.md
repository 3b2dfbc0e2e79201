# AP7: a keyed edit was made twice across a restore

**Found by** the tester of the HTTP API, and the checker of clients' requests as RN7.

**How it showed.** The edit was repeated after a restore, before a laptop brought the first back: "receivereceive".

**Cause.** An adoption compared only the receipts of imports.

**Fix.** It compares keys too. If the offered state has the key of a call that has since added text, the two are merged by paragraphs. A repeated trashing is not logged again.
Comments are left out, since one that is there twice is read once.

**Cost.** That laptop's state is merged by paragraphs, and not exactly. A title that is repeated so is still set again.

**Test.** `TestEachKeyTakesEffectOnce`; `TestATrashingThatIsRepeatedAfterARestoreUndoesNoLaterCall`.
