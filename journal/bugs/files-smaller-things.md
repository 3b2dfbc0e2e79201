# What the review of imports, versions and backups noted without a case

**Found by** the outside reviewer of 1.0's files, versions and backups.

The review of 1.0 listed some smaller things, and some that it had not looked at. This is what became of each.

| noted | now | shown by |
| --- | --- | --- |
| A comment's quotation keeps erased text | It is the comment's own text, which nothing promises to erase. [Erasing](../../docs/operating.md) says to delete the thread first | |
| Extra Markdown cells, `<q>` and drop caps were lost in silence | Fixed: [IM1](IM1-small-losses-that-were-not-listed.md) | its tests |
| A paragraph of over 200 numbers could not come back from Markdown | Fixed | `TestNothingInMarkdownIsDroppedInSilence` |
| A failed confirmation made a backup each minute | Fixed: [LI2](LI2-a-failed-confirmation-pushed-out-backups.md) | its test |
| Commands waited for ever for a silent server | Fixed, in the one client that all commands use | `TestACommandFailsUnlessItIsTheAPIThatAnswers` |
| No alert watches the backup's age | Unchanged. No document promises one, and a backup that fails now says so and is tried again | |
| Taking a change back in a file that the editor has imported does nothing | By design: that file is a second copy of its export, which must undo nothing. See [IM2](IM2-a-file-edited-further.md) | |

| not looked at | now |
| --- | --- |
| Files in Word or LibreOffice | `make word` passed with Pandoc and LibreOffice, on a book of 608,000 characters. It had been failing, only because exports now mark imported authors as unverified; it now requires that mark. **Word itself has still not been tried** |
| A real S3 service | **Still not tried,** since none could be reached. The tests use the S3 protocol against gofakes3 |
| Bytes left in the store after an erasure | `TestDeletedSentenceLeavesTheStores`. The audit of calls also searches the disks for erased text, versions and images |
| Nodes killed during an import, a backup or a restore | `make interruptions`, which found nothing in 67 kills of each |
| The editor's dialogs in a browser | `web/test/files.test.ts` and `web/test/versions.test.ts` |
| The commands `store`, `server`, `cluster` and `nodes` | internal/e2e runs them as processes, and `TestTheHelmChart` adds a node. The audit of calls adds, removes and replaces nodes under load |
