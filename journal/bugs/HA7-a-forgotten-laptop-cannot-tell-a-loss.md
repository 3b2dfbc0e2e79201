# HA7: a laptop that may have been forgotten cannot tell a loss (open)

**How it shows.** This is what [HA2](HA2-a-late-laptop-dropped-what-old-disks-had-lost.md) leaves. Old disks go unnoticed for days, and 128 laptops or imports
join the manuscript. A laptop that had joined in the lost log then finds neither its term nor its row. Its saved words are only in the copy that it keeps.

**Why it is open.** The same state meets a ledger of the same kind if nothing was lost: the laptop was retired, a co-editor deleted those words, and the ledger forgot
both. Its MAC holds either way. Bringing the words back would undo that deletion, as `TestALaptopWhosePlaceIsForgottenBringsNoDeletedTextBack` requires it not to.
So no rule that reads the ledger can be right in both.

The ledger cannot remember more, since laptops of 1.0 must come to the same one. The service could keep every term of a manuscript beside it, for ever, and answer
from that. This was not built.

**Test.** `TestALaptopThatMayHaveBeenForgottenBringsItsWordsBack`, in client, which is expected to fail.
