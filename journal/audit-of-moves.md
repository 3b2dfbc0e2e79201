# The audit of moves, receipts and history ids

**Question.** Does 1.2 keep [the promises](../audit/promises.md) on real processes, now that text can be moved, hidden and kept?
