# WB10: an offline edit in a passage that was moved with Suggest was not pointed out

**Found by** a tester of the clients, on real processes.

**How it showed.** Ann suggested moving a paragraph, and that was accepted. Ben, offline, had added a sentence at its end, which then followed the wrong paragraph.
A comment of his stayed on the hidden original. Neither was listed as a stray.

**Cause.** `web/internal/away` counted a character as gone only if the other side had deleted it. A verdict only hides it, and the sweep waits for Ben.

**Failed attempt.** A character counted as gone too if it showed in one side's text and a verdict hid it in the merged text, and a co-editor's edits were also
looked at if the returning writer had only given verdicts. A tester who had not written it carried edits after 300 random accepted moves, all rightly.
But if both had moved one paragraph, carrying both strays deleted both copies (XG2). After any offline verdict, a co-editor's deletion was offered for the same phrase
in an unrelated new sentence, and rejected typing was listed (XG3). In a book of 600,000 characters, one return took 3.7 s in place of 1.2 s.
A missing offer is the smaller harm, so it was undone. One part stays, as it only takes offers away: hidden text, such as that of a rejected move, is not taken for the moved copy.

**Limits of the attempt.** The copy had to be inserted while the two were apart. If Ben already had the suggestion, his typing was offered only
*Move to cursor*, and his comment on the struck text was not listed. A verdict that was given after the two had met was not pointed out.

**Still open.** In `web/test/strays.test.ts`, the four tests of a passage "whose move is accepted" are marked.

**Since closed.** See [verdicts as Hides](../verdicts-as-hides.md).
