# QJ6: nodes with other flags changed the archive while the rest were silent

**Found by** the tester of the operator's tools. A second reader had suspected it.

**How it showed.** Nodes that owned nothing had a wrong key, and the status passed. When the others failed, their key became the store's.

**Cause.** Only shippers compared flags, and 3 s of silence counted as consent.

**Fix.** Every node announces its flags each second, and any difference fails the status. A change needs the nodes' word. See [one writer](../one-writer.md).

**Cost.** A change waits for a dead node to return, or to be removed or replaced, unless the old place is failing too.

**Test.** `TestANodeThatOwnsNothingFailsTheStatusIfItDiffers`, `TestOneNodeDoesNotChangeThePlaceWhileTheOthersRestart`.
