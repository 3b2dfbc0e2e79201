# QK8, QK10: two kinds of move were restored by halves

**Found by** the tester of the fixes to the API.

**How it showed.** A sentence was doubled if a paragraph had moved past it. A paragraph that a suggested file had moved was left only struck out.

**Cause.** The fix of QG1 tied only ends in different pairs, and only real moves. A file's suggested move is a strike and a copy.

**Fix.** A passage that is out of order within its pair is a move too. One struck and one inserted run of the same whole sentences, by one author at one time, are tied. That is still an inference from words, as the editor's is: a Word file has no id for the pair that we read.

**Cost.** None.

**Tests.** `TestNoRestoreLosesOrDoublesAWordThatBothReadingsHave` and `TestRestoringAPartOfAThingRestoresAllOfIt`.

**QN4.** A tester of the editor then moved a first line that has no marker, and it came back joined to the second. Its line break follows it, and is now part of the move. `TestRestoringEitherEndOfAMovePutsItBack` has it.
