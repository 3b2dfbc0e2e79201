# Sessions outlive their owner

## The problem

When a partition changed hands, each relay closed all its channels there. Every laptop then opened its manuscript again, said hello, asked, was logged a grant that all its
co-editors were sent, and only then pushed again. At full size that is 6,000 laptops for each partition, and a returning zone moves a third of the partitions.

## The options

| option | |
| --- | --- |
| The laptop asks as before, but no grant is logged if nothing has changed | It still costs a round trip and an answer, and the logged number of an ask is what exposes a stale one. Not built. |
| The relay replays each laptop's last pushes, and tells it nothing | It must read every push and receipt, and hold them. That saves one write for each laptop. Not built. |
| The relay keeps an index for each channel | An index does not name a history, and a delivery does not say its last term. |
| **The relay keeps the MAC of the last delivery, once for each manuscript** | That already covers the position and the ledger's hash. The new owner compares it with the log as it took that over. |

An owner gives the relay a *bookmark* when a session begins to follow: who the laptop is, and its last ask. The relay sends all bookmarks to the next owner in one write. Each laptop gets one message,
Moved on a channel that stays open, and sends again what is unsaved. A client that treats that as any other Moved just asks.

A session is resumed only if an ask would have said nothing new. So it is not if it missed the last commit, has no pin on the newest cut, or a later ask is logged, nor during any recovery. It then opens the manuscript
again as before, which is how a laptop that is ahead of the store still shows a loss.

Two holes were found by reading. A leaver may delete its copy on a co-editor's Vouch, and one that was meant for the old owner could have counted at the new. So a channel that was ever asked to vouch is not carried over.
And the new owner's roster could overtake the message on which a laptop forgets the old one, so the route holds its frames until all are told.

## What it gains

6,000 laptops typed 5,000 keys a second in 2,000 manuscripts of two partitions, which is about half of a full-size partition each. Every node had one core. The owner was killed, and started again 6 s later.
These are single runs on a shared machine, of two builds that differ in this alone. All 6,000 sessions were resumed.

| until saved, ms: p99, longest | opened again | resumed |
| --- | --: | --: |
| calm | 127, 196 | 127, 214 |
| the owner is killed | 469, 557 | **165, 214** |
| it takes both back | 278, 511 | **151, 278** |

`sim/resume_test.go` hands an owner over, kills it and cuts it off, and no laptop asks. With the planted flaw, an owner resumes a session that missed its predecessor's last commit, and the test catches that.

## A prepared hand-over was not built

The plan was for the heir to read and fold the log before it asks for a partition. In the run above a takeover took 77 to 115 ms, of which 50 to 60 were processor time: 40 to fold 1,600 records, and 20 to read them.
Resuming 3,000 sessions took 10 to 30 ms more. So preparing could save about 150 ms at full size, once for each move, for a second way to read the log. Hand-overs already went one at a time.

## What is left

- A laptop that changes *servers* still asks, and is logged a grant. Its bookmark would have to be its own, and so be signed.
- Co-editors' cursors vanish for a moment, since each laptop announces itself again.
