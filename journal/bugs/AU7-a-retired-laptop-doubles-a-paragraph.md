# AU7: a retired laptop doubled a paragraph that both had changed far apart

**Found by** the outside audit of 1.0, on real processes.

**How it showed.** The marked copy brought a deleted word back.

**Cause.** Only whole paragraphs were compared.

**Fix.** Typing or a format is placed if the two words on either side are unchanged, occur once, and lack it (`recovered/neighbours.go`).
A deletion is not: the rule did that at first, and lost a word in 6 more of 100,000 merges with three words (BR5). Now it takes nothing away.

Deletions, and edits that are closer, still give a recovered paragraph, and no method can do better for all texts. Say the base is "aa", the
laptop has "aXa", and the service "a". The answer is "Xa" or "aX", by which letter was deleted, and only the pin knew.

**Tests.** `return_test.go` in `internal/e2e`, `TestReplay`.

**Cost.** None.
