# QY1: a paste after a reload left a co-editor's first words behind

**Found by** the tester of the clients, in LP19's fix.

**How it showed.** Words that Ben had typed at paragraphs' starts, and in empty cells, stayed at the old place, run together.

**Cause.** The stored cut left out the markers, so the paste typed new ones. Those words hang on the old.

**Fix.** It stores where the markers are. Their marks are read from the hidden text, and the paste's are set over those.

**Cost.** A number for each block of an unpasted cut. A style that a co-editor's edit has brought before the paste gives way to the paste's.

**Test.** `TestThePasteOfAStoredCutMovesItsMarkersWithTheStylesThatItGivesThem`.
