# Four hazards of a shelf

[Shelves](cold-layers.md) were built with three doubts that no test covered. A test for each showed that all three were real. A longer run of the random histories found a fourth.

## An address outlived its erasure

A link's address may stay only while a laptop that has seen it holds its pin. But a released layer [waits](dividing-the-shelf.md#an-ordinary-cut) to be joined to a large one, and meanwhile
spells what its window deleted. A link that was made and deleted after the absent laptop left could stay for as long as the book was busy.

| option | |
| --- | --- |
| Never wait. | Every cut would rewrite the cells of the laptop that left last. |
| Wait for one cut at most. | Cuts may be ten minutes apart, so that is too long already. |
| Do not wait if the layer spells any label. | In a closely linked book every deletion loses one, which the old pin nearly always has too. |
| Keep a filter of the labels that each cell writes. | About a byte for each: 150 kB for a layer of the hard book (estimate). |
| **Two bits for each cell:** it spells a label, and it writes one that the plane below lacks. | A label that the pin has not seen was written since. So the layer waits unless some block has both. |

The price is that a cut does join, in the blocks that it touches, where links or comments both come and go while a laptop is away.

## Long labels were stored for each block

A block starts with all the marks in force, and spells them. Twenty comments of 16 kB over a book of 14 blocks were stored and weighed 14 times, so a few hundred would have filled it.
Subtracting them from the weight would have left the bytes. A table of labels for the whole shelf would have made every cut depend on every block.

So no block starts under more than 20 kB of labels, in all its layers together. A cut looks at its window's marks first, and joins such blocks before it codes them. It divides them again below 10 kB.

## A forged state

A laptop may offer any state that loads. Of 1,208 snapshots that still loaded after one bit of a column was changed, 49 were shelved as another state, and 56 could not be shelved.
The second was worse, and we had not foreseen it: the cut is in the log by then, so it would have failed for ever, and nothing would have been erased again.

`Shelve` now thaws every pin and compares. If that fails, the service keeps one snapshot, and tries again at the next cut. A shelved cut's digest does not depend on how it is stored, so laptops notice nothing.

## A layer that could not be read

One random history in about 3,500 left a cell that had been read back when it was written, and could not be read afterwards. That would have lost its pins, and all older ones.

A converted layer lacks the writes that a later one overwrote, so an older write may seem to start on newer text, which no edit can do. Releasing the layer's first pin moves that write into the plane below,
and so moves its start. No reader can tell, as the place is overwritten. But the cell was then coded given a slightly different plane from the one that the untouched cell above it yields.

We could have made conversions avoid such writes. But joining and restricting have the same freedom, so the rule is now general: **a cell stays only if the plane below it is the one that was read.**
`Verify` checks that each layer leads to the plane above, and three histories in seven now convert six times as often.
