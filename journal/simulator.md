# The simulator, and what it found

> **Partly replaced.** The sections on salvage gave way to [adoption](recovery-by-adoption.md) and [the paragraph fallback](paragraph-fallback.md). The simulator now runs [the real store](raft-store.md) too.

## The problem

The protocol's rules had only been reasoned about, and the server had two tests. Faults of real processes take seconds
each and cannot be replayed. `internal/sim` runs the real laptop, relay, owner, election and compaction code in one
thread. A seed costs about 55 ms of CPU and covers about 40 s.

    make sim                                              # 100,000 seeds, and the planted bugs
    go test ./internal/sim -run 'TestSeed$' -seed 8746    # one seed, with its trace
    go test ./internal/sim -run 'TestSeeds$' -dense       # 3 to 9 restores a seed, among more absences and cuts

Half of the seeds have only faults after which everything must be exact. The others add one kind of disaster: retired
laptops, old disks, clones, deletion, a restored store, or one old log. There every word is typed only once, and at the
end each that was acknowledged and not deleted must be there exactly once.

The truth is read from the partitions' logs as each append lands, not from any laptop or owner. So "saved", "this laptop
has read an entry" and "this trim loses nothing" are judged at the instant at which they are claimed.

## The result

**At 21fa7d2, all 100,000 seeds pass, and so do 10,000 dense ones.** The run before, at eee929e, failed one (53783), where the simulator's
own operator had not retired a pin. The rest of this section is how it got there.

At 9782874, 99,998 of 100,000 seeds passed. They covered 1,117 simulated hours, 2.6 million
cuts and 8.9 million readings, in 81 CPU-minutes. Seeds 41446 and 99970 have words twice, each after the store was
restored three times. No seed lost a word. The store goes back in time in 16,666 of the seeds, and `-rollbacks` runs
only those.

