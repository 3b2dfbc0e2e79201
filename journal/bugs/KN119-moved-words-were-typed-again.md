# KN119: words that a file had moved were typed again

**Found by** a reading of the documents.

**How it showed.** A Markdown file moved "all day" to another paragraph. A word that was typed between the two offline stayed behind.

**Cause.** An import moved only whole blocks.

**Fix.** If a patch deletes a phrase that the text has once, and inserts just that phrase where the result has it once, those characters are moved. The text is the same either way. Restores get this too.
One word, or a phrase that is changed as well, may be a coincidence, and is still typed again. So is all beyond 128 phrases.

**Still open.** A block that is copied and then changed gives the same Markdown as one that is changed and then copied back.

**Cost.** A slot for each phrase, and a search of both texts.

**Tests.** `TestAnOfflineEditFollowsWordsThatMarkdownMoves` and `TestMovingWordsGivesTheTextThatThePatchDoes`.
