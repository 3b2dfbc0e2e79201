# QD3. A replaced full stop, digit or Chinese character goes with the word before it, and leaves its own word and marks

**Found by** the tester of [the new editing rules](../what-writers-mean.md), which caused it.

**How it showed.** In "He left quickly." Ann moves " quickly". Ben, offline, selects "." and types "!". Or one replaces 北 in 我们去北京, while the other moves or links 北京. The result: "He quickly! left"; 我们去南。…京

**Cause.** internal/view/resolve.go `findInside`: one character that follows a letter is replaced on its left side, even if it is itself no letter. In Chinese nearly every character follows a letter.

**Fix.** Only a letter of a script with spaces is replaced on its left side.

**Test.** `TestEditsMadeApartMergeAsMeant`.
