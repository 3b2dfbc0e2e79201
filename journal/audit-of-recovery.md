# The ninth audit: exact recovery, changes of nodes, and a second reading

By somebody who wrote none of Stet and none of [the earlier audits](audits.md). It began at d89afc7.

## How to check an adoption from outside

**The problem.** The audit replays one log, and after a restore a manuscript has several. So `audit-restore` only followed
letters and compared replicas with each other. That cannot see a format that is wrong everywhere, which is how salvage failed.

Only the last option was built, so the others have no numbers.

1. **Load the adopted snapshot into the replay.** The checker would need the engine's decoder, and would believe the very
   state that it should judge.
2. **Give each edit an index in both logs,** and have a reading hold two ranges. Every rule would have to change.
3. **Splice** (a51d4e7 before a rebase; `histories.go`). An adopted state claims to be the lost log up to some index. So join
   that prefix, as the taps recorded it, to the new log from the Adopt on. Each result is an ordinary log, and the old
   rules apply unchanged. Only the claimed index comes from Stet, and a false one makes the readings differ.

Tabs tell no index, so a tab's reading must fit some history. Its unsent edits may be logged only in a later one, and are
appended to each earlier one as if logged at the end of time.

**The check can fail.** Seven violations are planted in each clean record. And a build of Stet whose adoption turned
italic into bold was caught by `unchanged`, `exact`, `lost` and `once`.

## Runs

Every run that ended is here. Two ran at a time, on a machine of 32 cores with a load of 20 to 100. Some commits were later rebased.

| commit | run | acknowledged edits | faults | result |
| --- | --- | --: | --: | --- |
| d89afc7 | `audit`, seed 1 | 153,576 | 121 | passed |
| d89afc7 | `audit-browser`, 1 | 195,461 | 218 | **failed**: mistake 1 |
| d89afc7 | `audit-operate`, 1 | | | **failed**: finding 58 |
| d89afc7 | `audit-restore`, 1; and two rounds of it | 6,771 letters | 217 | both passed, but showed finding 59 |
| a51d4e7 | `audit-members`, 1; with three replicas and browsers, 2 | 217,104; 140,542 | 162; 126 | passed |
| a51d4e7 | `audit-recovery`, 1, twice | 50,129 | 84 | one was stopped, and the other **failed**: mistake 2 |
| 8bbc3d5 | `audit-recovery`, 1 | 64,443 | 88 | no violation in 22 adoptions, but **failed**: mistake 3 |
| 7dd8739 | `audit-operate`, 1 | 436,475 | 153 | **failed**: mistake 4 |
| 7dd8739 | `audit-restore`, 2 | 3,167 letters | 233 | passed |
| ca2ddda | `audit-operate`, 1 | 539,641 | 149 | **failed**: mistake 5. It showed finding 60 |
| ca2ddda, 82f1edb | `audit-recovery`, 1 to 3 | 64,846 in the first | 88 | **failed**: mistakes 3 and 6. Judged again, the third passes |
| 17dde11 | `audit-browser`, 1; `audit-members`, 3 | 220,534; 236,943 | 216; 165 | passed |
| eff3b6d | `audit-recovery`, 4 to 6 | 53,845; 63,031; 59,817 | 78; 81; 74 | passed, with 18, 21 and 16 adoptions |
| eff3b6d | `audit-members`, three replicas, 4 | 105,089 | 68 | passed |
| eff3b6d | `audit-restore`, 1 | 3,091 letters | 202 | passed |
| eff3b6d | `audit-operate`, 1 | 428,143 | 152 | no violation, but **failed**: mistake 3. Judged again, it passes |
| 38ea9b1 | `audit`, 2; `audit-browser`, 2 | 203,281; 236,145 | 148; 258 | passed |
| 38ea9b1 | `audit-recovery`, 7 | 58,093 | 80 | **the checker crashed**: mistake 7. Judged again, it passes, with 20 adoptions |
| dcbfb63 | `audit-recovery`, 8 | 52,784 | 76 | passed, with 19 adoptions |

## What was found

