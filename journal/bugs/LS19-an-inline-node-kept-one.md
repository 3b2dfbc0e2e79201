# LS19: an inline node kept one writer's words

**Found by** the tester of the laptops.

**How it showed.** Two writers added words to one inline node, and one's were gone. This is also X27.

**Cause.** The node's children are one value, and the last writer won.

**Fix.** The later laptop merges the two values word by word. If that would exceed 16 kB, each stays in a node of its own. A change to the top node's
attributes, which are not stored, now gives a notice. See [mending what a merge breaks](../mending-after-a-merge.md).

**Cost.** A mark does not say which value it replaced. So if both type in one node within a round trip, the base can be wrong, and words can be
doubled or lost.

**Test.** `internal/replica/crossed_test.go`, and `web/test/top-node.test.ts`.
