# RF7: a comparison with `"parts": null` stopped the editor's

**Found** by the tester of the clients. Release 1.2 has it too.

**How it showed.** After a program commented on a passage with an empty paragraph, the editor stayed at "Comparing…".

**Cause.** A change of only a block's marker has no parts, and Go wrote the nil slice as `null`.

**Fix.** It is an empty list. A first fix, in `versions.Compare`, passed its test and not the case: the list became nil again on its way back from the child process.

**Test.** `TestACommentOnAnEmptyParagraphHasAListOfParts`.
