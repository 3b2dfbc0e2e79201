# TT4: an import that died just after saving its comments could revive one later

**Closed since.** See [receipts](../receipts.md). The rest of this page is from before that.

**Found by** a tester of the fixes to footnotes and Word comments, who suspected it; a test with a failing store then showed it.

**How it showed.** An import saved a new comment, and died. A co-editor deleted the comment. The file was imported again, and the comment was back.

**Cause.** The traces that [TL11](TL11-a-file-edited-further-revived-a-thread.md) added were noted only after the comments were saved.

**Fix.** They are noted before the comments are sent, with the laptop that sends them and the stamp of its last edit. They count once a later note says that the comments were saved,
or if the comments' ledger has that edit. So the traces of a comment that was never saved keep nothing out.

**Test.** `TestAnImportThatDiesAfterSavingACommentDoesNotReviveIt` and `TestTheTracesOfACommentThatWasNeverSavedDoNotCount`, in internal/api.

**Cost.** One more write to the versions for an import that changes comments.

**Still open.** If it dies just then, and a cut makes the ledger forget its laptop, as it does after 128 others, its comments count as new again.
`TestAnImportThatDiedLongAgoAfterSavingACommentDoesNotReviveIt` shows it, and is expected to fail. An import that died just before saving leaves the same notes and the same ledger.
Counting the traces then would keep out a comment that nobody has ever seen, which is worse.

**Attacked.** Deleted comments stayed deleted when their files were imported again, on real processes. No server was killed between the two writes.
