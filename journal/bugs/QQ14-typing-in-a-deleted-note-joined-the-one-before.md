# QQ14: typing in a deleted note joined the one before

**Found by** the tester who attacked the fix of QQ2.

**How it showed.** Ben typed in a note that Ann deleted with its reference. His words ended the note before, or a paragraph of the body.

**Cause.** They outlive the deletion, but the note's marker did not.

**Still open. A fix was built, and undone** (4cf4d370). The later laptop keeps the marker if a letter that the deleter lacks shows in its place. The words are then an uncited note, and the deleter's
undo makes that whole again.

**What failed.** Asking the deleter's side for the letter by name. Under an older cut it has no such name, so a note that had only been unwrapped came back.

**Cost.** In a book with inline nodes, typing that crosses the deletion of a paragraph break costs what QQ2's mend does: two copies of the text, and
up to four readings.

**Why it was undone.** Both testers who attacked it found worse than it cured. The kept note got an end marker, so the deleter's undo or paste tore it:
"(Gibbon, pages)" and then " 12" as a paragraph of the body, and in a cell the table split too (RB2, RC6). Typing at the end of a paragraph that was joined to a note
fell out of it (RC5). And each such note cost a pass over the book: with 30 of them in 615,000 characters no key was acknowledged for 18 s, against 0.8 s (RB1).
A next try must leave the note's end to the deleter's undo.

**Test.** Marked: `TestWordsTypedInADeletedNoteJoinNoOtherBlock` in `internal/replica/notes_test.go`.
