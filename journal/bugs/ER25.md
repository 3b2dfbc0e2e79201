# ER25: restoring a deleted paragraph deleted a co-editor's new one in its place

**Found by** the tester of reviewing in the editor.

**How it showed.** Ann deleted a paragraph, and Ben typed an unrelated one there. The comparison showed the two as one replacement, so restoring hers removed his. So did restoring a selection of only the old words.

**Cause.** Paragraphs that neither words nor ids paired were paired "from the top". And the editor sent every change that merely touched the selection.

**Fix.** Two paragraphs that share no word, no cell and no list's item are two changes, unless one is blank. The editor sends only the changes that the selection overlaps.

**Cost.** A paragraph that was wholly rewritten comes back beside its successor, which takes a second click to remove.

**Left, as ED1.** Two paragraphs that share any word, if only "the", can still be one change. The comparison shows what restoring that removes.

**What failed.** Counterparts were also parted if they shared no four words in a row, and the matcher's own cost was lower without them. That passed the law below with common words mixed in.
But it parted "He left. She stayed." from "He ran. She sat.", so restoring doubled the paragraph: six stories of `TestARestoreChangesOnlyWhatWasShown` failed. It is one more measure of likeness, and was dropped. Only ids of characters in versions can tell the two cases apart.

**Attacked** by a reviewer (VA2). The first fix took a scene break or a rule for blank, since it has no word, and parted a rewritten bullet from itself.

**Tests.** `TestWhichBlocksWithNoWordInCommonAreOneChange`, `TestRestoringDeletedParagraphsRemovesNoWordThatWasTypedSince`, `TestRestoringAParagraphSparesANewOneInItsPlace`, and the last of `web/test/versions.test.ts`.
Three older tests expected the pairing from the top, and now expect two changes in just that case.
