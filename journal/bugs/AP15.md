# AP15: the example backend spoiled its own index

**Found by** a tester of the API.

**How it showed.** A phrase with a suggested correction was found in neither spelling. A rejected correction beside an open one was suggested again. A book called `..` stopped the feed.

**Cause.** The example read the format `text`, which runs struck and suggested words together. It indexed that, and remembered places by it. It did not add `%09` to the three names that need it.

**Fix.** It reads the Delta. It indexes, and remembers places by, the text without suggested insertions, and quotes the whole text only in its edits. It adds the `%09`.

**Cost.** Suggested words are indexed and proofread only once they are accepted. Any other refusal of one book still ends the example.

**Test.** `TestTheBackendInPythonIsNotMisledByOpenSuggestions`.
