# UW1: a word in a moved row or block lost a mark that the file cannot hold, unlisted

**Found by** a developer, with seeds 7190 and 8857 of `make soak-imports`.

**How it showed.** A file without labels moved a table and replaced a word in a first cell, or moved a word into a block that it also moved. The word lacked its unsaid mark.

**Cause.** `findStranded` looked only for that very word among the words that are typed, outside moved blocks.

**Fix.** It also looks at the words that a moved block gains, and at whether a passage of the word's deleted block is typed again. Which new word replaces which cannot be known there, so it is listed.

**Cost.** None.

**Tests.** `TestAWordThatLosesAnUnsaidMarkInAMovedBlockOrRowIsListed`.
