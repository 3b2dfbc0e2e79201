# XE1 (partly open): a late undo reverts an offline co-editor's edits

**Found by** a tester of WB6's fix, on real processes. That fix caused it, except for the undo of a verdict.

**How it showed.** Cy, offline, changed "The fee is 100 pounds, not more." to "The fee is 250 **pounds**." Ann suggested deleting the sentence, and Ben accepted. Two cuts later Ann, online, undid her suggestion.
When Cy returned, the deleted words were back, the bold was gone, and "250" stood after the sentence, struck out.

**Cause.** The undo replaced the hidden text by a copy, since it might be swept by then. But Cy's pin held the sweep back, and Cy's edits were of the original.

**Fix.** [WB6](WB6-the-sweep-deleted-words-that-an-undo-kept.md)'s fix was undone, which opens that again. The tester's case passes.

**What is open.** The undo of a *verdict* makes such a copy too (`undoStep`, in web/internal/engine/undo.go), as it did before that fix.

**A failed attempt.** With no copy at all, Cy's edits were kept, but an offline undo of a verdict lost its text to the sweep ("a verdict is undone in place, or by one copy…" failed). That is worse.
Going by the pins that the laptop last saw would not be safe either: it may be cut off before its undo is sent, and Cy may return meanwhile.

**Tests**, in web/test/suggestions.test.ts. "a late undo of an accepted suggestion keeps…" passes. "a late undo of a verdict keeps…" is expected to fail.

## Keeping hidden text open while a laptop is away

Since undo goes by identity, what is left is an undo after the grace, which types a copy (`TestALateUndoBringsBackTheSameCharacters`). KN102 has the same cause.
[An experiment](../../experiments/open-while-away/README.md) makes every cut early while some laptop's pin is three cuts old. That test then passes. KN102's does not: 3 of 200 words stray.

| most stored bytes, `stetlab book` | as it is | kept open |
| --- | --: | --: |
| `--scale 0.05 --away` | 29,073 | 29,907 |
| `--scale 0.05 --hard 3` | 84,705 | 84,652 |
| `--scale 0.1 --copy-edit 10` | 31,851 | 32,082 |
| the first, if Hides have no generations: half way | 29,884 | 44,593 |
| and at the end | 31,472 | 76,808 |

So generations close nearly all of it, as long as the same few replicas write. But verdicts have none, and each replica leaves its last 400 steps. Those pile up for as long as one laptop stays away, and a pin's cost
no longer levels off. It was not taken.

The exact rule would keep open only what an absent pin saw, which the book at that pin bounds. It was not built. A fate would need the window of its Hide, thin laptops would have to know what cold pins saw,
and both replays would need the pins.
