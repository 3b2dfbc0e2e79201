# EW3: a pasted line restyled the next

**Found by** the tester of writing in the editor.

**How it showed.** Ann cut a chapter's last paragraph with Shift+Down, and pasted it before another. That one became a heading.

**Cause.** The clipboard ended with an empty copy of the next block, a heading. ProseMirror put the words after the cursor in it.

**Fix.** The editor takes such a block for a break. Whole lines are put before the block at the cursor, or that is split first.

**Cost.** It is a rule of Stet's editor. Other editors paste as ProseMirror does.

**Test.** `web/test/line-pastes.test.ts`.
