# TL8: a copied footnote kept its id

**Found by** a tester of the clients, in Chromium with a real server.

**How it showed.** A paragraph was copied with its footnote, and the copy was changed. Exports gave it the original's note, and put its own in the body.

**Cause.** The editor gave a pasted note no new id, and an export takes the first note of each id.

**Fix.** A pasted or dropped note whose id is taken gets a new one, with the references that came with it. See TN1 for one that comes with none.

**Test.** "a footnote that is copied with its reference is the only one of its id", in web/test/editing.test.ts.

**Attacked.** A tester tried about 30 ways to copy, cut, drag and paste in Chromium, and found two bugs. TN1: a word copied from a note and pasted at a paragraph's start makes that paragraph a note. That is old, but this fix gives it an id with no reference, so the Word export now leaves the paragraph out. TN2: a passage that is dragged with *Suggest* on still has two notes of one id, as before the fix.
