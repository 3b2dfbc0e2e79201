# ER8, ER9, HP6, HP22: restoring a passage took half of a thing

**Found by** the tester of reviewing in the editor, and the tester of a publisher's backend.

**How it showed.** One end of a move was restored, so the sentence was nowhere. A reference came back without its note, a row was torn, and words were glued to the heading before.

**Cause.** Each pair of paragraphs was restored by itself.

**Fix.** Pairs are tied if they differ in one footnote, row, table's columns or first line, or if one has lost words that another has gained, and both texts have those equally often. Tied pairs are shown and restored together, and each one's id covers them all, so nothing unseen is undone. A deleted paragraph's words bring its marker.

A version has no ids of characters, so a move is known by its words: a sentence, five words in a row, or a whole stretch that was only removed and added. One that was also reworded beyond those is two changes.

**Cost.** Other changes in a tied paragraph are undone with it. A comparison compares each changed paragraph's words once more.

**Tests.** `TestRestoringAPartOfAThingRestoresAllOfIt`, the two after it, and `web/test/whole-things.test.ts`.

**Versions with no order.** [QG1](QG1-a-move-was-guessed-from-words.md) replaced the words with a stored order, which a version from before 1.3 lacks. It is now taken to have had no moves. In 600 random histories, most of which
had moves before the version too, restoring a passage lost or doubled a word in 527 before, and in 83 now. Ignoring moves of one word, for fear of false ties, gave 338. The test is `TestRestoringEitherEndOfAMovePutsItBack`.
