# GF1: two returns lost an inline node's words

**Found by** the tester of the core.

**How it showed.** Two writers changed one inline node offline, and returned together with cold pins. One's saved words were gone, with no notice.

**Cause.** Both pushed before they read, and neither could take the other's graft. The cut that folds a return then left only the winning value.

**Fix.** A laptop [reads before it pushes](../reading-before-pushing.md), and a batch leaves out one whose edits cross another's. That reads again, merges the values, and pushes.

**Cost.** The one that is left out waits for another thaw and another graft.

**Tests.** `TestAReturnReadsTheSameHoweverItIsTimed`, with the story "inline node".
