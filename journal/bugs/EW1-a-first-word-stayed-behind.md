# EW1: a first word stayed behind

**Found by** the tester of writing in the editor.

**How it showed.** Ben, offline, typed "Oh " at a paragraph's start. Ann moved it by triple click, cut and paste. His word stayed.

**Cause.** The cut left the paragraph's marker, on which his word hung. So did a new style.

**The first fix.** A cut of all of a block's words was made to take its marker, and a paste on an empty line to bring that. It cured this, but was
undone: see [QN1](QN1-cutting-a-paragraph-joined-others.md).

**Test.** `web/test/whole-paragraphs.test.ts`.

## The second fix

The cut and the paste stay as they were. The later laptop sees that one side typed between a marker and its first letter, and that the other left that marker's line empty. It moves
the new words in front of that letter (`internal/replica/crossed_starts.go`). That deletes nothing, and claims nothing against a deletion.

**Cost.** If the paste is undone after the mend, the new words stay at the new place. A new style stays on the emptied line. So do words that reach the mover between her cut and her paste.

**Afterwards.** The law of undone moves showed that the mended words stayed behind when the move was undone, since their slot lay before it. It now lies in the gap after the first moved letter, and takes that letter too (`ShiftInto`).

The other two costs are [mended since](../a-marker-follows-its-words.md).
