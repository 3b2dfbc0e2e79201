# Thin laptops on a real cluster

[Thin laptops](thin-laptops.md) met their aims in a replay, but were left off on servers. A real cluster had stored 9, 14 and 19 times the floor, where the replay stored 2.1, 3.9 and 7.3.
One chaos run had stalled for 71 s, and no browser had tried them. This page is about turning them on. `bench/away.sh` is the tool, and [the results](results/release-1.3.md#size) have today's figures.

## Why the cluster stored so much

We suspected slow cuts and automatic versions. They do cost time: versions were 57% of a cut's in a profile. But the bytes had other causes, which the counts in `--log-cuts` gave away.
After the whole book had been typed over, there were only 5,000 tombstones. All the rest was still *hidden*, with its formats, and every pin that was taken kept it.

| cause | the remedy | its gain |
| --- | --- | --- |
| The Go client joins edits into one step of undo until it pauses for a second. A program that never pauses could undo everything, so its Hides never left their first generation. That step also grew without bound. | A step ends after 5,000 separate changes, and older steps keep as many in all. Typing on does not count, so no person gets there. | None by itself, because of the next. |
| An early cut found a Hide superseded, and still left it open until a cut that counted, up to 200 s later. | It closes it. Nobody can undo that Hide, so there is no time to wait for. | With one laptop away, it had 2,054 kB before a third was typed. Now it has 612 at a third. |
| The benchmark typed years in minutes, so a laptop left in a window of half a book, and its pin kept all those stamps. | The window in which one leaves is now as short as in life. | With 30 away, 3,216 kB became 2,928. |

A replay showed neither of the first two, since each of its steps is a step of undo, and none of its cuts is early.

The cluster now stores 1.55, 2.84 and 7.3 times the floor. **The last misses the aim of 6.** A cut at the very moment that each laptop leaves gains 12% in a replay at a tenth of the size (302 against 265 kB), and the cluster gets 9%.
So timing has little more to give, and 6 would need a better coder. With 30 away each layer has half a book of revisions, whereas one absentee's levels off.
At a tenth of the size the cluster stores 11.7 times the floor, probably because the text that can still be undone is then a large part of the book.
The full-size run was before busy books were stored loosely; a repeat did not end in the 11 minutes that it had. With versions on, and windows of half a book, the owner's node peaked at 1,059 MiB.

A quiet book used to stay as its last cut had left it, though it takes three to make laptops thin. It is now cut until they are. Books of earlier releases have no count of the edits since their pins, so their ledgers' samples give a first one.

The editor first took 9 s for a key in the hard book, on a busy machine. That book is one paragraph of 600,000 characters. With a break after every 600, eight keys are typed and saved in 2.3 s on a quiet one.

## The stall

Each cut throws away the thawed snapshot, and the followers' preparation. The chaos test cuts at least every 10 s, and a returning laptop waits up to 10 s for a silent follower. So its turn could be
ended again and again, for up to ten minutes. A thaw on a starved machine could be overtaken in the same way: in an audit, a browser waited 46 s for a snapshot. Now **no cut is logged during a thaw, and nobody waits for a second turn.**
A test shows the first mechanism. We had not kept the record of the 71 s, so that it was the cause there is an inference.
`stetlab chaos --cold` then still had a stall of 20 s, which is just how long a turn waited for a laptop that had fallen silent. Both waits now follow the snapshot's size, from 2 s. That run has not been repeated since.

"The log has moved" is the store's answer to a stale writer. It has not come again. Partitions do change hands on a saturated machine, and a cut that has taken five minutes is given up while its job runs on. Either would explain it, and neither does harm.

## Many return at once

| 29 laptops return to the hard book, on a busy machine | each takes |
| --- | --: |
| Each asker's pin is thawed at once, and again when its turn comes. Each turn ends with a fold, during which the next thaw does the same work. | about 40 s |
| **An asker waits for its turn. Followers exchange one pin for the next, and one fold ends it all. A thaw waits for a fold.** | 10 s |

That is nearly all the thaw, of which one pin of this book is as much as a follower should hold. In an ordinary book one thaw serves many.
Letting all push without reading would take one thaw in all, but would stop every co-editor for it. We did not build that.

Followers now load a pin while the returning laptop does, and not afterwards. That takes their load, about a second, off the return.

A co-editor's worst keystroke during a return was at first 243 ms, of which we had blamed the exchange of texts. That takes 30. The rest was SQLite deleting the reviser's 17 MB of local log, which
she had never paused to shorten. With a fresh disk the worst is under 100 ms, while the 100,000 keystrokes are applied.

## The trail kept addresses

Its letters were blanked, but not its marks' names and values. So in an outage, a deleted link stayed on every disk.

| option | verdict |
| --- | --- |
| Blank them as the letters are. | Letters are found again by their places. A mark on text that only a cold pin still sees has no such place. |
| Keep those that the text still has. | Each cut must search a shelf for them, and a laptop and the service would keep different trails. |
| **Hash them, and look the hashes up in the offered text.** | It needs no state. It is exact only if that text holds a pin from no later than the archive's end, since that keeps every write which a lower layer can need. |

So the archive's own pin now stays hot, and in an outage no further pin goes cold. A mark that is made *under* a cold pin stays as it is.

## Backups, and giving the archive up

A thin laptop cannot complete last night's backup file, unless that file's pin stays hot. That would put two to four times the floor on every laptop, every day, for the case that both the cluster and its archive are lost.
So such a state is merged by paragraphs, the file's pin is released once it is cold, and `stet restore` and the guarantees say so.

The first test of that doubled a paragraph. A restore is logged only with the next entry, so a merge that came first of all had no base. Until then, a first offer could always be adopted.

Without an archive nothing is shelved, so the stage for that is gone. After `--archive none` the next cut gives laptops every pin back. Until that cut their trails reach any backup that is made meanwhile.

## Layers stay inside the snapshot

A cut of the hard book with 30 away writes and uploads 3 MB, of which 0.4 have changed. We left that. A busy book is cut when its log is a fifth of its snapshot, so the bytes written for each edit do not grow. A
slow one is cut every ten minutes, which for this book is 5 kB a second. Storing layers apart would put a second kind of object in files, backups, the archive and adoptions.

## Leavers

The aim was 32 bytes for each laptop that has left. `go test ./internal/replica -run HasLeftCosts -v` gives 92 with 10 of them, 49 with 100, and 6 with 1,000, since a ledger forgets all but 128. A row is 25 bytes once it is compressed, of which 18 are
random, and both the snapshot and the file's head have the ledger. So it is **a miss** below 200 leavers, by at most 2 kB for a book. Those rows tell a copied disk from a new one, so we kept them.
