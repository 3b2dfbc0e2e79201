# HV4: an import that a laptop had brought back was made again

**Closed since.** An import of an earlier release that a laptop brings back gets a receipt with no file, and old stamps are then doubted; see [receipts](../receipts.md). The rest of this page is from before that.

**Found by** a fresh reader who was attacking the fix for HU1.

**How it showed.** A file was imported after the backup, and Ann deleted one of its words. After the restore her laptop brought all that back.
A retry of the import then put the word in again, and answered 200.

**Cause.** The record that makes an import once is kept with the versions, which no laptop has.

**Fix.** An import's laptop shows a hash of its text in the ledger. When an adoption or a merge brings one back that no record knows, that is noted with the
versions, and so outlasts ledger rows and bases. The next import of that text counts as made. It changes nothing, or gets 412 with a version that does import it again.
The first fix looked in the ledger and the bases themselves, and so forgot in time.

Release 1.0 left neither a record nor a hash, and its imports could be made twice after a mere upgrade too. So each counts as an import of every file whose version is
older than it. Those are told by the version that 1.0 kept before it, or by a note when a laptop brings it back. Later exports get a stamp that 1.0 never gave.

**Still open** if 1.0 made the import, the file's version is not kept (1.0 kept none that a restore has spared, or it has expired), and the text has come back to
exactly that version. No fix can tell: the repeat says "I started from the present text", and so does the first import of somebody who has just read the ETag, byte for byte.
Nothing that the cluster holds depends on which words the lost import had, once they are deleted and cut. To refuse the one, it would have to refuse every import by ETag in that manuscript, for good.

**Tests.** `TestAnImportThatALaptopHasBroughtBackIsNotMadeAgain`, `TestAnImportThatWasBroughtBackIsKnownAfterItsLedgerHasForgottenIt`, `TestAnImportOfRelease1IsNotMadeAgain`
and `TestAnImportOfRelease1DoesNotRefillAnEmptiedBook`, in client. `TestAnImportOfRelease1IsNotMadeAgainIfItsVersionIsNotKept` is expected to fail.

**Cost.** A file from before an import of 1.0 is refused once, though it may be another. A forced import and a restored version leave no record, so if one is brought back, a later
import of just that text can be refused once.

**Attacked.** By reading: after some hundreds of imports the oldest notes are forgotten, and those imports then count as 1.0's. A file that is older still is refused once, which
is right, since its record may have gone too.
