# Attacking returns

A second reader went over [the work on returns](returns-at-full-size.md), which had left two open bugs.

## RT1: the mend was wrong, and the drop only showed it

Ann moves ` fox` twice, while Ben, offline, starts a paragraph after it. His mend took that paragraph out of her last move. It then fell to her first one, which showed nothing else, and so looked like a moved paragraph that should stay.

    at first     ¶A fox¶One¶Two
    it read      ¶A¶One¶New¶Two fox     where the word had only been on its way
    it reads     ¶A¶New¶One¶Two fox

That needs no drop, no cold pin and no race. A drop of the first move in fact gave the *right* text, and the check saw only that the two differed. So 12 in 21,899 drops understated it: every such story went wrong.

| option | verdict |
| --- | --- |
| The service names no spent moves while laptops return. | A writer with every pin does not ask, and an answer is used a cut later. It would also have kept the wrong text. |
| Take the inquiry out again. | The fault stays, for the same reasons. |
| **The mend also releases the paragraph from each move of that side which shows nothing.** | A spent move shows nothing, so the mend gives it no text, and its drop makes no difference. It is the same edit, with more ranges. |

A move that Ben had seen is not of that side, so his paragraph still goes back to it. The random histories had counted a differing drop beside a fresh release, and not failed. That exception is gone.

## RT2: the checker was wrong

Ann and Ben both delete a letter. Ben undoes, and then redoes. Neither changes his screen, since Ann's deletion stands. When she undoes, the letter stays away, as his redo has asked.
The player learnt what an undo or a redo means to remove from what that writer's steps had brought *to the screen,* so it missed this one. It now also counts the letters of a deletion that the writer has taken back.
That is as strict: such a letter must now be gone, where before it had to be there. Nothing was lost.

## What else was tried

- **Joined keys.** The player had typed up to three letters as one edit, so its histories seldom gave the service keys to join. A new family types key by key, through returns and restores.
- **A busy book,** once, at the real threshold: 8.5 million characters on a real server with an archive, authors and hourly versions. It was shelved at its fifth cut. It then read rightly through the API and at a past hour,
  took an edit by quote, came back from the trash, and its archive passed a deep check. Three cuts in an outage of the archive, a restore and a laptop's return gave the exact text, with no fallback.
  Erasure was tried only by deleting the book. No backup file was made of it.
- **Busy books everywhere.** With the thresholds set to 1, any book is shelved from its second busy cut. The archive's tests passed so, and the simulator's seeds below.
- **Jobs weighed from the ledger** were only read. We found nothing wrong.

**One thing is worse.** A newcomer to a busy book now needs a thaw. If `--cut-memory-mib` has become too small for that book, it is refused, where it used to be sent the snapshot. We saw both, with the threshold at 1 MiB.
That is EG25 for more books. Nothing is lost, the refusal names the option, and such a book can take no cut either, so the change stays.

**Two histories differed between policies,** though every reading was the replay's.

- A slow thaw puts a laptop's edits off, and the other policies have no shelf to thaw. The comparison had assumed that this takes a cold pin. It now compares such histories with prompt thaws.
- In seed 9100194 of `TestRandomHistoriesThatAreTypedKeyByKey`, two writers give a letter the same comment, and the log is restored. With a shelf the later one notes the other's as a rival, and without one it does not.
  That unseen mark matters only to a later undo. One answer starts after the adopted state and the other before it. We traced it no further, and that seed still fails.

## What was run

These are the batches that passed whole, far short of a million. All but the drops had new seeds. Five more batches failed, at the seeds that this page tells of.

| | histories |
| --- | --: |
| drops while pins are cold, with no exception; 27,792 were by a thin laptop, of which about 15 would have differed before | 15,000 |
| cold pins; restores with them | 4,500; 4,000 |
| many laptops return; restores meanwhile | 4,000; 4,000 |
| key by key | 4,000 |
| busy books | 4,500 |
| restores after drops | 4,500 |
| the simulator's cold seeds, a third with returns together | 1,050 |
| the simulator with an archive, imports, and every busy book shelved | 1,800 |

The laws of editing ran 3,000 new histories each, with the old mend and the new. The same seven of those 39,000 broke a law with both, which is within EG29's rate.

**A long paste changed other text's format.** The simulator's cold seed 9104001 had a laptop refuse its own paste, which had nothing to do with pins. An insert of over 32 kB is made in parts, and each chose its own place.
After moved words, a part that began a paragraph went outside them, as a new paragraph should, and so was stored far away. The one mark that sets the paste's format then ran backwards,
or else over all the text between. Each part now follows the one before, as a short paste's letters do. The fault was older than this work.

**Seed 9107374 of `TestRandomRestoresWithColdPinsAreExact` still fails,** with either mend, in a history that shrinks to no cut and no restore. A mend hides a letter again for Ann's deletion, just as she takes that back.
The player's `unhide` step makes a Keep with no size, which such a Hide outlasts. Every client's undo has the weakest size, and with that the letter comes back. So the step is at fault, but we left it, as every history with it would change.

## A Monday has not been run

The aim is a load in which a tenth of all laptops return within a minute, with days of work, while the rest keep a p99 under 100 ms. No tool makes that load, and it has no table of where the time goes.

| | what it has | what it lacks |
| --- | --- | --- |
| `bench/away.sh … -backlog 20000 -within 1m others` | Cold pins, days of work, and when half, 90% and the last are saved and up to date | It is one book, run at a tenth of its size, with one typist. Nothing shows what its owner's other books suffer. |
| `stetlab load books` | A library, and the table | Under 1% of its laptops travel, with a few hundred edits each, and they return at random, after 15 minutes on average. When all reconnect, they bring no backlog. |
| `stetlab load --returners N` | A tenth can return at once, with a backlog each | Only the few full-size books change much while they are away. Its results at scale are from before grafts, and it was not run now. |

On the one book the aim is **missed,** with a p99 of 221 to 467 ms on quiet cores. To find out why, we logged each batch and each slow key, in one run on four cores of a crowded machine. The 29 set out within 30 s,
and their 581,000 edits came in 14 batches. Of 379 keys, 22 took over 100 ms, and the p99 was 205.

| by the clock | ms for a batch, on average | µs for an edit |
| --- | --: | --: |
| the owner gathers it, under the partition's lock | 36 | 0.9 |
| and logs it, likewise | 20 | 0.5 |
| a co-editor takes it | 29 | 0.7 |

From the start of logging until both co-editors had it, a batch took 37 to 192 ms, and 129 in the middle. The owner gathers the next batch before it has sent the last, so a key can wait for all three steps.
That confirms the 2 µs which the profiles had suggested. **But only 8 of the 22 slow keys met a batch.** The others came late in the run, when most returners were loading on the same cores.
On quiet cores that cause is absent, and yet the p99 was higher, so those runs are still not explained. We changed nothing.
