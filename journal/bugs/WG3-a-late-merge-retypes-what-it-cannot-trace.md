# WG3 (limit): a late merge retypes what it cannot trace

This is what stays of [WG2](WG2-a-late-merge-displaced-offline-edits.md). [Tracing words](../tracing-words.md#what-stays) has the cases, and what could narrow them.

**Test.** `TestALateMergeIntoAnOlderBackupLeavesOfflineEditsInPlace`, in client, is expected to fail.
