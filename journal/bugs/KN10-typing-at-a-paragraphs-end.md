# KN10 (ED20): typing at a paragraph's end landed in a co-editor's new paragraph or footnote

**Found by** 1.0's developers, whose notes admitted it. The outside review of 1.0 showed it with a test.

**How it showed.** Ann typed after "One" while Ben pressed Enter there, and it read "One", "BENANN".

**Cause.** Both insert after one character, so their stamps decide. Whatever is written under a newer cut comes first, so an
offline typist nearly always lost to an online Enter.

**Fix.** Nothing that anybody else can have seen is ever moved.

- A laptop that catches up sees the other text arrive beside its own. If its own has never been pushed, those edits leave the outbox, the
  ticks of the rest are closed up, and the passage is typed again in its place (`replica.Manuscript.Swap`, `text.Doc.Withdraw`,
  `web/internal/engine/ties.go`). The log gets the text once. Pages are told that the other text moved, so cursors and undo stay with their words.
- To know that after a restart, the engine stores where the unpushed edits begin, with the count of starts (`replica.Private`). The laptop
  raises that count on its disk before it pushes, and so does any start of 1.0's.
- If two laptops send at the same moment, the owner drops the later push, and that laptop may then swap too. BE4's page describes these guarded pushes.

An editor asks for all this with `ParagraphEnds`, as Stet's own does. [BE4](BE4-ties-that-are-not-mended.md) lists the ties that stay.

**Tests.** `web/test/paragraph-ends.test.ts` and `internal/replica/ties_test.go`. The original case, in `web/test/apart.test.ts`, has both laptops
send at once.

**Cost.** Each mended tie builds the document once more. Offline edits wait for one more write before they are sent.

A backup of the laptop's disk from before a swap has other edits under the same stamps: [EC2](EC2-a-backup-from-before-a-swap.md).

**Attacked.** With restarts before and after a swap, a backup, a disk that dies after each item, and twins that race. That found BG1,
[BG2](BG2-a-backup-lacked-a-swapped-passage.md) and [BG3 to BG5](BG3-BG5-a-swap-after-a-restart-or-beside-a-twin.md).

**Failed attempts.**

- Moving the text by deleting and retyping it, whether sent or not, lost co-editors' work: [BE1](BE1-a-move-undid-a-co-editors-work.md) and
  [BE2](BE2-a-move-leaves-an-absent-editors-work-behind.md). That code is gone.
- The swap alone failed the original case in 9 runs of 10, since its two laptops send at the same moment. An era that could start at any time passed it, and broke D19
  ([BG1](BG1-a-new-era-split-a-passage.md)). One that kept D19 failed it. The era is gone.
- It was made the default, and `stetlab audit --web web --seed 1` failed on one reading of 7,341. The audit explains what a tab showed by a prefix of its
  logged edits, and a swapped passage is logged after edits that were made later. No other check failed. The package keeps that order unless an
  editor asks, so the audit does not exercise this code.
