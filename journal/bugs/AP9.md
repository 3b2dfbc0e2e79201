# AP9: `authors` garbled a long subject

**Found by** the tester of the HTTP API.

**How it showed.** For a subject of 99 characters it named one that does not exist.

**Cause.** A ledger's member has a subject of over 88 bytes cut short, with a hash.

**Fix.** Such a subject is left out, as in a webhook's list.

**Cost.** Those words have no author.

**Test.** `TestAuthorsNamesNoSubjectThatHasBeenCutShort`.
