# HV4: an import that a laptop had brought back was made again

**How it showed.** A file was imported after the backup, and Ann deleted one of its words. After the restore her laptop brought all that back.
A retry of the import then put the word in again, and answered 200.

**Cause.** The record that makes an import once is kept with the versions, which no laptop has.

**Fix.** An import's laptop shows a hash of its text in the ledger. If an adopted or merged state has one with this text, and no record knows
it, the import counts as made, and is recorded so. It then changes nothing, or gets 412 with a version that does import it again.

**Test.** `TestAnImportThatALaptopHasBroughtBackIsNotMadeAgain`, in client.

**Cost.** In a manuscript that has been restored, each import reads the bases. A forced import and a restored version leave no record, so a later
import of just that text can be refused once. An import that 1.0 made is not recognised, nor one whose ledger row and bases have gone.
