# YC4: typing that was carried out of an accepted move was struck out in the copy

**Found by** a tester of the fixes of XG1 to XG3, with random pairs of edits on real laptops.

**How it showed.** Ann moved a paragraph with *Suggest*, and accepted that. Ben, apart, pasted a longer sentence over one of its own. *Carry it there* put his sentence in the copy
with the marks `deletion` and `dropped`, so it could read as a deletion that Ann had suggested.

**Cause.** Typing that lands within an accepted deletion takes on its marks in the merge, and carrying copied every mark.

**Fix.** An edit records that its typing had no verdict before the merge (`Unjudged`). Both marks are then taken off whatever has `dropped` when it is carried.
Typing that its own writer had rejected or struck out keeps them, as does that of a report which an earlier build stored.

**Cost.** If somebody accepts a deletion of such words after the merge, and they are carried before the sweep, they show again. That can be undone.

**Tests.** "typing that is carried out of an accepted move is not struck out", in `web/test/strays.test.ts`, fails without the fix. The next one guards rejected typing.

**Measured.** It changed the result in 5 of 2,000 random pairs of edits, each time only by taking those marks off carried words.

**Attacked.** On real laptops. The cost is real, and a suggestion that was rejected after the merge shows again too ([YE2](YE2-carrying-takes-off-a-later-verdict.md)).
