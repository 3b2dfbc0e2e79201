# LP19: a paste in another tab was a copy

**Found by** the tester of suggestions.

**How it showed.** Ann cut a sentence in one tab and pasted it in another. Ben's offline correction stayed behind.

**Cause.** Each page had a clipboard of its own.

**Fix.** The pages of a laptop share the last cut. Sharing what was typed since, too, failed: words typed into the cut paragraph in the other tab then
stayed behind.

A suggested cut's names are shared through `localStorage`.

**Cost.** If all of the book's pages are closed between a plain cut and its paste, that is still a copy.

**Test.** `internal/view/pages_test.go`.
