# LP19: a paste in another tab was a copy

**Found by** the tester of suggestions.

**How it showed.** Ann cut a sentence in one tab and pasted it in another. Ben's offline correction stayed behind.

**Cause.** Each page had a clipboard of its own.

**Fix.** The pages of a laptop share the last cut. Sharing what was typed since, too, failed: words typed into the cut paragraph in the other tab then
stayed behind.

A suggested cut's names are shared through `localStorage`.

The last cut is also in the engine's checkpoint, so that it outlasts every tab: the names of its letters, and a hash of those and their formats. The words are not stored, since they may never be pasted.

**Cost.** With other formats such a paste is a copy. While a cut is unpasted, each write has a small checkpoint.

**Test.** `internal/view/pages_test.go` and `stored_cut_test.go`; `web/test/whole-paragraphs.test.ts`.
