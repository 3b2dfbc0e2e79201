# EG14. Setting a format and undoing it wipes a co-editor's link, bold or heading

**Found by** the tester of the engine, on real processes.

**How it showed.** Ben, offline, links a word, or makes a heading. A cut comes. Ann links the sentence, or makes it a quotation, and undoes at once. Ben returns. The result: Ben's link or heading is gone.

**Cause,** in release 1.2. `doing.format` undoes a mark by writing a newer removal, which outranks every concurrent mark.

**Fix.** An undo leaves an unseen note. Where it has left a format as both writers found it, the later laptop sets the other's again (`LookAtUndoneFormats`); see [rule 8](../what-writers-mean.md), which also has the costs and what failed.

If the two marks meet before the undo, the loser leaves no trace. So the later laptop records both values in an unseen mark, and either writer's undo sets the other's (`text/rivals.go`).
Keeping that in Ann's memory was weighed, but she may learn of the merge only from a snapshot.

**Cost.** One mark for each such conflict, until that format is next set there or the text is erased. It holds the value that lost, such as a link's address.

**The rest.** `Mark` also wrote where the text had the format already, and its undo left that part alone, so a co-editor's removal there stayed beaten. It now writes only
where it changes something, as a patch does.

**Comments, and new words (EG28).** The notes and rivals were only for marks without a name, and for text that both writers had. So a comment that an undo put back beat a co-editor's removal, or the one that came with a new word.
They are now for named marks too, under a hash of the name, and an undo's mend covers what has arrived within it. Of 8,000 histories, 13 broke the law before and 1 does now, in which a comment on moved words reaches a new paragraph (EG29).
A commenter writes none of this, since the service takes no such marks from one.

**Tests.** `TestEditsMadeApartMergeAsMeant`, `TestAnUndoneFormatGivesWayToItsRival`, `TestAnUndoneMarkSparesARemovalWhereItChangedNothing`, `TestAnUndoneRemovalOfACommentSparesAReplacement`.
