# TL8, in exports: a copy of a footnote had the original's text

**Found by** a tester of the clients, on real processes.

**How it showed.** A paragraph was copied with its footnote, and the copy's note was changed. In Word and Markdown both references led to the first note, and the second stood in the body.

**Cause.** The copy kept its id, and an export took only the first note of each id for a footnote.

**Fix.** An export pairs the second note of an id with the second reference to it, and so on, and gives each pair a label of its own. The manuscript keeps its ids when the file comes back.

**Test.** `TestTwoNotesWithOneIDAreExportedWithTheirOwnReferences`, in convert.

**Cost.** None.

**Attacked.** Equal and unequal copies came back rightly from Word, Markdown and HTML, untouched or edited. If the first note has two references, the export gave the second
of those the copy's note, and the copy's reference the first note ([TT3](TT3-an-export-swapped-two-citations.md)).
