# Pins for an archive, modelled before it is built

[marks.md](marks.md) says how this was then built, and what changed. The model is [experiments/archivepins](../experiments/archivepins/model.go).

**The problem.** A restore is exact only if what is restored holds a pin on its newest cut ([backup-pins.md](backup-pins.md)). A backup takes that pin by an entry in each
manuscript. At a million manuscripts that loaded them all, and stalled saving for 43 s. An archive that passes every second cannot work so.

**The plan.** Before a pass, the shipper logs one *mark* in the partition's log. A manuscript does nothing until its next Cut, which gives each live mark a row with the cut that
was the newest until then. Later cuts keep those. A mark is released when a later pass is known to be complete. That had been argued, and not checked.

## The model

It has one manuscript, a laptop that may leave, a shipper and its deposed predecessor, manifests that arrive late or never, and one restore with an adoption and then further passes.
Every order of steps is tried, up to three marks and three cuts: 2,107,462 worlds, in 18 s (`STET_SLOW=1 go test -v ./experiments/archivepins`). Four of each, with a second late
manifest, did not fit in 16 GB. In each world the present state must keep the archive's cut, and that of any state which could be adopted first.

With all the rules, none fails. Each is needed, and this is the shortest failure without it. Those in bold were not in the plan.

| rule | without it |
| --- | --- |
| A pass reads only after its mark is logged. That goes for its list of what has changed too. | read, cut, mark, publish |
| **A Cut records every mark that is before it in the log,** so both are ordered under one lock. | a Cut looks at the marks; mark, read; the Cut is logged; publish |
| A manuscript that was cut since the mark is pinned again, in that mark's row. | mark, cut, read, cut, publish |
| The pin is checked on the bytes that are uploaded. | mark, cut, pin, cut, read, cut, publish |
| A mark is released only when a later pass is known to be complete. | a manifest is sent, taken to be stored, and never arrives; cut |
| A restore takes the highest manifest, and not the last to arrive. | an unanswered manifest arrives after two later ones |
| **An Adopt records the marks as a Cut does.** It too replaces the newest cut, and the adopted rows are of the lost log's marks. | restore, adopt, end the recovery, cut, with no pass between |
| A leaver's cut is kept until a pass that began after it left is complete. | it catches up, its Leave is logged unheard, cut |
| **A pass is sealed in the log before its manifest is sent.** A deposed shipper cannot seal. | mark; the leader changes; mark, cut, read, cut; the old one publishes |

## The plan keeps every cut of an outage

As planned, no mark can be released while passes fail, since a successor cannot know whether one was published. Each cut in an outage then stays for the mark before it.
A busy book would gain a pin every few minutes, each costing what an absent laptop does.

| option | cuts kept for the archive |
| --- | --- |
| Keep every mark until a later pass is complete | one for each cut in the outage |
| Log no new mark while passes fail | Two while one leader lasts. A successor must not share a mark with a predecessor that may still publish other bytes under it. |
| **Seal a pass before publishing it.** A new mark voids an unsealed one. A sealed one is published again, by whoever leads, before the next begins. | **At most two, in every world.** |

The seal must name a manifest that is already uploaded, so that a successor can publish the very same. It costs one more record in the partition's log for each pass.
With only two marks, a held and a pending row are enough, as for backups today. A backup *file* cannot be finished by another process, so it keeps its spare rows.

## A wrong guess

I expected a quiet manuscript to be small again after one cut, and feared that releasing a mark would cut it for ever, since each cut keeps the one before for the newest mark.
It takes two. The second keeps only a cut with no edit since, which costs nothing and prompts no third. In a *busy* manuscript a released mark must not prompt a cut at once, or there would be one for each pass.

## Not modelled

Deleting and making a name again; several laptops; a partition's two groups being read at different times; the witness; and a backup's series beside the archive's.
