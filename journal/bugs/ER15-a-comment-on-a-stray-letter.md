# ER15: a Word comment landed on a stray letter

**Found by** the tester of reviewing in the editor.

**How it showed.** A file commented on "blue owls", while a co-editor made that "red hens". The comment was on the "s".

**Cause.** The editor spares the letters that both wordings share, and the merge put the comment only on old letters.

**Fix.** A new comment also covers what a co-editor has typed in place of a part of one of its words.

**Cost.** None.

**Test.** `TestAWordCommentOnReplacedWordsIsOnNoStrayLetter`, which also repeats the import.
