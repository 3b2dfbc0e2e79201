# WG3: a late merge retyped what it could not trace

This is what had stayed of [WG2](WG2-a-late-merge-displaced-offline-edits.md): text that the lost log moved, and each changed paragraph if the base's cut had no pin.

**Fix.** [Tracing words](../tracing-words.md#moves).

**Tests.** `TestALateMergeIntoAnOlderBackupLeavesOfflineEditsInPlace` and `TestAMoveThatIsMadeAgainTakesOfflineEditsAlong`, in client.
