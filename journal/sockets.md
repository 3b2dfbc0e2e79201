# What a keystroke costs a server

## The problem

A profile of the baseline (ea38c56) at 16,000 edits/s had the protocol itself under a tenth of a server's time. A quarter was
`write(2)` to laptops, and another quarter the Go scheduler, waking a thread for each keystroke that came in and putting it
to sleep again.

## What was done

- **Sockets are polled in rounds.** After the handshake a laptop's socket leaves the runtime's poller for ours, which
  visits those with input every 2 ms. Each reader is a coroutine, so the TLS and WebSocket libraries are unchanged.
  Other systems than Linux get a goroutine for each.
- **Commits are at least 8 ms apart**, and a relay's link waits 2 ms after a write. Neither delays an idle system.
- **Cuts get a quarter of the cores**, and `stet cluster` gives each node 4.

All of that is 7679b39. Servers' cores, one run each on a quiet machine of 32 cores, with 20 s of the built-in workload:

| edits/s | ea38c56 | 7679b39 |
| --: | --: | --: |
| 20,000 | 6.27 | 3.88 |
| 40,000 | 6.24 | 3.79 |
| 80,000 | 5.84 | 3.62 |

The steps were not measured apart. The cores *fall* as the rate rises, which is not a gain: at the higher rates the laptops'
one disk was saturated, so edits came late and in batches.

## Wrong guesses

- We expected the servers to be the bottleneck. On one machine it was the simulated laptops' disk, and then their cores;
  see [tail.md](tail.md).
- With the laptops' files in memory (to get past that; it is no fair figure), 8 partitions or commits 15 ms apart changed
  little at 80,000 edits/s. The machine was out of cores, with the laptops taking 21.
- Writing to each laptop as soon as its frame arrived looked cheapest. On separate machines a server that fell behind then
  never caught up, since every frame still cost a write. Writes now go in rounds too; see [faults.md](faults.md).
