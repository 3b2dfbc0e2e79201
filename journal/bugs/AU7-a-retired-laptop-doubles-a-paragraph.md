# AU7: a retired laptop doubled a paragraph that both had changed far apart

**How it showed.** The marked copy brought a deleted word back.

**Cause.** Only whole paragraphs were compared.

**Fix.** An edit is placed if the two words on either side are unchanged, occur once, and lack it (`recovered/neighbours.go`). In
10,000 random merges with each of four vocabularies, the rule lost a word in no merge more, and raised the exact ones from about
2,300 to 3,400.

Edits that are closer still give a recovered paragraph, and no method can do better for all texts. Say the base is "aa", the
laptop has "aXa", and the service "a". The answer is "Xa" or "aX", by which letter was deleted, and only the pin knew.

**Tests.** `return_test.go` in `internal/e2e`, `TestReplay`.

**Cost.** None.

**Attacked.** With 400,000 merges of tiny vocabularies. The rule of neighbours does lose a word in 6 of 100,000 with three words, 1 with ten and none with fifty; see BR5.
