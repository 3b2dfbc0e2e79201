# QI12: two accepted moves swapped figures

**Found by** a tester of the clients.

**How it showed.** Ann suggested a column's move, and Ben, offline, a row's. Accept all left his row in the old order. If both suggested one row's
move, Reject all left an empty paragraph in each cell.

**Cause.** Accept had its own code to order cells, which took its pattern from the wrong row. And each move had left a struck copy of each marker.

**Fix.** That code is deleted. A verdict ends with the engine's mend of tables, in which a row whose columns have just been rearranged leads the
others. Reject keeps one copy of a marker.

**Cost.** An edit that adds, moves or removes cells reads the book once, and such a verdict twice. Nested tables are not put in order.

**Test.** `web/test/suggested-tables.test.ts`.
