# CN14: changing one paragraph's link in Go changed the next one's

**Found by** the tester of connectors.

**How it showed.** One link covered two paragraphs. Setting `href` on the first in `EditTree` saved it on both.

**Cause.** `blocks.Read` gave the same slice and maps to every node of a run.

**Fix.** Each node gets its own. The copying stops at the 256 MiB of marks beyond which `Write` refuses a tree, so that a run
of many marks over many line breaks cannot exhaust a reader's memory.

**Cost.** A run's marks are decoded once for each node, and not once in all.

**Test.** `TestAlteringOneNodesMarksAltersNoOther`.
