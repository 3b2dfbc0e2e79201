# WB2: a verdict given in Word takes words that somebody offline has kept

**Closed since.** An import now writes a Hide, with the verdict flag on suggested characters, so the opposite verdict keeps them. The rest of this page is from before that.

**Found by** a tester of the clients, on real processes.

**How it shows.** The deletion of "not" is suggested, and the book exported. Ben, offline, rejects it. The author accepts it in Word, and the file is imported. When Ben returns the word is gone, and nobody is told.

**Cause.** The file just lacks the word, so the import deletes it, which is final. A verdict in an editor only hides it.

**Tried.** A Word import hid each deleted run that was all suggested, with the mark `dropped`. The tester's case then passed, on real processes. It was not kept:

- The words stayed in the stored text, and in Delta exports. Only an open editor deletes hidden words, so a user who removed them in Word and then erased the versions would still have them.
- An import was refused if somebody had given the same verdict in an editor meanwhile. That merges now.
- `TestMovesAndConcurrentEditsAreExactListedOrRefused` failed.
- It missed a suggestion with its space before the word, and all suggested paragraphs.

**Why no fix is whole.** The same file results from accepting the deletion, which must give way to Ben, and from deleting the words by hand, which must be final.

**Test.** `TestWordsThatAWordFileDropsAreKeptIfSomebodyOfflineKeepsThem`, in internal/convert. It is expected to fail.

**Since closed.** See [verdicts as Hides](../verdicts-as-hides.md).
