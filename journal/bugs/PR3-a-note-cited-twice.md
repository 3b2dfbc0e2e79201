# PR3: correcting a footnote that is cited twice garbled it

**Found by** the tester of public reports and files.

**How it showed.** "page 12" became "page 12.99".

**Cause.** Word has one note for each reference. The change to one copy was carried, letter by letter, to the book's one note.

**Fix.** The copies are joined again in both trees before they are compared. The one that was changed gives the wording. Two that were reworded differently become two notes. The export lists the repeat.

**Cost.** None.

**Tests.** `TestANoteThatIsCitedTwiceIsCorrectedInEitherCopy`.
