# EG7. Taking off one link destroys the links in paragraphs that a co-editor has added after it

**Found by** the tester of the engine, on real processes.

**How it showed.** A paragraph ends with a link. Ben adds a paragraph after it, with a link of his own, and that is saved. Ann, offline, takes off the first link, and returns. The result: Ben's link and its address are gone, with no notice. Ann never saw them. His bold goes likewise if she takes off bold.

**Cause,** in release 1.2. `editWriter.set` in text/author.go: `stops` is false for every removal, so it runs to the next character, over all that is inserted there, and the higher stamp wins.

**Fix.** A mark stops at its block's end, and a removal ends as its mark does; see [rule 2](../what-writers-mean.md), which also has the costs and what failed.

**Test.** `TestEditsMadeApartMergeAsMeant`.
