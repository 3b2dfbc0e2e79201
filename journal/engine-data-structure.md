# The engine's data structure

## The problem

An edit has to find a character by position, by its number under any pin, or by its stamp. An insert has to pass over any
amount of newer text. A laptop has to show unsent edits and yet hash and save the state without them. And a cut rewrites
everything, 200 times in the full-size history, so whatever is built has to be cheap to build again.

## What was chosen

**Runs in a B+tree that only grows.** A run is 48 bytes with no pointers. Nothing is removed between cuts, so there is no
merging of nodes; a cut builds a new tree in one pass. An empty document takes about 1 kB.

**Ids that last for one window.** A new tree numbers its records in reading order, so a count in each node finds them.
Later records take the next ids, and an array gives their leaves. Every index then maps to ids, and splitting a run or a
leaf never has to update one. A pin's numbering cannot change between cuts, so it is built in one pass when first used.
The current cut is just another pin. Cursors are ids too.

**The lowest stamp in each node**, so that an insert passes whole subtrees. For 100,000 late inserts that each pass
100,000 newer runs (`go test ./text -run ManyMerges/1`), it takes 1.4 s with this and 100 s without.
Our first version of that test spread the newer text over 20 cuts, and took only 3.9 s without: each cut joins the runs,
so it hardly tested the scan.

**Formats on runs.** A run has one format for its characters and one for the gap after the last. A format is a small treap
of writes that never changes, with its nodes in one array. They are not interned, since a cut blurs stamps and would have
to hash them all again; a cache of 64 recent nodes catches most repeats.

**One state, not two.** An unsent insert has no `born`, an unsent deletion has a `died` of its own, and an unsent write
sits on top of the log's winner in the same format. An echo changes those in place. Only an echo that contradicts the
unsent edit, which no honest replica causes, rebuilds the document.

## Rejected on paper, not built

- *A count for each pin in every node.* Memory and every update would grow with the pins, nearly all of which are silent.
- *A logged document and a visible one side by side.* Twice the memory, and each remote edit applied twice.
- *Marks as intervals beside the text.* A long or heavily overlapped mark would be cheap. But a read would need a stabbing
  query over a changing order, losing marks would have to be pruned to keep that fast, and a root needs the format of a gap.

## What measuring changed

The first version (7e36b29) held 49.5 MB for the manuscript with 250,000 visible marks, over the goal of 48. The guess was
the formats. The profile showed instead an array of runs sized for the worst case, and the table of attrs grown by
appending. Blocks of 512 runs, and a count in the header, gave 35.2 MB (a7fde47). The same commit pooled the encoder's
buffers and cached the last leaf and index used; writing that whole history went from 5.9 s to 5.2 s.

**Formats were first sorted lists**, copied whole by each mark (up to f2634d9). Comments that all overlap, each with its own
ends, then took time in the cube of their number. We had thought that too unusual to matter, until we measured how few
it takes. Treaps share nearly everything between neighbours (0790e7a). One run each, on a busy machine:

| | lists | treaps |
| --- | --: | --: |
| 1,000 overlapping comments (`go test ./text -run - -bench Overlapping`) | 8.9 s, 15 GB allocated | 0.4 s, 0.14 GB |
| 3,000 | not tried | 5.7 s |
| writing the whole history with 250,000 visible marks, three runs | 5.7 to 6.7 s | 6.3 to 6.8 s |

Lists are about a tenth faster on an ordinary manuscript. We gave that up so that a thousand comments cannot stall a cut.

**The echo of a mark was quadratic**, which a large formatted paste showed first. Bold typed at the end of the text runs up
to the edge. When it is written it covers a word, but by the time of its echo it covers all that was typed later. Now an
echo passes over unsent runs, by one more count in each node, and such a run catches up from its logged neighbour when its
own echo comes (b340ed8). Settling a draft of 30,000 words in alternating styles went from 53 s to 0.3 s. With the catching
up left out, the random histories fail at once, on a digest.

## What it still costs

A mark visits every run that it covers, tombstones included. So *k* marks that each cover most of the others' ends cost
*k*², and so does reading them as a Delta. No rule of validity can forbid that, since validity must not depend on what has
been compacted. Someone who may edit a manuscript can therefore make it slow to open and to cut, with some tens of
thousands of such marks. Nothing is lost or misread. Cutting and opening have [since been made](review.md#nested-comments) nearly linear.
