# HP3: a reply from Word was taken for its like

**Found by** the tester of a publisher's backend.

**How it showed.** A second "Done." was confirmed, and was in no thread. So was a second freelancer's "Yes.".

**Cause.** A remark was its author and its words. Its id was those and its place in the thread, which recurs once other replies are deleted.

**Fix.** The same words at another time are another remark, wherever the file has kept that thread's dates. A new remark's id follows from all of the conversation up to it. One with no date is never taken for one that somebody else has suggested. Ids from the import's receipt were rejected: a file that is imported again after a restore must give the same ids.

**Cost.** An undated reply is there twice if two people suggest files that both have it.

**Tests.** `TestAReplyFromWordIsNotTakenForItsLike`.
