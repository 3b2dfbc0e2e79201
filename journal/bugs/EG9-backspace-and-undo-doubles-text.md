# EG9. Backspace and an undo one second later type a copy: "100" becomes "1000"

**Found by** the tester of the engine, on real processes.

**How it showed.** Two writers who are apart each press Backspace on the last digit, and undo. Or Ann erases "Tuesday" key by key and undoes, while Ben replaces it, deletes its sentence, or has an anchor on it. The result: "The fee is 1000.", "TuesdayFriday", "Keep this.that End.", and an anchor that is `gone`.

**Cause,** in release 1.2. `resolver.judged` makes a one-character deletion final, and `doing.restore` types it again.

**Fix.** Every deletion hides, and an undo brings the same characters back where they are stored; see [rule 1](../what-writers-mean.md), which also has the costs and what failed.

**Test.** `TestEditsMadeApartMergeAsMeant`.
