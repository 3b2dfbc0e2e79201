# EG1. Undoing a replacement puts a co-editor's words inside the old word

**Found by** the tester of the engine, on real processes.

**How it showed.** Both are online. Ann replaces "Tuesday" by "Friday". Ben types on after it, or starts a paragraph there. Ann undoes. The result: "T morninguesday", and "T¶Bring tea.uesday."

**Cause,** in release 1.2. `resolver.insert` in internal/view/resolve.go (and `editWriter.replace`) stores new text after the FIRST character of what it replaces, so all that is typed after it is inside the hidden word.

**Fix.** A correction goes inside what it replaces, and co-editors type after the hidden rest; see [rule 7](../what-writers-mean.md), which also has the costs and what failed.

**Test.** `TestLaws`, "words stay whole".
