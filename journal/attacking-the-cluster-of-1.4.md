# Attacking the cluster of 1.4

A model that wrote none of them attacked [resumed sessions](sessions-outlive-their-owner.md), [the dials and the door](dialling-after-a-zone.md), [presence](presence-at-the-owner.md),
[blob files](bytes-written.md), cuts on borrowed cores and [the archive's reads](archive-at-the-peak.md). Its verdicts on the tests are in [a second reading](a-second-reading.md#the-cluster-of-14).

## What broke

| fault | cause | test |
| --- | --- | --- |
| After a failover, the co-editors of a quiet book did not see each other again. | A book that is not in its partition's log must first be read, and announcements were dropped meanwhile. That was harmless while a laptop announced only after an answer. A resumed one does so at once, and never repeats it. They now wait with its other messages. | `TestCoEditorsOfAQuietBookSeeEachOtherAgainAtItsNextOwner` |
| A session could go on in a book that was in the trash. | The trash ends the sessions that an owner has. A server that reached the new owner later still had a bookmark that matched the log as that was taken over. Its edits were refused, but its laptop was not told until it made one. | `TestNoSessionGoesOnInAManuscriptThatHasGoneToTheTrash` |
| A word was torn. | See below. | `TestNewWordsFollowNoDeletedParagraph` |

The first two were found by reading, and each lies where two changes meet that were made side by side. The first story that was written for the quiet book passed: ten minutes were too few for
its deleted words to be cut, so it was still in the log.

### A torn word

Seed 9402083 of the simulator, with `-archive -imports`, ended with "Rpuirz L" in one paragraph and "eibbj" in another. Nobody had moved anything by hand. It passes without [YK1's fix](bugs/YK1-first-words-stay-behind-after-enter.md).

A co-editor had typed a new break and "Rpuirz " before an old word, which an absent laptop had deleted. "Leibbj" was typed after that word, and a mend had taken it elsewhere.
The returning laptop took it for the block's moved words, and sent "Rpuirz " after it. That joins the words to the next letter. A tie's mend then sent them back, with the letter.

A new block's words now follow only if an old letter of the block still shows, or is on a clipboard. **The second step is older, and is left:** a tie's mend can still move words
that a real move has joined to a letter. That is one way to [EG29](../testdata/known-bugs.md#undo-paste-moves-and-formats). The test is only that seed, so it may cease to meet the fault.

## What held

| new seeds of the simulator | how many | failed |
| --- | --: | --: |
| plain | 2,500 | 0 |
| `-raft`; with `-disaster rollback` | 1,000; 2,200 | 0 |
| `-dense` | 1,000 | 0 |
| the store alone; with lost disks | 500; 500 | 0 |
| `-archive -imports`, until its time ran out | over 2,000 | the torn word |
| with every laptop announcing itself, no message repeated, and all rosters compared at the end | 2,800, of which 400 with Raft | only where a laptop had been cloned, and two shared an id |

The new tests of these packages passed 8 times under the race detector, on six cores that the simulator was using too. Those of blob files passed 20 times more, and those of borrowed cores 500.

By reading, a resume can miss nothing else. Every other way in which an owner ends a session (a deletion, a link's book, an adoption, a reload, a long entry) is either checked again or leaves no bookmark.
A lost refusal or receipt comes again with the repeated push. A revocation is the server's business, and it acts on the list before it trusts it again.

A blob file of under 64 kB counts as damaged, and every test stored noise. So a value of zeros is now stored too: nothing compresses it.

## The door behind proxies

With one proxy, all callers have one source, and the newest goes first as before. With two or three, no caller has the lowest rank for long, so each turn ranks the whole line.
These are the means of 50 turns with 8,192 waiting and 4 cores, on a busy machine. A turn comes every 20 ms.

| sources | 1 | 2 | 3 | 12 | 8,000 |
| --- | --: | --: | --: | --: | --: |
| ms, if all still wait | 0.02 | 0.6 | 0.5 | 0.02 | 0.02 |
| ms, if all have left | 0.3 | 8.8 | 10 | 0.4 | 0.4 |

That was left. It takes a full line, and such a turn shortens it sixteen times as fast. Behind a proxy the door cannot tell a flood from the others, as it could not before.

## Real processes

All of this ran on six cores of a busy machine, with one busy disk. Nothing was lost, doubled or wrong in the trials. **None of the three passed,** so all need a quiet machine.

`make trials SEED=41` ran twice, and each time one of 21 trials was over its limit.

| trial | stall | what the logs show |
| --- | --: | --- |
| a paused server, once it was back | 2.4 s, against 2 | Probably the next trial's stall, of 2.3 s, in which laptops waited 1.7 s for their own disks. Nine more pauses left at most 0.13 s. |
| a deaf leader | 3.7 s, against 3 | Every partition was taken over within 0.8 s. But the heir had started 4 s before, and owned nothing until then. |

A node that has just started holds some writers back for 2 s from its *first takeover*, in case the disks are old, and their pauses between asks come on top. That would explain the second, though the logs do not record it.
The hold is older than 1.4, and is what lets a loss be proved. It could be spared when a majority has run all along, which heartbeats can now show. That was too late to try, so it is in KN149's row.

In `make sites`, six losses of a zone stalled saving for at most 1.6 s, and two slow nodes for 0.8, against 3. But p99 afterwards was 79 to 711 ms, against 50, so the tests failed. The rest of that run was cut short.

`bench/failover.py --rate 8000 --servers 3` lost nothing, and had no needless takeover. A silent server stalled saving for 1.98 s and a killed one for 0.68; a store node for 0.94 and 0.18.
The load was 32 ms late at p99, so that run is invalid. An earlier one, while the disk was busiest, ended before its load had begun, and why was not traced.
