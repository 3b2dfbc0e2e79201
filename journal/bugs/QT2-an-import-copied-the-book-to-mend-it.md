# QT2: an import copied its book for mends that it may not write

**Found by** the slow tests.

**How it showed.** A server with 2 GB held 2,045 MB with its children, while it imported a full-size book.

**Cause.** A laptop that sends before it reads prepares its mends on a copy of the text. An import's laptop did so too, though it must stay one entry.

**Fix.** It prepares none. In one run each, the server's own peak was 1,128 MB in 1.2, 1,592 MB before this fix, and 1,003 MB after.

**Cost.** None.

**Test.** `TestAFullSizeBookGoesThroughEveryFormatOnASmallServer`.