| | finding | status |
| --: | --- | --- |
| 58 | Readings hid marks beyond 64 that overlap. It was known | fixed: the limit is now a choice |
| 59 | Two of three nodes with empty disks went on from the third, and began no recovery. Every laptop that was ahead fell back, and a text grew from 2,993 to 13,416 characters | fixed in d3ed50e: a recovery begins |
| 60 | After an outage of the quorum, a node decided that no relay could reach it, and led nothing for about a minute | fixed in 3e7be7c |
| 61 | The new store had no sample of its formats, no fuzz target, and no test that an earlier store's directory is refused | all three are back |
| 62 | formats.md described the version before eras. Nothing said that `recovery --end` takes a second or two | documents fixed |
| 63 | A Leave's ask number seems to be of no use since leaving takes two steps. Without it, the tests and stories about leaving still pass | harmless; left in |

## The audit's own mistakes

Each was mended in the audit, and not by running it again. [The next auditor](audit-of-release.md) read these changes.

1. The Tiptap tab still took a line break to end its paragraph. It now follows blocks.md, and forgives only one added marker.
2. I expected only the destroyed laptop to be listed as away, and forgot my own probes' laptops. And I expected an offer to
   be refused the moment that `recovery --end` returned. It was adopted, exactly. The probe now waits for a cut.
3. Three planted violations were put where their rule did not apply: on a reader, behind another rule's early return,
   and in a manuscript with no comment to lose.
4. `stet nodes` had gained columns. And a backup's server died between the verified file and its confirmation, so the command
   failed though the file was there. That one message is now allowed, and the file is restored and checked like any other.
5. In a long run the laptops used up their unique letters, so `coverage` failed. Three now restart near the end.
6. A webhook for a probe's manuscript made the checker look for its log.
7. The checker crashed on a tab's later deletion that named only in part what an earlier history had.

## A second reading of the replaced tests

| change | as strict as before? |
| --- | --- |
| `chaos/strangers.go`, for finding 56 | Yes, for all that the old test could judge. Its three laptops are never killed and type one word each; the audit's `stranger` types under load |
| The audit's rules for salvage are gone | With cause, but for one: letters could be doubled without limit. **Tightened:** a fallback may add a letter only as often as its laptop had it. `audit-restore` also allows a fallback after a plain restore, which `audit-recovery` now forbids |
| The held-cut rule | About as strict. It needs a new writer and a new grant of that cut, but no longer a fallback. The cut is pinned either way |
| Versions are erased before the disks are searched | With cause: versions keep deleted text by design |
| The backup's pin was retired before that search | **No, and tightened.** A pin must keep no deleted text, so it is now retired afterwards |
| Restated probes | Yes. `<img` is allowed since images are, and scripts and `data:` still are not. A retired tab's text must now match exactly |
| Who the leader is | The rules are the same, but the faults are milder: a victim leads a third of the partitions, and not all |
| ab99f78; 8fad798; the audit in 822a198 | Stricter; the same; the same, for what still exists |
| Tests and stories about leaving | Yes. If an owner grants a stale ask to a laptop that has left, two tests and a story fail. One test allows 8 round trips for 4, as leaving has two steps |
| The simulator allowed any word twice after any fallback | **No, and tightened** as for the audit |
| The retired laptop in `editor.test.ts` | Yes: the exact text, the notice and the copy |
| The store's tests in 822a198 | Not quite: finding 61, and a dropped check that damage is found, which 8a00f21 put back. `TestOldDisk` no longer lets the third node be heard while its Raft messages are lost. Without the guard's floor it still fails, but only after three minutes; the simulator plants that flaw too |
| 45dfd05: the simulator keeps a client's last living address | Not at first, as a client that never learnt of new nodes would have passed. Its author then added that check |
| 5d1ef30; e068549 | Yes: both conditions within the same 10 s. Stricter, except that after a real power cut the repair need not be counted |
| c0b99f3: the store seeds' last reads wait for settled nodes | The limit and the checks are the same, but it is a little milder: those last reads no longer race with nodes that are catching up. Reads during the faults still do |
| b6439a9: messages count towards the simulator's limit on spinning | Stricter |

Since finding 59 was fixed, `audit-restore` meets few fallbacks: 8 in its last run, where it had 32. A run with none would
fail `coverage`. Two old disks would bring them back, and were not tried.
