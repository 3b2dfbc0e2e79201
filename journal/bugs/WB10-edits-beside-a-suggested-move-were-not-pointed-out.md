# WB10: an offline edit in a passage that was moved with Suggest was not pointed out

**Found by** a tester of the clients, on real processes.

**How it showed.** Ann suggested moving a paragraph, and that was accepted. Ben, offline, had added a sentence at its end, which then followed the wrong paragraph.
A comment of his stayed on the hidden original. Neither was listed as a stray.

**Cause.** `web/internal/away` counted a character as gone only if the other side had deleted it. A verdict only hides it, and the sweep waits for Ben.

**Fix.** A character is gone too if it showed in one side's text and a verdict hides it in the merged text. Hidden text is no longer taken for the moved copy,
as that of a rejected move was. Both hold whichever writer returns later.

**Limits.** As with any move, the copy must have been inserted while the two were apart. If Ben already had the suggestion, his typing is offered only
*Move to cursor*, and his comment on the struck text is not listed. A verdict that is given after the two have met is not pointed out.

**Test.** In `web/test/strays.test.ts`, the four tests of a move that "is accepted" and the one of a move that "is rejected" fail without the fix.

**Cost.** If a merge brings a verdict, the laptop reads the text once more.

**Attacked.** A tester who had not written the fix carried edits after 300 random accepted moves, all rightly. Two older faults now reach a returning writer who has only given verdicts.
If both moved one paragraph, carrying both strays deletes both copies (XG2). A co-editor's deletion is offered for the same phrase in an unrelated new sentence (XG3). Rejected typing is now listed as a stray too.
In a book of 600,000 characters, a return with 1,000 formats in an accepted move of 200,000 took 3.7 s, as after an untracked move. It had taken 1.2 s.
