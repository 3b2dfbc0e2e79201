# RK8. Undoing a paragraph's deletion tears it in two, if a co-editor has typed in it and moved the paragraph before it

**Found by** the audit of recorded calls, on real processes.

**How it showed.** The text is "Title.¶One.¶She signed the lease.¶Three." Ben, offline, types "new " before "lease", and moves "One." to the end. Ann deletes "She signed the lease." Ben's edits arrive. Ann undoes. The result: "Title.new lease.¶Three.¶One.¶She signed the "

**Cause,** in release 1.2. `doing.putInPlace` in `internal/view/step.go` judges each stretch between co-editors' insertions by itself. Only the last may stay for being beside its old right neighbour, so the others are moved after the old left neighbour, wherever that has gone, and without the co-editor's words. The Keep alone would have been right. This is not EG4: Ben's move holds no hidden text.

**Fix.** An undo moves nothing that it brings back; see [rule 1](../what-writers-mean.md).

**Test.** `TestLaws`, "undone text leaves no trace".
