# FI26: a Word import that added a comment reported a loss that did not happen

**Found by** the outside reviewer of 1.0's files, versions and backups.

**How it showed.** The comment arrived, and the import said that a change was not made exactly.

**Cause.** `Check` exported the result without the file's new threads. It also named only the first difference.

**Fix.** The comparison shows the file's own threads too, and `Check` names each place.

**Test.** `TestANewCommentInWordIsNotReportedAsLost`.

**Cost.** None.
