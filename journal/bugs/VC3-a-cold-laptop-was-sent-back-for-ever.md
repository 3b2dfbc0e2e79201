# VC3: a cold laptop was sent back for ever

**Found by** the reviewer of [reading before pushing](../reading-before-pushing.md), with which it came.

**How it showed.** A cold laptop had changed an inline node in which a co-editor kept typing. It was not saved until she stopped.

**Cause.** Her changes waited only while the graft was made. She had always typed between his push and that.

**Fix.** They wait from when he is sent back until his next batch is logged. If he does not push within 3 s they go on, and the next wait is twice as long.

**Cost.** Her keys in that node waited up to 2.3 s, and he was saved after 3.

**Tests.** `TestAnInlineNodeIsSavedOverASlowLinkWhileACoEditorTypesInIt`.
