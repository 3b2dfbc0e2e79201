# Thin laptops

This is the design, as a replay measured it. [Turning it on](thin-laptops-on-a-cluster.md) changed the trail and the turns, and explains the real cluster's figures below.

**The problem.** With 30 laptops away, the hard book took 51 times its floor, and each co-editor held 1.1 GB. [The shelf](cold-layers.md) stores the pins
well. This page is about who else has to hold them. [The protocol](../internal/protocol/README.md#cold-pins) has the rules.

## Two cheap gains

- **Sorting columns of over 4 MiB in pieces** took the hard book with 3 away from 5,869 to 4,607 kB by itself, for 4% more time.
- **Cutting sooner once a laptop falls silent:** when a cut frees a fiftieth of the snapshot, and not a fifth. Its gain was not measured, as a replay cuts only where its script does.

## A returning laptop's edits

Only the last two options were built.

| option | verdict |
| --- | --- |
| *Park* them: followers skip them, and the next cut folds them in. This was the plan. | A recovery takes no cut for 14 days, so saved edits would be invisible that long. Hides and Keeps take effect in the log's order, so the replay, versions and audits would need a second order. |
| Log them as any other. A follower that lacks the pin stops, and asks for a snapshot. | Exact, with no new rule about names. But it neither reads nor sends for seconds. It stays as the way that always works. |
| **Hold them until the followers have fetched the pin,** which they do while they read on. | Nobody stops. A follower holds that pin until the next cut, so returning laptops take turns, and their edits are saved that much later. |

## A thin laptop is not a whole backup

| option | verdict |
| --- | --- |
| Join the archive's shelf with the offered state, given the late edits. This was the plan. | It works only at a cut, and an offer is from the middle of a window. |
| A cut waits for the archive, or else makes every pin hot again. | Erasure forces a cut within 10 minutes. So a short outage would put 1.1 GB on every laptop. |
| Keep the log since the archive's cut. | In an outage, that keeps deleted text. |
| **Keep that log with its letters blanked,** replay it on the shelf, and take the letters from the offered text. | Exact, and any pin may be cold, also in an outage. A cut waits up to 3 s, during its own work, to learn that it needs no trail. |

It has two prices. During an outage the trail keeps the *values* of marks on deleted text, such as addresses. And a thin state whose trail does not reach the restored log
is merged by paragraphs. That follows the restore of a backup file, or a second loss within seconds of an adoption.

## Measured

`stetlab book --hard N | stetlab replay -`, at full size, just before the laptops return, in kB. `--revised` has prose whose words and marks change. Release 1.1's hard rows are the engine's alone.

| laptops away | 1 | 3 | 30 |
| --- | --: | --: | --: |
| hard, release 1.1 | 1,927 | 5,166 | 20,249 |
| hard, now (times the floor of 401) | 849 (2.1) | 1,577 (3.9) | 2,918 (7.3) |
| revised, release 1.1 | 3,039 | 7,010 | 25,778 |
| revised, now (share of that) | 1,544 (0.51) | 3,182 (0.45) | 9,544 (0.37) |

No exact design goes below about 4 times the floor with 30 away.

| `--copy-edit`, laptops away | 0 | 10 | 100 | 1,000 |
| --- | --: | --: | --: | --: |
| release 1.1 | 144 | 244 | 252 | 276 |
| now, with the first layered shelf | 144 | 229 | 233 | 264 |

That misses the aim of 1.25, 1.4 and 1.6 times. Nearly all of it is the first pin's: the places and lengths of some 17,000 small revisions.

**A real cluster did far worse.** `bench/away` typed the three hard books at once, as fast as the cluster took them, on a saturated machine. After 30 minutes, just short of
their ends, the snapshots had 3.7, 5.4 and 7.7 MB: 9, 14 and 19 times the floor. Cuts came only every two minutes, each after about a whole book's worth of typing. Two causes are likely, and neither was isolated:
a slow cut rests for four times as long, and early cuts leave hidden text open. Store nodes peaked at 1.3 to 2.1 GB.

At a tenth of the size, with 6 away, the oldest laptop's 5,000 keystrokes were seen by all in 6.2 s. A co-editor kept his cursor and his undo. Keystrokes meanwhile took 7 ms at the median, but 7 of 64 took over
100 ms, and the worst 392. The other five laptops took 103 s, nearly all of it such a rest, which a waiting laptop now ends.

**Why a replay is 1.6 times slower than release 1.1's.** Of 9.6 s more on the easy book at a tenth, 4.0 are carrying characters' ids through each catch-up, and 1.7 are recording undos. Most of the rest is cutting and
encoding the text that Hides keep. Real clients do all that too, so it was left.

## What was checked

- 2,000 random histories each of ordinary trouble, disasters, restores and older restores, with pins going cold at once, and with moves, undos and forgeries. That was before followers fetched pins; 400 of each since.
- `stetlab audit`, with an archive and `--shelve-from 1`: two seeds passed, as did the losses of 50 whole clusters.
- 600 seeds of the simulator, before its archive was finished. Five failed: in four the archive kept a deleted word, and in one a store that was behind it served.
