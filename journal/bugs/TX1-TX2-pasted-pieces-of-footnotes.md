# TX1, TX2: a pasted piece of a footnote replaced that note, or took in a paragraph

**Found by** a tester of TN1's fix, in Chromium with a real server.

**How they showed.** TX1: a range over two notes was pasted earlier in the book, and exports cited the copy in place of the second note. TN1's fix caused that.
TX2: a passage that ended inside a note was pasted, and the rest of the paragraph at the cursor became part of the note.

**Cause.** TN1's fix looked only at the start of what was pasted.

**Fix.** One rule for every pasted note replaces it. A note stays one only if a reference needs it, or it is dragged whole, and it is then closed at both ends. Otherwise only its content is pasted.

**Tests.** The two "pasting a passage…", in web/test/editing.test.ts.

**Cost.** A note that is copied without its reference is pasted as ordinary paragraphs.

**Attacked.** A tester tried about 40 ways to paste and drag in Chromium: with *Suggest* on, in lists and tables, from another book, and over a selection. Both first cases are right now. There were three finds.
[UE1](UE1-moved-footnotes-became-body-text.md), which this fix caused: a note that is about to go counts as present, so its copy becomes body text and its reference loses it. That takes a suggested move, a paste over the same passage, or a drag that ends at a note's end.
[UE2](UE2-pieces-of-nested-footnotes.md): the rule misses notes inside a quote, list or table. [UE3](UE3-a-reference-from-another-book.md), which is older: a reference that is pasted from another book cites this book's note of the same label.
