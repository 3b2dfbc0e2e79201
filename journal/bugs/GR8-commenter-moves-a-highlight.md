# GR8: a commenter moved a writer's signed remark onto another sentence

**Found by** the tester of access and erasure.

**How it showed.** Ann's "Checked: true." stood on words that she had never marked.

**Cause.** The owner checked whose an anchor is, but not whose a comment is.

**Fix.** [It reads the comments](../reviewing-commenters.md), and refuses a mark whose thread another subject has started. The laptop drops that mark, and says so.
A suggested file could extend the highlight too. The import now leaves that out, and lists it.

A thread with no signature, such as an imported one, goes by its author's name.

**Still open.** The owner cannot tell guests apart; see QK4. Their names cannot stand in, since a guest may take another between writing and sending.

**Tests.** `TestACommenterMovesOnlyTheirOwnHighlights`, `TestASuggestedFileMovesNobodysHighlight`, `TestACommenterMovesNoImportedHighlight`.
