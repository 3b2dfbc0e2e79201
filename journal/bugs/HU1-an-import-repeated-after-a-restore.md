# HU1: an import that was repeated after a restore was there twice

**Found by** a fresh reader who was attacking the fixes for KN4 and AU13.

**How it showed.** A book was imported after the backup. After the restore it was missing, so it was imported again. A laptop then
brought the first one back, and the book was there twice, with no mark and no notice. So was a chapter that a version had restored.

**Cause.** The record that makes an import once is kept with the versions, and was lost with the cluster. To an adoption the two were
different people's edits. For a new book, [KN4](KN4-typing-under-a-lost-name.md)'s fix had opened the way.

**Fix.** An import numbers its asks from a hash of its text, which so shows in the ledger. If an offered state has an import that this
log lacks, and one of the same text has added something here, the state is merged by paragraphs. One that is still under way is retired.
The text just after the repeat serves as the base, so that later changes to the imported paragraphs come back as changes.
An import that 1.0 made says nothing of its text, so it counts as a possible repeat of any other. Its text is never taken as the base, even if it is as long,
since that would delete a different import. An import's comments have an errand of their own, so that they stay exact.

**Tests.** `TestAnImportThatIsRepeatedAfterARestoreIsThereOnce`, `TestARepeatedImportThatALaptopOvertakesIsThereOnce`, and
`TestAnotherImportAfterARestoreLeavesTheRecoveryExact`, `TestAnImportOfRelease1ThatIsRepeatedAfterARestoreIsThereOnce` and
`TestAnotherImportBesideOneOfRelease1IsKept`, in client.

**Cost.** That manuscript's laptops take the fallback. No format changes. Beside an import of 1.0, an unrelated one costs that too.
A file that has changed between the two is another import, and both are kept. If somebody else wrote between the restore and
the repeat, or the recovery has been followed by a cut, a paragraph that was imported and then changed is there in both forms.

**Attacked.** By reading: a hostile writer cannot set it off, since no laptop from outside may have an import's name, and the base holds only
what the offered state has had too. A paragraph that is there in both forms is marked, and the laptop tells
(`TestAParagraphOfARepeatedImportIsMarkedIfItIsThereInBothForms`). The other order, and comments, gave HV4 and HV3.

**Attacked.** By reading again, for honest imports: a row of 1.0 that the offered ledger has forgotten costs no exactness, since it has no entries after the restore.
