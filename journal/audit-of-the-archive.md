# The audit of the archive, zones and cold pins

**Question.** Does a lost cluster really cost five seconds, on real processes? And what did [the last audit](audit-of-moves.md#the-last-round) leave unexplained?

The auditor wrote none of the code that it checks, apart from the fix of `saved()` below.

## The tabs that matched no replay

All 18 readings were compared with the nearest replay. Each had one stretch too many, or in its old place, and it lay where the tab had last
edited. After one move the record does not say where that was. So each is the passage that [an update leaves alone](views.md#a-key-that-is-held-down). They were taken 0.6 to 3.2 s after the last
acknowledgement: the audit's wait of ten times 50 ms had run out.

| how to read a tab | |
| --- | --- |
| Whenever its edits are acknowledged, as in 1.1 | Four of 240 are mixtures, by design |
| After two updates, or 500 ms | 18 of 948 on an overloaded machine |
| At once, and let the judge excuse one passage | Letters such as spaces repeat, so it could excuse other errors too. Not built |
| **After two redos that do nothing** | Each is answered together with the next update, however slow the machine is. None of 483, with the same two seeds |

**Reading that code showed a real bug.** A tab that had taken such an update was told that all was saved. In any tab but the engine's own, the next
update waits for the disk, so `await doc.saved()` could resolve on "One. Two Three.", which no replica ever had. Now the status waits for the whole update.
A first test under Node was a wrong guess: there the status and the next update come together. A page that puts off a *whole* update, for an input method, is still told that its edits are saved.

The two readings with a letter that the tab had deleted were right. Another tab had moved ten letters at the same time, three of which it did not yet show,
and that is fewer than the twelve deleted, so the move kept them. The judge knew only the letters that the mover saw.

## The planted errors

| what had failed | now |
| --- | --- |
| `audit-calls` found no place for some | Seed 212 on eight cores of its own: every one is planted and caught. Only `retire` fails, with the recovered paragraphs that it may show |
| It missed a stale export and a lost version | The records are gone. But both could be planted where they were not wrong: an earlier text that lacked nothing confirmed, and a list with no confirmed version. Both now check that first |
| The older harness found no place for some | `members` and `restore` pass with seed 207. `faults` still finds none on a shared name, since its clients race without a pause. **It does the same on 1.1** |
| Its seven "does not show its own acknowledged edit" | None with the same seed. Its judge of texts differs from ours only in not knowing that a deletion shows before it is acknowledged; ours has had that rule since before 1.1 |

One more was missed in this round. "An acknowledged edit dropped from the log" happened to hit a move that mended a tie, and the judge followed only typists' actions.
Now every edit that a laptop has sent must be in the log.

## Losing every disk

| option | |
| --- | --- |
| One cluster, lost 100 times | The exact judge knows one restore, so only letters could be followed. One failure would spoil the rest |
| A new disaster in `stetlab calls` | It needs root, and its laptops neither move nor undo |
| **100 short runs of `stetlab audit`** | Each is judged as `audit-recovery` is, and takes 45 s. A second, quiet loss in each checks the next generation |

Before calls waited for the archive, 15 of 21 runs failed, each with a deletion, an erasure or a revocation that had just been confirmed. So the check can fail.

Then three of 50 failed, and **the judge was wrong.** After an adoption, nobody may be sent the entries before the next snapshot, and the judge fills that gap
from what laptops have pushed. In the run that was traced, it took an edit that had been pushed 0.5 s before the loss, whose laptop was not yet back. Now it takes only
what the restored cluster was sent. Those three records do not say that, but all pass if each push is dated no earlier than its laptop's return.

The next 50 had the converse, once. The archive held a cut that no laptop had heard of. The judge filled the gap before it with a push to the *restored* cluster, and
overlooked that this had sealed the cut. With both mended, that record passes as it is.

So 96 of the 100 passed as they were run, and **no set of 100 has yet been run on the mended judge.** They had 921,141 acknowledged edits, 3,460 faults and
309 adoptions, all with a directory as the archive. This is the age of the oldest saved edit that each of the 300 restored texts lacked:

| none | under 1 s | to 2 s | to 3 s | to 4 s | to 5 s |
| --: | --: | --: | --: | --: | --: |
| 16 | 230 | 43 | 7 | 3 | 1 |

No import, version or image that was over 3 s old was lost, and no confirmed deletion, erasure or revocation at all.

## Bugs

| found by | what | state |
| --- | --- | --- |
| reading the design | A store that was restored for a drill, and later started with the same `--archive`, would replace the live cluster's archive. The first fix let one later pass through | fixed |
| by hand | A clean stop left the last second out of the archive | fixed |
| by hand | Restoring an archive warned that it "holds no pins" | fixed |
| by hand | If one node of six lacked `--zone`, the others' were ignored and `stet status` passed. Losing a zone then stopped half of the partitions | fixed |
| a node that never came back in the first run | With one flipped bit in a 2 MB image, a store node started in silence for 88 s. Pebble looks for the bit by checksumming the block 327,680 times | it now says that it is repairing; the time stays |
| by hand | If the nodes' `--archive` directory is not shared, nothing can ever be restored. `stet status` passes, and shows only a lag that grows | open |
| by hand | If one node lacks `--archive`, `stet status` says so but passes. Deletions in its partitions succeed, and the archive keeps those manuscripts | open |
| by hand | Old disks that are started without `--archive` serve their old text | open |

## By hand, on real processes

| what | result |
| --- | --- |
| Erasing images amid `kill -9` of one or all nodes, a long absence, a full disk and a repair | no erased byte on any disk after `--erase-within`, and all the others there |
| A node healed, and then a zone lost; a power cycle without it; its stale return as its neighbour dies | every write read back |
| Three disks that are old, empty or good, in five mixes; `stet serve` on an old and an empty one | nothing old was served |
| Packs deleted, or the whole archive rolled back, under a running node | named by `stet restore --check`, and uploaded again |
| Packs with a flipped bit | named by `--check`. **The running node does not notice** |
| SeaweedFS behind a proxy of 100 Mbit/s, with 10 Mbit/s of imports and images, at 100 ms a request | the worst partition's lag had a median of 1.2 s, and reached 2.3 |
| The same at 500 ms | no pass starved, but the median was 4.7 s, and it reached 9.8. **The five seconds do not hold there** |

## The runs

The machine had a load of 30 to 260 on 32 cores. "Cold pins" means `--store-flag=--shelve-from=1`, which shelves every manuscript.

| code | run, seed | result |
| --- | --- | --- |
| before the archive | `audit-recovery`, 205 | passed |
| the same | `audit-browser`, 204 | no violation; **failed** to catch the planted loss of a mended tie. Its record passes with the new rule |
| zones, marks | `audit-zones`, 301 | passed |
| the witness, before it landed | `audit-archive`, 4, eight runs | passed |
| the same, with cold pins | `audit-archive`, 5, 50 runs | **three failed,** by the judge's mistake |
| the same | `audit` with an archive, 314 | passed |
| the archive, but none in use | `audit-publisher`, 312 | passed |
| the same | `audit-calls`, 311 | six passed. `retire` had only its recovered paragraphs. It and `faults` **failed** to find a place for 2 and 4 planted errors, sharing eight cores with two other audits |
| the same | `audit-recovery`, 313 | **failed:** one insertion of a tab. All 12,508 readings agreed |
| the same | `audit-restore`, 316 | **failed:** the late refusal. It also never met a destroyed laptop whose letters another had |
| the same | `audit-operate`, 317, at half the rate | **failed:** the tombstones. All 10,528 readings agreed |
| the same | the older harness, 315 | `members` and `restore` passed. `faults` had no violation, and **failed** to find a place for 8 planted errors |
| the witness | `audit-archive`, 6, 50 runs | **one failed,** by the judge's mistake |

`audit-members` was not run, nor `audit-browser` since the archive. No run had both browsers and an archive.

## What those runs left open

None lost any text.

- **Tombstones stayed after `stet retire --everywhere backup`.** Two open manuscripts kept 14,995 and 20,212, with every laptop caught up, and were not cut in the next 90 s.
  The command did not list them. Two others were cut, because a laptop returned, and then had none. We suspected the backup's mark, wrongly: it is [TZ1](bugs/TZ1-closed-text-waits-for-the-next-cut.md).
- **A full manuscript's refusal came ten minutes late.** Near 64 MiB, seven pastes each waited 90 s and were neither saved nor refused. The last audit had the same probe
  fail once, and blamed the load. Most of it was the rest between slow cuts; see [FM1](bugs/FM1-a-full-manuscript-is-refused-late.md).
- **A tab typed between two letters that were in the other order in the log.** It and a co-editor had both typed at the very start, and the tab showed the co-editor's words first,
  though its own ranked higher. It typed at the seam before it was put right, so those letters are beside only their left neighbour. An update had been fitted past its edit; [the engine now orders such a tie](views.md).

## After the last fixes

`stetlab audit --losses 100 --jobs 9 --rate 60 --seed 901` passed 100 of 100. `--recovery --web web --seed 313` passed, and so did `make chaos`.
