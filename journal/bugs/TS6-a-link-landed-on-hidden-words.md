# TS6: a file's link landed on hidden words

**Found by** a tester of the fix of [TL9](TL9-a-rejected-suggestion-swallowed-a-word.md), on real processes.

**How it showed.** Ben's rewording of a sentence was accepted. A file linked a word that both wordings had. The import reported that, but the link was on the old, hidden word.

**Cause.** A merge left out only the hidden text that had been added since the base. What had been hidden since counted as merely formatted.

**Fix.** It leaves out all that has been hidden since the base. An accepted deletion is then a deletion like any other.

**Test.** `TestAFilesFormatDoesNotLandOnWordsThatAVerdictHasHidden`, in api.

**Cost.** A file that changes words whose deletion has been accepted is refused, as if they had been deleted outright.

**Attacked.** Of 166 random merges after accepted and rejected suggestions, on real processes, 164 were right and 2 were refused. A format is still lost if it lands on a twin word that is suggested, and only rejected after the import.
