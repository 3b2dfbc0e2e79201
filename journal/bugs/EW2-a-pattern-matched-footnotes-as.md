# EW2: a pattern matched footnotes as letters

**Found by** the tester of writing.

**How it showed.** Replacing all that is not ASCII deleted references, notes and images.

**Cause.** The search saw each inline node as U+FFFC.

**Fix.** A match stops short of any inline node.

**Cost.** None is known.

**Test.** `web/test/footnote-edits.test.ts`.
