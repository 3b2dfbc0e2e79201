# VW1: a short text passed for a long one

**Found by** a reading of the code.

**How it showed.** A short text with a large snapshot was wiped, and got no automatic version.

**Cause.** Its length was guessed from the numbers that edits name, which hidden characters have too.

**Fix.** The bound is a quarter of the bytes of text that the snapshot counts. The guess and its threshold are gone.

**Cost.** A search reads the snapshot's counts.

**Tests.** `TestWipingAShortTextWithALongPastLeavesAVersion`.
