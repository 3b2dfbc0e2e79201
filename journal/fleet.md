# The fleet

## Laptops that lose their power

`stet load` kept its record in memory, so a power loss ended the run. `stet-chaos` survives one, but has its own small workload,
shares disks, and reports no histograms. The fleet needed both, and the standard workload is the one that the targets name.
So `stet load`'s records can now also be written through to a diary, with the acknowledgements, and a run can resume from it.
A test deletes the laptops' disks between two lives, and the check then calls their acknowledged edits lost.

The diary is not synced. A sync before each edit would double the laptops' own, and be counted in their waits.

## What would have broken at 1,200 servers

These came from reading the election, and not from a failed run.

- **Owners were chosen by address,** so 16 one-core machines would each have ordered 5,000 edits/s for some 700 links. More
  partitions would have meant more commits for the store. `--relay-only` keeps a server out of the election altogether, so 1,180
  of them neither announce themselves at the start nor listen to the 20 that do.
- **A server that was not needed as a candidate would have shed its laptops again and again.** It listens for a moment every 5 to 10 s,
  from an empty list, so each candidate seemed to have just joined. Now only candidates share their laptops.
- **One machine read every server's metrics.** Now each reads its own, and the merge adds them up.

A crowd stays whole, on a large machine, and knows only that machine's relays. Otherwise one failover would move 200 of its
laptops to one-core neighbours.

## Five minutes of typing do not tell `pinned` from `settled`

The trials here kept their files in memory, to spare a shared disk; [the result](../docs/results/absent.md) did not.

We expected the standard workload to. On one machine, with a laptop away from each of 150 manuscripts and 1,200 edits/s for
200 s, the manuscripts' files came to 1.45 MB under `pinned` and 1.66 under `settled`: a byte for each edit. The stores' disks held
about 6 MB under both, mostly logs and what awaited sweeping. A manuscript gets only 2,400 edits in five minutes, and nobody
rewrites what the absent laptop saw.

A week is a volume of edits for each manuscript. So there is a second workload: a few short manuscripts, revised all over
(`--scatter 1`) and cut every 5 s. With 24 of them at 1,500 edits/s, in 100 s the disks went from 0.36 to 0.51 MB under `pinned`,
within its swings, and from 0.38 to 0.92 under `settled`. It was chosen to make the difference show quickly.

In that run the roots rose to the end, to 13 for each manuscript, which looked like the failure that we were after. With 16 times
the edits for each (5 manuscripts, 447,000 edits) they peaked at 16 each, and fell to 5.

## Where it stands

No run on one machine has failed. The largest had 23 hosts, 24 servers and 229 laptops. The store's part of the full run was
tried apart, with `stet load` at 8,000 edits/s: 10,000 open and 100,000 stored manuscripts, `--erase-within 60s` and
`--sweep 15s`. It kept up with 294 cuts a second on 2.4 cores, but each node wrote 35 MB/s, and the stage took 90 s.

The runs on 100 and 1,000 machines have not been made, as the machines were taken by other measurements. Nothing is known yet
of 1,200 clients on one store, or of an owner with hundreds of links.
