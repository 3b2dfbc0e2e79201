# WB4: find missed words with a tracked change, and "Whole words" matched parts of words

**Found by** a tester of the clients, in a real browser.

**How it showed.** "Jon" did not find "John" with its "h" struck out, and "Whole words" missed any word that a suggestion had put in place of another.
It also found "Table 1" in "Table 12", and राम in रामायण.

**Cause.** The struck characters were searched too, and only matches that overlapped them were dropped. And prosemirror-search takes only letters for parts of a word.

**Fix.** Each block is searched without its tracked deletions, and the matches are mapped back (web/editor/matches.ts). Digits and combining marks count as parts of a word.
Replacing a match that has struck text inside it does what selecting it and typing would.

**Test.** "words are found across what is struck out, and whole words include digits and combining marks", in web/test/find.test.ts.

**Attacked.** The first case passes in a real browser. Outside one, 40,000 random searches and replacements across struck text agreed with plain strings. With combining marks, 23 of as many did not:
in those that were read, "Whole words" sees a word begin after an accent that is formatted apart from its letter.
