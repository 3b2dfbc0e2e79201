# One mark pins a whole partition

**The problem.** A backup logged its pin in each manuscript ([backup-pins.md](backup-pins.md)), so the first one loaded the whole library, and so did the first after a restore.
A recovery then kept all of it in memory for 14 days. [The rules for marks](archive-pins.md) had been modelled. This is how they were built, for backup files and the archive alike.

`make bench-backups` runs three store nodes, a server and 300 laptops that type 1,000 edits a second, all on eight cores. These are single runs. Those with marks shared their cores with
other work (the machine's load was 60 to 130), and at a million the load generator called both its runs invalid, for taking its steps 5 to 6 ms late. So their waits are upper bounds.

| manuscripts | backup | seconds | p99 until saved | takeovers | a node's peak |
| --: | --- | --: | --: | --: | --: |
| 100,000 | the first, by entries (five cores) | 63 | 75 ms | 0 | 0.5 GB |
| 100,000 | the first, by marks | 21 | 33 ms | 0 | 0.21 GB |
| 100,000 | the first after a restore, by marks | 16 | 28 ms | 0 | 0.15 GB |
| 1,000,000 | the first, by entries | over 600 | 27 s | 20 | 9.0 GB |
| 1,000,000 | the first, by marks | 226 | 52 ms | 0 | 0.69 GB |
| 1,000,000 | the first after a restore, by marks | 181 | 49.7 ms | 0 | 0.59 GB |

No backup by marks raised the number of manuscripts in memory. The target for p99 is 50 ms, so the first run at a million missed it.

## Where a mark's row lives

| option | why not, or why |
| --- | --- |
| A table of its own in the ledger, and a list in the Cut entry | My first design. A row would take 9 bytes, against about 40. But the list of pins, their costs, retiring, the sweep of images and the forgetting of members would each have had to learn of it. Not built. |
| Existing Grant entries, with no new format | A Grant only raises a row's number, and marks' ids must be random, since counters go back with a disk. |
| **Ordinary members, set by one new entry just before the Cut** | Chosen. Ids are used again, so a mark every second leaves no trail of gone members. Rows of format 3 are simply those that name no mark. |

Rows are lazy both ways: none until the first cut after the mark, and a released one stays until the next. So `stet stat` shows the members *as they would be* under the live marks.
I had missed that at first. Every idle book would have shown a pin of the archive's that grew older for ever, and set off the alert for old pins.

## What building it changed in the modelled rules

- **The archive never pins again.** It reads files first, marks, and ships the partition's log up to the mark and no further. That needs the mark to be exact to the record, so marks change only
  as the last step of ordering a commit. "Under one lock" was not enough: a full commit leaves manuscripts for the next, with Cuts that are already ordered. A commit with a mark takes those too.
- **A request to pin again names the cut.** The model's requests were instant. A real one can arrive after the backup has read the manuscript, and would move the pin off the cut that it stored.
- **A leaver's cut is kept while some live mark keeps an older one.** That needs no order among marks. The model passes with it: 1,281,102 worlds.
- **The cluster's record of backups decides which marks files hold,** and each partition logs a copy. Sending "begin" and "complete" to each partition was the other option. Then two backups at once can each void the other
  in half of the partitions, and a confirmation is no longer one append. A copy is needed all the same, or every takeover would depend on one more group.

`TestACutKeepsAllThatSomeRestoreNeedsAndNoMore` plays the rest on the real ledger, in 2,000 histories of 60 steps: files beside the archive, late requests, three laptops, and a name that is made again.

Marks are in the head of a commit, stated whole whenever they change and in the first commit of each round. That is about 14 bytes a mark, and a trim needs no rule for them.

## Cutting again after a release

A book that was edited on Monday afternoon keeps a cut for Monday's backup, and is idle by Tuesday's. Something must cut it again. A recovery has the same problem with deleted text, and there it is a promise.

| option | why not, or why |
| --- | --- |
| Keep them in memory | What a recovery did. Each also repeats its ledger in the partition's log every round. |
| Read every ledger at the release | What a backup did: 48 s for a million. The archive releases every second. |
| A list in memory | A takeover forgets it, and deleted text then stays. |
| **A stored list for each partition** | Chosen. It is saved before the trim that drops the manuscript from the log. At most 8 are woken in a tick, and 1,024 at a time (more with under 16 partitions). |

The archive's releases rarely reach the list. A manuscript stays in memory for two minutes after a cut anyway, and only then looks at what has been released.
Format 3 kept no list, so a backup puts on it those that it finds with a costly pin of that time.

## `stet pins`, and distance

`stet pins` read every ledger to find the largest manuscripts with old pins. An index of those that have one would hold most of the library, since a laptop is usually closed before the quiet cut.
But the store's index in memory has every log's size, and only the 200 largest were ever measured. So it reads the 5,000 largest, and says how many it left out. That takes 1.1 s at a million, against 48. A search for a subject or an age still reads all.

A backup had 32 readers, but only 8 fetchers of versions, which every manuscript needs. More of them nearby would only take cores from keystrokes. So it times the store first, and scales both by the round trip, up to eightfold.
At 80 ms on a simulated clock, 2,000 manuscripts take 36 round trips, against 254. Lists ask all groups at once, where they asked them in turn. Neither was measured across real sites.

## Limits

- If old disks take the record of backups back too, the marks of the backups that it lacks are released. Their rows go at the first cut after that recovery. Make a backup before ending it. See [KN137](bugs/KN137-forgotten-backups-lost-their-pins.md) for the fix.
- Checking a backup of format 3 no longer reports the manuscripts that it failed to pin.
