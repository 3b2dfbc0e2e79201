# AD4: in Go, a burst of nested comments made each mark slower without bound

**Found by** an independent auditor of the fixes, on real processes.

**How it showed.** An audit was still placing its 6,000 nested comments after seven minutes. Five hundred took 9 s, on 1.0 too.

**Cause.** Edits within a second of each other are joined in one step to undo. For n nested comments that step lists n² marks,
and each join goes through them.

**Fix.** A step that sets over 10,000 marks on text that is there is joined by no more. The 6,000 now take 5 s.

**Cost.** Such a burst takes several calls of `Undo` to take back.

**Test.** `TestABurstOfNestedCommentsIsUndoneInBoundedSteps` in `delta`.

**Attacked.** Typing over a huge text found [BX2](BX2-typing-over-a-huge-text.md).
