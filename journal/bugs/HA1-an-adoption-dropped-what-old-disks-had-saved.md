# HA1: an adoption dropped what had been saved on old disks

**Found by** a fresh reader who was hunting for bugs.

**How it showed.** The store came back with disks that were days old. Cyd wrote before anybody noticed. Then Ann's laptop proved the loss, and its
state was adopted. Cyd's saved words were gone, with no notice and no copy. A deletion of the manuscript was undone in the same way.

**Cause.** A ledger keeps its last 16 terms, and those that pins need. An owner draws a term whenever it takes an idle manuscript up, so that is
days. `Descends` says yes where a term is forgotten, so Ann's state seemed to have all of the log. Every test had been too short to forget one.

**Fix.** The members' rows outlast the terms, and say how much of each laptop's stream a state has (`manuscriptlog/lineage.go`). Unless terms prove
where the logs parted, the ledger that an adoption leads to must count all the edits and deletions that the log has now. A row can be forgotten
too, but only behind 128 later ones. After a loss that doubt refuses the adoption. After a restore it does not, since an older backup is the likely cause.

**Tests.** `TestAnAdoptionKeepsWhatWasSavedOnOldDisks` and `TestAnAdoptionUndoesNoDeletionThatWasMadeOnOldDisks`, in client.

**Cost.** Such a laptop falls back without a base. So it does if nobody wrote on the old disks, but the manuscript has had over 128 laptops and imports.
