# TT1: a footnote was known by its old words, so a co-editor's edit went to another sentence's note

**Found by** a tester of the fixes to footnotes and Word comments, on real processes.

**How it showed.** A file filled in the note "Source to come.", and gave those words to a new note of another sentence. What Ben had added to the first was then in the second.
In Markdown and HTML the label went there too, and the answer said that the file had renumbered its notes.

**Cause.** Notes were paired by their text before their place, both to find their ids and in the comparison of texts. Since [TL6](TL6-one-ibid-was-taken-for-another.md), that also overruled the labels.

**Fix.** A note whose reference follows the same words is the same note. A label that is not just its note's number is believed if it has kept its text or its place.
The comparison of texts does not pair a block of a note that is still there with a block of another. A merge is refused if a co-editor has changed a note
whose text another now has, or whose place a new one has.

**Test.** `TestANoteWhoseWordsGoToAnotherKeepsItsEditOrIsRefused`, in convert. The tester's 240 random imports give what they did: 222 right, and 18 refused.

**Cost.** Those refusals. An offline edit cannot be refused, and in Word or with numbers for labels the file does not say which note is which. So the edit stays with its sentence
if two references have changed places, and follows the note's old words if the file has given those to another note and also changed the words before the reference.

**Tried first.** Pairing by place alone. The ids were right, but the comparison of texts still turned the old note into the new one.

**Attacked.** In ten kinds of edit to Markdown and Word files, no saved change went to another note. Four kinds that had merged rightly are now refused, such as a new note just before the one that a co-editor changed.
An offline edit goes to the other citation if two references have changed places, as the cost says. It had been right.

**Still open.** An offline edit does not follow what a file has moved, renumbered or swapped. `TestAnOfflineEditFollowsASwappedFootnote`, in convert, shows it and is expected to fail.
Nothing further was tried: a patch has no way to say that text has moved.
