# TE5: two empty rows became one that was twice as wide

**Found by** a developer, from a lead of a tester of the clients.

**How it showed.** Two Go laptops that were offline each added an empty row to a table of two columns, with `EditTree`. Once they had synced, the table
had one new row, and four columns.

**Cause.** A new container's id followed from the document's text, which was the same on both. Neighbours with one id are one container.

**Fix.** `blocks.Diff` picks random ids, as editors do. `blocks.Write` still derives them from the text, since the repeat of an import must make the same edits.

**Test.** `TestEmptyRowsThatTwoLaptopsAddOfflineAreBothKept`, in client.

**Cost.** The patch that `blocks.Diff` returns is no longer the same each time.

**Attacked.** A tester merged pairs of `blocks.Diff` patches in one process: two empty rows, columns or tables, a row and a column, and one list made twice. All read rightly. Separate laptops were not tried.
