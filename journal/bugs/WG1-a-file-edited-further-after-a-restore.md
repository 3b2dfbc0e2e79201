# WG1: after a restore, a file that was edited further brought a deleted word back

**Closed since.** See [receipts](../receipts.md). The rest of this page is from before that.

**Found by** a tester of restores, on real processes, and repeated by another.

**How it showed.** A file added "sly" after the backup. After the restore Ann's laptop brought that back, and she deleted the word. The file was then
edited elsewhere, and imported through the API with its old version. The answer was 200, "sly" was back, and nothing was listed. Without the restore the word stays out, and is listed.
`stet import` writes the new version into the file, so it takes the API, or a program that saves the old version again.

**Cause.** The record of what each file with a stamp stood for is kept with the versions, and the restore lost it. The note that stands in for it
([HV4](HV4-an-import-repeated-after-a-laptop-brought-it-back.md)) is a hash of the file's whole text, so it knows only the very same file.

**Attempt.** Nothing says which export a lost import was of, so let it count as one of each earlier export, as an import of 1.0 does. The file then gets 412 on real processes.
The price is that every other file that was out is refused once too, with the version that lets it through. It does not help if the file's version is not kept and the text has come back to just that.
It is not in the release, because it refuses every other file that was exported earlier from that book, and no tester has attacked it.

**Test.** `TestAFileThatIsEditedFurtherAfterARestoreBringsNoDeletedWordBack`, in client, is expected to fail.
