# A second reading of changed tests

**The problem.** Whoever changes a behaviour also changes its test, and sometimes the replay and the audit's judge too. Their agreement then proves little.
So a model that wrote none of it read the removed and changed lines of tests and checkers from 3c1ea704 to 25ab5e32. These verdicts are from reading, unless they name a test.

| change | verdict |
| --- | --- |
| The simulator lets Raft commit what old disks held (1c9b438d, and bulk entries later) | Sound. Only commands with those very sums pass, and only while the store must be refused. `TestFlawsOfTheArchiveAreCaught` now plants a blind witness under Raft too. |
| A store that awaits its restore is not refused (b2b27f10) | Sound. A real refusal still fails the run. The three old seeds no longer reach the race, so the witness's own test is the guard. |
| Early cuts close superseded Hides (3118de45) | Sound. A cut that counts could always have closed them at the same moment, and no undo stack or clipboard reaches two generations back. The new `TestAnEarlyCutThatClosesAHideCostsNoUndoAndNoLateEdit` uses neither judge. |
| The largest entry is an adoption (04968be0) | Stricter, as it compares the exact text through two restores. But only `make largest-entry` runs it, and nothing archives an import of 63 MiB now. |
| The anchors' model | Stricter. Its exemption for closed text is gone. |
| Beats, pings and 24 partitions | As strict. The test of reads during an election now counts from the election's end, and no longer bounds the election at 680 ms. |
| Edits at the size limit no longer end a manuscript's rest | The test was reversed with the rule. A writer who pastes and deletes about 9 MiB just under the limit waits for the next cut. |
| [One runner](one-runner.md) | Every fault, length and limit is there. |
| Planted violations get five tries | Right for a voided grant and a deleted move. A third plant had gained them by accident, and has one again. |
| The audit's `stet nodes` may say that others lead for a node | Looser, and left so: a busy machine does make a node slow. Every node must still be ready, with its share. |
| A tab's glances may lag, up to one in five | These are added readings. The earlier ones are judged as before. |
| Suggested imports went from 15 seeds to 10 | They have 15 again. |
| `make bench` | The same edits and checks. Its shared disks are now told to commit every 4 ms, which was about their own pace. |

## What the new calls got wrong

Each was where a new feature met an old way of removing things. Each has a test.

| fault | fix |
| --- | --- |
| `--discard` erased the title and metadata, since it is logged as a deletion. | Its Erase says that they stay. [Setting them again was not enough](bugs/DT1-a-broken-discard-loses-the-title.md). |
| A repeat of a broken copy kept threads that had been deleted meanwhile. A reworded remark showed as unverified, below its old wording. | The repeat is refused. Removing the extra lines could remove remarks that were made on the copy. |
| If the original was deleted and made again during a copy, that succeeded without its images. | The copy compares incarnations before it writes the text. |

A 304 was never wrong in five formats after a comment. No export has the title, and a tag is a digest of the text, so a restore or a deletion cannot make one stale.
Reading found nothing in proofs, presence, subjects or held receipts.

## The cluster of 1.4

A model that wrote none of it read the tests and safety changes of overload, presence and the store since 476850d3. [Its attack](attacking-the-cluster-of-1.4.md) has the faults.

| change | verdict |
| --- | --- |
| Damage in a long record is put in the largest file, not the first table | **Looser, and restored.** The record had moved to a blob file, so nothing tested a long block of a table, where earlier releases and a copying node keep them. It now runs both ways. |
| The store's helpers take blob files for tables | As strict, and the metered bytes now include those. |
| KN130's archive takes 1 s for a put, not 500 ms | Sound for an open bug: its row says so, and the limit is the same. Nothing guards the case that now passes. |
| The load's repeats of presence are no longer tested | They are gone from the editor too. The visitor's test asserts the same position, and the visitor says nothing first. |
| A watcher's last news is a co-editor's, not its own receipt | The same bounds. One who types alone and stops notices a dead server in 11 s, where it was under 3 for a minute. That is the guarantees' idle watcher, and its next key saves within their 2 s. |
| A second silent dial waits 5 s, with no connection | No promised time is longer. A laptop whose server is silent holds a connection, and a killed server refuses at once. After a laptop's own outage, 5 s was already the wait from the fourth dial. |
| Only restarts make a node doubt its peers' disks | As strict for the promise, which is about starts, and stricter for quick ones. One case is lost: running machines go back to snapshots, and are not heard until their clocks have passed where they were last heard. Those machines never noticed that themselves. |
| Laptops stay connected while the revocations are unknown | Sound. Nothing passes either way, a new token ends the connection, and the list is acted on before it is trusted. |
| A session resumes without an ask | It ignored the trash, and lost announcements. Both are fixed. |
| The player and the audit count a redo as removing what its undo could not show | Sound. Only the writer's own edit excuses a letter. |

## The last changes to checkers and tests

| change | verdict |
| --- | --- |
| The audit's typist lets an undo hide a letter that the same run had moved. | As strict for losses: the letter is not noted as deleted, so it counts as lost unless somebody else deleted it. It has no test of its own. |
| The audit's tabs make no move to a passage's own place. | A slightly smaller workload. Such a move writes no edit. |
| A history with slow thaws and no cold pin is compared across policies with prompt thaws. | The history is still played and judged with its slow thaws. Only the comparison between policies changed. |
| Only the clients of 1.0 to 1.3 must be refused, and 1.4's must sync. | As strict. |
| The tests of blob files went with them. | The store's tests are again those from before. |
