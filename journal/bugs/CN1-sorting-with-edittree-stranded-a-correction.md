# CN1: sorting a table with `editTree` stranded a co-editor's correction

**Found by** the tester of connectors.

**How it showed.** A dose that was corrected offline landed in a ghost row, and the sorted row kept the old one.

**Cause.** The comparison found the moves, and `blocks.Diff` threw them away. The row was deleted and typed again.

**Fix.** `blocks.DiffAltered` returns the characters that each moved block keeps, and both clients pass them on as moves.

**Cost.** A move is dearer than a copy, and leaves marks. Shuffling 5,000 paragraphs took 12 s of processor time, all but 0.4 s of it in the engine's moves.

**Tests.** `TestAnOfflineCorrectionGoesWithTheNodeThatEditTreeMoves`, and `edit-tree.test.ts`.
