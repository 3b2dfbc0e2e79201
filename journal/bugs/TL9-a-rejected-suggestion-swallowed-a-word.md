# TL9: a rejected suggestion swallowed an import's word

**Found by** a tester of the clients, on real processes.

**How it showed.** "He was guilty." was exported. Ben suggested "not", which was rejected. The file, changed to "He was not guilty.", was imported with success, and the word was not in the book.

**Cause.** The merge saw Ben's hidden word, and took the change for one that both had made. An open suggestion counted likewise, so rejecting it later took the file's word away.

**Fix.** What has been added since the export and is hidden is no change. A suggestion does not stand for words that the file adds outright.

**Test.** `TestASuggestionOfTheSameWordDoesNotStandForAnImports`, in api.

**Cost.** While the suggestion is open, the import is refused. A merge into a text that hides something makes one more comparison.

**Attacked.** A tester ran 21 pairs of a suggestion and a file on real processes, each rejected, accepted and left open. No word of a file was lost, and repeating an import changed nothing. A link or format
can still land on hidden text and be lost unlisted, as before the fix (TS6).
