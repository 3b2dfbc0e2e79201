# EG3. A correction of a passage's first word or last letter does not follow its move, comment or link

**Found by** the tester of the engine, on real processes.

**How it showed.** Ben, offline, moves "Tuesday it is.". Ann pastes "Friday", which she has cut, over "Tuesday", or erases it key by key and types "Friday". Or Ben comments on "page 5" while Ann types "6" over "5". The result: "Friday" stays in the old paragraph, and " it is." arrives without it. The comment covers "page " only.

**Cause,** in release 1.2. `resolver.insert` places new text inside what it replaces only if it is typed, in the same patch, over two or more characters. A paste and Backspace go before the range, and one letter goes after a mark that ends there.

**Fix.** A correction goes inside what it replaces, and co-editors type after the hidden rest; see [rule 7](../what-writers-mean.md), which also has the costs and what failed.

A word of one character has no inside, and typing before it fails the mirror case. Its correction leaves the note of [QD8](QD8-new-words-leave-with-rescued-text.md), and the later laptop
carries on a mark that ends there (`LookAtMarkedCorrections`). A commenter's does so too.

**Tests.** `TestLaws`, "corrections follow marks"; `TestACorrectionOfAOneLetterWordStaysInItsComment`.
