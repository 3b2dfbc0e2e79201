# FI16: a Word file that never had the comments removed all their anchors

**Found by** the outside reviewer of 1.0's files, versions and backups.

**How it showed.** The export's token could not read the comments. After the import every earlier comment had lost its text.

**Cause.** The file was compared with an export that had the importer's threads.

**Fix.** It is compared with one that has the threads of its base ([FI13](FI13-comments-have-a-base.md)) and its own. A file with
no base and none of the known threads is taken never to have had them. The export says that it left them out.

**Test.** `TestAWordFileThatNeverHadTheCommentsDoesNotRemoveThem`.

**Cost.** None.
