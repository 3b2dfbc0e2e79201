# BA1: the versions of a huge text killed the server

**Found by** somebody attacking the fix for AC3.

**How it showed.** A server that was held to 2 GB ran out of memory. One way was to read `versions/present/content` of twelve million
line breaks and one `dropped` mark, which any reader may do. The other was to save a second version of 24 million characters.

**Cause.** AC3's fix moved rendering, patching and comparing to a child process. Hiding dropped text, clearing lapsed verdicts and a
restore's comparison stayed in the server, and so did the comparison by which a version is stored. Each takes up to 100 bytes for a
character or a block, and a manuscript may have 64 million.

**Fix.** The first three are steps in the child too. A whole restore that is too costly to compare replaces the text, so a spoiled book
can still be brought back. A version is compared with its parent only if the two have at most 6 Mi characters together.

**Test.** `TestTheVersionsOfAHugeTextDoNotKillTheServer` (slow).

**Cost.** A restore starts a child process. The versions of a text of over three million characters are stored whole, so fewer
automatic ones are kept of it.