Both failures have one cause, which is [now fixed](#salvages-that-chose-different-orders). Which seeds met it changed with any
change to the bytes: seed 56374 did one commit earlier.

At 4d9706a, 100,007 of 100,008 pass. Those two pass there only because a change to the laptop's timers (b1085a0) moved every
history, not because anything was fixed. The one failure is new, has no disaster in it, and loses nothing: in seed 90912 a
delayed Leave is logged while its laptop is asking, a later ask takes a new pin, and the laptop then counts itself as gone.
That was the second bug of its kind (35901 below), so this time I wrote down the rule: a laptop has left only if no ask of its
own can be logged after its Leave. That showed two more ways that no seed had met, both with a restart between the ask and its
answer. Now a laptop that has been answered leaves again, and the owner refuses a repeated Leave that a later ask has outdated.
`TestNoAskOutlivesALeave` has all three.

Of 100,000 seeds in which the store goes back (`-rollbacks -seeds 600000`), all pass at 874b1a2. At cbeb075 none doubles or
loses a word, but 7 leave the store untidy, which is [since fixed](#trims-and-snapshots-that-the-store-forgets): 42623, 146243, 171562, 248422, 384671, 435827 and 468119.
A log goes back to before a trim, or a file to before its snapshot, and no later cut comes to do that again.

## What it does not cover

- Goroutines switch only where the server blocks. A race between two locks is left to `-race` and `make chaos`.
- The store is a model of `store.Store`. JetStream, SQLite, TLS and sockets are not in it.
- A week is not lived through. The laptop is away for 5 to 20 s, across cuts, and then the clocks skip a week.
- A reading is compared with the replay at every restart, catch-up and salvage, at the end, and at random, about 90 times
  a seed; not after every entry. Even so the replay is a quarter of the cost.
- Stalls are bounded loosely, at a minute. `make trials` measures them.

## Bugs

The first 600 seeds failed 50 times. A few of those were the simulator's own mistakes. No seed ever read differently from
the replay: all that follows is in the protocol around the text.

| bug | first seed | fix | what it taught |
| --- | --- | --- | --- |
| A laptop that left just as a cut came hung for ever. It had stopped following, while its owner counted on the echo. | 4 | A push says whether it needs an answer. | Two ends each kept a copy of "following". Say it in the message. |
| **An edit was dropped and called saved.** A clone took its twin's echo for its own, because the entry's first item was common to both. | 632 | Compare the last item too. | A fork can begin in the middle of an entry. |
| **A partition went unserved for ever.** A server fenced an idle owner and crashed before announcing it. Relays followed the log to the dead server, and the others respected the idle owner's claim. | 439 | An idle owner reads the end of its log every second. | "Its next append will fail" assumes that there is one. |
| **A laptop that restarted more than 8 times while away salvaged for no reason.** The ledger had forgotten its first writers, so it took its own logged edits for a twin's. | 7641 | The last logged item vouches for those before it. | Test past every bound. It showed once in tens of thousands of seeds. |
| A partition also stuck after its log went back: the owner retried one trim for ever. | 4871 | The same read, every second. | |
| An open but idle manuscript never noticed that its file had gone back, though its laptops could have mended it. | 10091 | Look at the file every 16 rounds. | |
| A repeated hello silently ended a twin's following. A repeated ask could do so to a reader (found by reading). | 5084 | Ignore a repeated ask, and refuse one under an old key. | |
| A leaving laptop sent what its last run had written but not synced, and a power cut then took that away. | 9930 | Push nothing until this run's first write is synced. | Only asking waited for that, and a leaving laptop does not ask. |
| **Salvage doubled words, and sometimes lost one**, in 95 of 1,200 disaster seeds. | 30 | See below. | |

Reading the code to build this, I expected a late ask to take a pin after its laptop had left. The protocol's own fuzzer
had found that by the time that the simulator ran.

## Salvage: from comparing texts to knowing edits

Salvage compared three texts, and so had to guess what the laptop itself had done, and whether somebody had already
brought that back. The laptop knows the first exactly, and the log can record the second.

| step | seeds with a doubled or lost word |
| --- | --- |
| three-way comparison (1741c92) | 95 of 2,400 |
| replay the laptop's own edits, and log which stretches of terms and writers a salvage brings back | 57 of 2,400 |
| for what is still in doubt, look for it everywhere, and trust a word that occurs once on each side | 18 of 2,400 |
| remake the log and the outbox as separate parts | 10 of 12,000 |
| stop following at an entry that overlaps a salvage in the outbox (6464d73) | 9 of 18,000 |
| when overtaken, start again from the same past and not from the first attempt; one guess at a time (832ce4d) | 2 of about 30,000 |
| keep that past through a second rollback; never guess about text that is known to be there (3e27258) | 11 of 100,000 |
| keep it on the disk; go by where text came from (9782874) | 2 of 100,000 |

Only the rows with a commit were kept, and the counts include a few mistakes of the simulator's that were mended on the way.

### The 11, and those that came after

I first took all 11 for one bug, and only one was. With the fixes applied to 3e27258, all 11 pass there.

| seeds | cause | fix |
| --- | --- | --- |
| 37378, 48790, 49667, 54071, 54622, 76270, 78850 | Beside a long paste, the diff looked for common passages of 32, 8 and 2 words, but never of one. | Look for one too. |
| 25211 | A restart forgot the past that a contested salvage was made from. | It is on the disk until the salvage is logged, and the next tidying erases it. |
| 54215, 91546 | Two salvages put the same words in different orders. | Replay the recent log to see which text is a salvage's copy of history that this laptop holds. Move that, with its formats. |
| 73654, 39538 | The same, but the other salvage also had edits that this laptop never saw. | The text still has the stamps of a writer that kept its pin. Leave out what the log is known to have had of that writer's. |
| 31487 | An overtaken salvage no longer had its base. | Look for that in the laptop's own log too. |
| 61354 | After a second restore, a salvage that had compared texts was taken to hold only what it claimed. | It is in doubt. |
| 44036 | A clone could not check its twin's claim. This came with the [proofs of claims](review.md). | Sign it with the writer's nonce. |
| 35901 | No doubling: a laptop heard that it had left while an ask was on its way, and that took a pin for ever. | It leaves again. |

My first version of leaving text out **lost a word**: a word that has lost a letter is deleted whole, and what was left
of it was not added again. The player's random disasters caught that before it was pushed. Now only whole words that are newer
than the base are left out, and none that could be the rest of a deleted one.

### Salvages that chose different orders

What was left: a laptop has to compare texts, another salvage has put the same words in another order, and a cut or a
further restore has hidden that salvage. `-dense` meets this 14 times in 4,000 seeds, where `-rollbacks` had twice in 16,666.

Text that was typed has the same order in every version. Only a salvage makes up an order, and only within the gap that it
fills. So it now [leaves notes](../docs/protocol.md#the-log) on that gap and on its copies, which form *layers*, each in the order
of its originals. A later salvage compares every layer of one text with every layer of the other, within such a gap
and nowhere else. That replaced replaying the recent log and moving the copies found there.

A note is the removal of a mark that nobody sets. So no reading changes, and the engine needed one rule: cuts keep it.
I thought about three other ways, and built none. Delaying cuts ends at the erasure deadline, and does not survive a second
restore. Keeping the salvager's text keeps deleted words. And no record can be dropped once every laptop is back, since
a newer backup may yet be restored.

| commit | change | dense seeds with a word twice |
| --- | --- | --- |
| 05ae9b4 | before | 14 of 4,000 |
| | notes and layers; remake a deletion before a salvage that may have undone it | 1 of 20,000 |
| 615fac5 | compare only what the other side can have had | 4 of 30,000 |
| 874b1a2 | the same, but less where there are several branches | 0 of 30,000, and then 4 of the next 30,000 |
| | 874b1a2, with the notes written but not used | 11 of 4,000 |
| cbeb075 | those four, each a mistake in what is one layer or one step | **0 of 50,000 new ones** |

**My first version lost words**, and no seed could show it, since there every word is typed once. It took a rare word in
the laptop's sentence for the same word in what others had typed in that gap. It was pushed before I thought of that.
`salvage-keeps-a-word-that-others-used.txt` has the case. Now a copy of unsent edits names their writer, and while
all salvages are from the laptop's own branch, typed text crosses nothing unless both logs are known to have got it.

With these files put into their own commits, seeds 41446, 56374 and 99970 pass. That proves something only of 99970, which
fails again when the notes are not used; notes are bytes, and move a history. The stories `salvage-in-two-orders.txt` and
`salvage-of-a-copy-of-copies.txt` fail without the fix.

In 630,000 made-up characters with 500 swapped passages, comparing added 27,467 characters twice without notes and 352
with them, in 0.75 s either way. Finding the gaps takes 0.2 s more.

### What is left

- Out of order, a match counts only if it has 16 characters or a word that is once in each text. Less is added again.
- With several lost branches, two writers may put such a word in the same gap. It is then kept once, with both sentences around it.
  Since [veiling](backup.md#comparing-only-what-can-be-the-same), only if cuts have forgotten who typed it.
- A deletion is still looked for only in order, so it can miss a passage that a salvage has put elsewhere.

## Trims and snapshots that the store forgets

With the doubling gone, the rollback seeds found two more bugs, in the servers.

- **A late trim emptied a file for good** (one dense seed in 100,000). It arrived after the store had gone back to between a
  snapshot's chunks and its head. A trim now names the last record that it relies on (9ab4f0a).
- **Deleted words stayed on disk** (7 of 100,000 rollback seeds at cbeb075, such as 42623, 146243 and 468119). The store went back
  only to before a trim or a snapshot, so no entry was missing and nobody noticed. Owners remembered having done the work, where they
  should have looked. Now a file's head names its snapshot, and an owner repeats the last trim whenever it looks at a log, which
  writes nothing if all is well. All seven pass with that change alone. The 100,000 before, at 874b1a2, had met none of them.

## A pin that came back from the dead

Seed 53783, the one failure in 100,000 at eee929e, ended with 140 tombstones in a file. My first guess was the cuts that a salvage's
claim keeps, or `Ledger.Stale`. It was neither. The file had gone back to before two laptops left, so the ledger had their pins again,
and the servers kept what those pins need. They must: nothing in the store says that the laptops have gone.

The simulator's operator retires such pins, but it looked only once, 4 s after the file went back. The idle owner noticed after 7.6 s,
at its next look at the file. So the check was wrong. Now the operator looks again if a log is found to have gone back after that.
No deadline has moved, and a pin that is left over for any other reason still fails. `TestALostLeaveIsMadeUpForByRetiring` is the story.

A salvage could bring back the Leaves that its laptop had read. I did not build that: one laptop's word would then release another's pin.

## A second look at the changed checks

Somebody who had not written these changes compared each with what it replaced.

| change | as strict? |
| --- | --- |
| A salvage that changes nothing needs no notice. | **No.** It forgave any missing edit. A laptop made to drop, in silence, what it wrote before its first sync passed 300 seeds. Now the log must have read just as the laptop did, and that bug fails 13 of them. |
| An erased word may be split by a 32 kB paste. | Yes: it excuses only words that were logged before the Erase. But the one word at each split was never owed as a word, and still is not. Until a salvage, its edits are. |
| After a rollback, the truth follows the entry that a note continues. | Yes: numbers must still be consecutive, and the owner's ledger must equal that of the branch. |
| Healing revives deleted manuscripts, and waits for delayed requests. | Yes: reviving brings more under the checks, and the wait comes after the first deadline has been met. |
| The stories `rule-2-fresh-replica-id` and `salvage-after-clone` | Yes: the same steps, refusals and words. Two concurrent words changed places, and Salvage items are counted. |
| The story `stale-hello-after-parting` | **No.** It passes with its fix taken out. `TestAGapMakesALaptopIntroduceItselfAgain` does not. |
| `TestLaws`: Restore and Rebase for Union | Yes: the same three laws, and two more patches must fit. |
| `checkPatch`: after a disaster, a letter need only be back by the end | **Looser than it need be.** Now it must be back on that laptop after the same step. 6,000 histories pass. |

The third and fourth were made before the simulator's first commit, so they were judged by reading alone.

## Planted bugs

`TestPlantedBugsAreCaught` needs about a dozen seeds at most for each.

| bug | planted in | caught as |
| --- | --- | --- |
| acknowledging before the fsync | the laptop's host | an acknowledged edit is gone after a power cut |
| no fencing | the store | the log has two entries with one number |
| a grant sent before it is logged | the store's client | a laptop has read an entry that is not saved |
| a confirmation that overtakes older edits | `internal/flaw` | a salvage without a cause |
| truncating before the snapshot is saved | `internal/flaw` | after a trim the store cannot rebuild the manuscript |
