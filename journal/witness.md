# When the archive must be heard

**The problem.** Only the archive can tell that most disks are old. But asking it at each election would turn its outage into the cluster's.

**The rule.** A disk is swapped only while its node is down. So a group needs no witness while most of its voters have kept running:
one bit in each replica's memory ([witness.go](../internal/store/raftstore/witness.go)). Under an ideal witness, 150 seeds of old disks served nothing old, and 150 of ordinary faults never needed it.
Two simpler rules, kept as planted flaws, do serve old records: taking any one running voter's word, and letting a paused leader go on without an election.

| option | why not (argued, not built) |
| --- | --- |
| Ask at each election | A failover would wait for the archive. |
| Check in the owners, at a takeover | Servers read versions, images and revocations straight from the store. |
| Let `--trust-disk` overrule a refusal | It is given for a dead peer, and would then discard newer work. A new place for the archive destroys nothing. |

**Leaving.** An owner holds a laptop's Leave until the archive has all before it. Logging it at once would need a new message to say when the copy may go.
At first the pin waited too, so a laptop that was closed during an outage kept it for good. Now the owner logs a Retire at once. In 2,000 seeds that alone failed six:

- In four, a pin stayed. In the one that I traced, the laptop had asked again, and the held Leave was logged after that grant, which forked its stream. An ask now ends a session that holds a Leave.
- In two, the cluster was lost meanwhile, and a leaver that held no cut would not offer its state. The leavers' row keeps that cut, so after a restart it now counts as held.

**A lost flag.** A node without `--archive` learned of the archive from the store, and so served until it had. Withholding every store until its setting is read would make clusters
with no archive depend on one group. So the node's directory has a file with the location, and an old disk has it too.

**`stet status`** first succeeded in an outage, so that a rolling restart could go on. But monitors go by it too, so it now fails, and the restart takes `--ignore-archive`.

**A mistake.** The API holds an answer back while it waits. Its wrapper passed `Flush` on, so a 200 went out first. A test with the archive taken away found that.

## The simulator

`go test ./internal/lab/sim -run 'TestSeeds$' -archive -imports -from 100 -seeds 1500` failed 17 seeds. With `-raft`, 2 of 160 failed. None lost an edit.

- In 14, and those 2, a replaced generation kept deleted words too long. It goes once the time of day is `--erase-within` past its successor's start, and the
  simulator's clocks differ by hours. With that condition taken out, none of 1,500 failed so. The shipper's monotonic clock [now bounds that wait](archive.md#generations).
- In 3, all with several restores, the checker took disks for older than the archive. It had compared a restored store with the generation that it came from.

20,000 seeds now pass. With `-raft`, which `make sim` does not combine with `-archive`, 3 of 600 fail: a record reaches a partition's log on old disks. In each, that same record had been applied
before the disks were put back, and in the two that could go on, the witness then refused the store. So the copied disks seem to hold an entry that was logged but not yet applied, which the checker takes for a new owner's.
Untried: copying the disks only when every logged entry has been applied.
