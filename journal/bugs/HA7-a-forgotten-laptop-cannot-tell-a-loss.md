# HA7: a laptop that may have been forgotten could not tell a loss

**How it showed.** This is what [HA2](HA2-a-late-laptop-dropped-what-old-disks-had-lost.md) left. Old disks went unnoticed for days, and 128 laptops or imports
joined the manuscript. A laptop that had joined in the lost log then found neither its term nor its row. Its saved words were only in the copy that it kept.

**Cause.** The same state meets a ledger of the same kind if nothing was lost: the laptop was retired, a co-editor deleted those words, and the ledger forgot
both. So no rule that reads the ledger can be right in both. Nor can the ledger remember more, since laptops of 1.0 must come to the same one.

**Fix.** Each cut stores the log's terms beside its snapshot, once the ledger has forgotten one (`manuscriptlog/past.go`). They are in the same write, so they
cannot go back in time without it. Such a laptop already offers its state to learn whose its MAC is. If another term had that index, the refusal says so, and
the laptop falls back as in HA2. If its own term had, the laptop gives no notice of doubt any more.

**Tests.** `TestALaptopThatMayHaveBeenForgottenBringsItsWordsBack`, in client. `TestALaptopWhosePlaceIsForgottenBringsNoDeletedTextBack` has the laptop that was only retired.

**Cost.** About 7 stored bytes for each term, and one more pass over a window's entries in a cut. Terms that were forgotten before a cut by 1.0, or before a backup that
is restored, stay unknown. A laptop that stands in one of those keeps a copy and says so, as before.

**Still open.** That laptop's saved words are then only in its copy, which breaks B20. `TestAForgottenLaptopBringsItsWordsBackAfterARestoreToo`, in client, is marked as a known bug.
No fix has been tried. Backups could carry the terms too; those that 1.0 has dropped are gone.

**Attacked.** The simulator with `-aged` passed new seeds: those with rollbacks from 770001 to 772500, and 500 each with restores and `-dense`.

**Attacked.** By reading: cuts, adoptions, deletions, restores, the size of a record and 1.0's nodes. Nothing broke. Terms that are missing only ever lead to the copy and the notice.
