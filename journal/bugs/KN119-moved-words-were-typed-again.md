# KN119: words that a file had moved were typed again

**Found by** a reading of the documents.

**How it showed.** A Markdown file moved "all day" to another paragraph. A word that was typed between the two offline stayed behind.

**Cause.** An import moves only whole blocks.

**An attempt, undone (QU4).** If a patch deleted a phrase that the text had once, and inserted just that phrase where the result had it once, those characters were moved. That cured the case, and 2,000 random
patches gave the same text as before. But it is a guess. A tester's file changed two dates, so that one's new value was the other's old one. An offline correction of the first then changed the second, and read as sound.
A word that is left behind at least shows.

**Still open.** A file without labels does not say which words were moved, nor which of two like blocks is the copy.

**Test.** `TestAnOfflineEditFollowsWordsThatMarkdownMoves` is expected to fail.
