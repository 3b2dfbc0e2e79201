# CN5: a block of the type "text" stopped imports and `editTree`

**Found by** the tester of connectors.

**How it showed.** Both refused the tree that Stet itself had read.

**Cause.** Only words may have that type, but the reader gave it to blocks, containers and atoms.

**Fix.** There it reads as missing.

**Cost.** None.

**Test.** `TestOnlyWordsReadAsTheTypeText`.
