# RF3: a moved and renamed column is retyped

**Found by** the tester of the clients. Release 1.2 has it too.

**How it shows.** A Markdown file swaps two columns, and changes the header "City" to "Town". Ann's offline change of Rome to Milan becomes a new row, Rome stays, and `lost` is empty. HTML with labels is right.

**Cause.** `columnsOf` in `textdiff/tables.go` knew a column by its first cell, or by all of its text, which includes that cell. So the unchanged cells below did not say which column it was.

**Fix.** A column whose first cell the other table lacks is named by the cells below. Giving every column that second name was not built: like figures in two columns would then contradict their headers.

**Cost.** A deleted column and a new one with the same figures look the same as a moved one. So a renamed column with no label is in doubt if any column has moved.

**A second fix,** for a column that is also changed below: two renamed columns are one if most of their cells are the same, and that is so of no other. One cell in common would not do, since figures repeat.
A column in which a file changes most cells, and its header, and its place, is a new one.

**Tests.** `TestAnOfflineEditFollowsAColumnThatMarkdownMovesAndRenames`, `TestAnOfflineEditFollowsARenamedColumnWithAChangedCell`.
