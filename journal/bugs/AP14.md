# AP14: a part dropped a footnote, and listed no loss

**Found by** a tester of the API.

**How it showed.** A section or range in Markdown or HTML cited a note that stood outside it. The file had `?` for the reference, no note, and no `Stet-Lost`.

**Cause.** A part is a plain slice, and a note may stand anywhere. Only Word's writer listed a reference with no note.

**Fix.** `conversion.PartOf` lists the loss. It does not fetch the note, which would take a pass over the whole book for each part.

**Cost.** One pass over the part.

**Test.** `TestAPartHasEachNoteThatItCitesOrListsTheLoss`.
