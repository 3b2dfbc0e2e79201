# The paragraph fallback

**The problem.** Some edits cannot be placed exactly: the laptop's pin is gone, its disk is an old or second copy, or a
restored service could not adopt its state. Until ef7d407 such a laptop *salvaged* them, by comparing texts word by word
([backup.md](backup.md), [salvage-by-name.md](salvage-by-name.md)). After eight audits that still brought deleted text back,
and formatting was wrong in 5 of 72 plain restores. Each mend was another threshold. Two histories can end in the same
texts and deserve different answers, so no comparison can always be right.

**The decision.** Promise less, and keep the promise. Restores are made exact by adoption. For the rest, merge paragraphs as
`diff3` merges lines, and show a person whatever is in doubt. `internal/recovered` (98056df) is about 400 lines, and took the
place of 900 in `delta` and of all of salvage in the protocol.

**What it costs.** Two people who change different words of one paragraph, or neighbouring paragraphs, now get both versions
where salvage usually merged them. One browser test shows it: "the discolour of sea" became two paragraphs. We accept that,
since this path is rare and the old result could be silently wrong.

## Which diff

A book of 3,000 different paragraphs had some added, deleted, moved or rewritten at random. The table has how many of its
paragraphs each diff left unmatched; fewer is better, since every unmatched one can become a false conflict.

| changes | `go-udiff` alone | after dropping paragraphs that one side lacks | after also pairing unique paragraphs first |
| --- | --- | --- | --- |
| 20 | 16 | 16 | 16 |
| 100 | 913 | 78 | 78 |
| 500 | 2,585 | 1,848 | 369 |

`go-udiff` is the diff of Go's own tools. It stops searching after 100 differences, which is what bounds its time, and why
it cannot be used alone. The last column, git's patience method with the library between the anchors, is what we use. The
other two were a throwaway test around the same functions. `sergi/go-diff` was read and not tried: it bounds its work by the
clock, so the same merge could give two results, and the simulator could not replay it.

| `BenchmarkMerge`, on a busy machine | time |
| --- | --- |
| a full-size book, 500 changes on each side | 0.17 s |
| 100,000 paragraphs, shuffled differently in each version | 0.22 s |
| 300,000 paragraphs of two kinds, at random in each version | 0.27 s |
| the same, changed by the laptop alone, so that its words are compared too | 1.5 s |

## Smaller choices

- **The first paragraph.** A paragraph starts at a line break, but plain text has none before its first. So the merge puts
  an imaginary one in front of all three versions, and takes it off the result. Nothing else needs to know.
- **A conflict shows the laptop's whole side,** as `diff3` does, even a paragraph that only its neighbour dragged in. Leaving
  those out would be tidier, but then the result could not be checked against `diff3`. Paragraphs that both sides of a
  conflict have are shown once, as in git.
- **Without a base, copies are counted.** A laptop that has "Yes." twice, where the service has it once, adds one.
  Looking only for whether the paragraph is there at all would lose the second.
- **A recovered paragraph counts as present,** with or without its mark, so a second laptop with the same one adds nothing.
  Laptops with *different* versions each add theirs: when a store lost its newest writes with no recovery begun, four
  typists took a text from 2,400 to 11,000 characters. That is why anything that gives up saved edits must begin a recovery.

## The tests

`make fallback`. 100,000 random merges with repeated and moved paragraphs lost nothing that either side had changed. 10,000
with unique paragraphs, 6,434 of them with a conflict, gave what GNU `diff3` gives. Those have no moves: where two paragraphs
are swapped, two correct diffs can differ on which one moved. The same promises are then checked on real processes, for six
causes, with the laptop killed again and again as it returns.
