# TL5: a suggested indent was not listed until a reload

**Found by** a tester of the clients, in Chromium with a real server.

**How it showed.** With *Suggest* on, Tab in a list was stored as a suggestion, but no open editor counted or listed it.

**Cause.** While it knows of no suggestion, the panel looks again only for certain attributes, and `restyle` was not among them.

**Fix.** It is now.

**Test.** "a suggestion that only indents is listed at once", in web/test/review.test.ts.

**Attacked.** After each of 13 sequences of keys in lists, a quote, code and a table, with undo and redo, both open panels counted what a reloaded page did. Nothing was found.
