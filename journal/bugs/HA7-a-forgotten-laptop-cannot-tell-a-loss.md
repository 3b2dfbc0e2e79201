# HA7: a laptop that may have been forgotten could not tell a loss

**Found by** somebody whose role is not recorded. It is what the fix for HA2 left.

**How it showed.** This is what [HA2](HA2-a-late-laptop-dropped-what-old-disks-had-lost.md) left. Old disks went unnoticed for days, and 128 laptops or imports
joined the manuscript. A laptop that had joined in the lost log then found neither its term nor its row. Its saved words were only in the copy that it kept.

**Cause.** The same state meets a ledger of the same kind if nothing was lost: the laptop was retired, a co-editor deleted those words, and the ledger forgot
both. So no rule that reads the ledger can be right in both. Nor can the ledger remember more, since laptops of 1.0 must come to the same one.

**Fix.** Each cut stores the log's terms beside its snapshot, once the ledger has forgotten one (`manuscriptlog/past.go`). They are in the same write, so they
cannot go back in time without it. Such a laptop already offers its state to learn whose its MAC is. If another term had that index, the refusal says so, and
the laptop falls back as in HA2. If its own term had, the laptop gives no notice of doubt any more.

**Tests.** `TestALaptopThatMayHaveBeenForgottenBringsItsWordsBack`, in client. `TestALaptopWhosePlaceIsForgottenBringsNoDeletedTextBack` has the laptop that was only retired.

**After a restore.** At first backups left the terms out, so a restore brought the bug back. A backup now has them in a frame before the manuscript's, and a restore stores them
beside the snapshot. 1.0 passes over that frame. `TestAForgottenLaptopBringsItsWordsBackAfterARestoreToo` shows it, and `TestAForgottenLaptopBringsNoDeletedTextBackAfterARestore`
has the laptop that was only retired.

That was not enough. After any adoption the service would not say that a place was lost, since the adopted state might have had it, and most restores are followed by one.
So the terms now also note the last adoption whose state had not certainly grown from the restored log, and only that one counts
(`TestAForgottenLaptopBringsItsWordsBackAfterAnAdoptionToo`, and `TestOnlyAStateThatHasGrownFromTheBackupLeavesThePastUnmixed` in `internal/manuscriptlog`).
`TestAForgottenLaptopBringsItsWordsBackWhileAnAdoptionIsUnsealed` has an adoption that is not yet in the stored terms, and [TK2](TK2-an-early-adoption-hid-a-loss.md) one that came before any were kept.
After an adoption that counts, the laptop still keeps a copy and says so, since the service has only the terms that the adopted ledger remembers.

**Cost.** About 7 bytes for each term, in the store and in backups, and one more pass over a window's entries in a cut.

**Still open,** and it breaks B20. A cut, a backup or a restore by 1.0 drops the terms. A laptop that stands in one of those keeps a copy and says so, and its saved words are only there
(`TestALaptopThatMayHaveBeenForgottenKeepsACopy`). No fix is possible: 1.0 keeps only the ledger, which is of the same kind whether the words were lost or deleted, as the cause says.
`TestAForgottenLaptopBringsItsWordsBackAfterRelease1HasDroppedTheTerms`, in client, is marked as a known bug.

**Attacked.** The simulator with `-aged` passed new seeds: those with rollbacks from 770001 to 772500, and 500 each with restores and `-dense`.

**Attacked.** By reading: cuts, adoptions, deletions, restores, the size of a record and 1.0's nodes. Nothing broke. Terms that are missing only ever lead to the copy and the notice.

**Attacked** again, on real processes. The word came back after a restore, an adoption, the recovery's end and a second restore, and a retired laptop brought no deleted word back. 1.0 checked and extracted such a backup.
A tester found one more order (TK2): if the adoption came before the ledger had forgotten any term, nothing noted that it had grown from the backup, and the word stayed only in the laptop's copy.

**Narrowed in 1.2** by [histories that have ids](../histories-have-ids.md): no term is forgotten any more, so a new manuscript has no stored past.
For a while 1.2 also dropped the one that 1.1 had stored, and a laptop got only a copy where 1.1 brought its words back. There were three ways to mend that:

| way | against it |
| --- | --- |
| fold the terms into the ledger | thousands of them in every head and on every laptop, for good |
| freeze the list at the upgrade | it must still see each later adoption, which may bring a lost place back |
| keep it as 1.1 did, while the ledger has a forgotten stretch (chosen) | such a manuscript pays the cost above until it is deleted |

Cuts, backups and restores carry it in 1.1's bytes. It is asked only about a place that the ledger doubts: a laptop's, a merge's base, or an import's version.
`TestAPlaceThatWasForgottenBeforeTheUpgradeIsFoundInTheStoredPast`, in client, runs on a store, a backup and three laptops that 1.1 wrote. Bases have only a unit test,
and an import's version shares its rule.

What is left is a place whose term 1.0 dropped, or one that an adoption may have brought back, as in 1.1. The laptop keeps a copy and says so
(`TestALaptopWhosePlaceWasForgottenBeforeTheUpgradeKeepsACopy`), and `TestALaptopWhosePlaceWasForgottenBeforeTheUpgradeBringsItsWordsBack`, in internal/replica, is expected to fail.
