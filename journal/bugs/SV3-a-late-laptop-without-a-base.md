# SV3 (open): a late laptop without a base brings deleted paragraphs back

**Found by** the outside review of 1.0. It is what the fixes for SY3 and SY4 leave.

**How it shows.** A laptop with saved edits that a backup lacks returns after the recovery, and after the bases have expired. It adds each paragraph
that the service lacks, and its notice says that deleted text may be back.

**No fix is possible.** The laptop has "A B", and the service "A". Either B was written in the lost log, and must come back; or the backup had it,
and it has been deleted since. The two differ only in what the backup had. The service could tell by keeping that text, or a hash of each paragraph,
by which a guess can be checked. That is a base ([SY3](SY3-a-late-state-undoes-deletions.md)), and it expires because deleted text must be erased after `--keep-versions`.
The laptop could tell by keeping its text as of every moment at which a backup may have been made, which is never to erase either.
Of the two errors, Stet makes the one that loses nothing.

**Test.** `TestALateLaptopWithoutABaseBringsNoDeletedTextBack` in `client`, marked as expected to fail.

**The order is fixed.** Its unsent paragraphs were added first, with the mark, and so no longer matched its own. The saved ones then went after them. Matching now
ignores the mark. `TestAMissingParagraphGoesBeforeALaterOneThatWasRecovered`. The title is as the paragraphs: with no base, nothing says which side changed it.
