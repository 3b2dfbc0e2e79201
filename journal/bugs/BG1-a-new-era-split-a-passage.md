# BG1: the era for words at a paragraph's end let a co-editor split a passage

**Found by** somebody attacking the fix for KN10.

**How it showed.** Ann, online, typed "2", then words at a paragraph's end, then "1" before the "2". Bob typed at that place offline. It read
"1BOB2", though Ann had received nothing. That breaks promise D19, and the design had been reworded to allow it.

**Cause.** The fix for [KN10](KN10-typing-at-a-paragraphs-end.md) started an era between her two edits, and Bob's stamp fell between them.

**Fix.** At first, such an era started only where D19 allows a split anyway. Now none does, since guarded pushes ([BE4](BE4-ties-that-are-not-mended.md))
settle those ties.

**Failed attempt.** One exception was kept at first, for the action that follows a manuscript's first text. It served only to pass KN10's original
case, and still broke D19, so it went and that case failed again. No choice of stamps serves both. Ann writes the first text, Ben receives it, and both
send at once. Ben's break must outrank that text, and Ann's words must outrank his break. Eras never fall, so all that she writes later does too.
A laptop that has not seen her text can have a stamp as high as Ben's.

**Tests.** `TestWordsAtABlocksEndDoNotSplitTheirWritersPassage` and `TestWordsAtABlocksEndDoNotSplitAManuscriptsFirstPassage`, in `internal/replica`.
