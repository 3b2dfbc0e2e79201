# HA4: a merge took the earlier of two bases

**Found by** a fresh reader who was hunting for bugs.

**How it showed.** After a second restore, a late laptop brought back a paragraph that the second backup had, and that a co-editor had since deleted. It was not marked.

**Cause.** The base with the highest index was taken for the furthest. But a log keeps its own indexes when it adopts a state, so the state that was
adopted after the first restore had a higher one than the second backup.

**Fix.** A base that contains another is the further. Indexes decide only between two of which neither does.

**Test.** `TestALateLaptopIsMergedAgainstTheLaterOfTwoBackups`, in client.
