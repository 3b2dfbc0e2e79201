# One full stop: old data opens, and old programs are refused

## The problem

Release 1.1 could share a cluster with 1.0, go back to it, and serve its laptops, all without raising a number. The price was
visible in the source. Flags hid in a backlog's high bits, a place travelled in hexadecimal inside an error's text, and leave records rode in
pings. The store had a file of rules for telling apart clusters that all had the id 0, and clients that doubted their own nodes. Four known
issues (TV4, WH1, BD3, SX7) needed a program of 1.0 to be running. And the next release changes the engine's edits, which no old laptop can fold.

## Options

| option | why not |
| --- | --- |
| Keep the rule of [upgrades.md](upgrades.md): a format takes two releases, and every laptop is served | Each new kind of edit would need a translation for old laptops that leads to the same digests. There is none for a move. |
| Refuse only 1.0 | Both speak sync 3 and node 1, so no handshake can tell them apart. |
| **Raise both numbers** | One outage, in which people type offline. The way back is the backup. |

## What still has to be kept

Data. A laptop may return with format 3 on its disk and the old service's MAC of its ledger. So old entries must fold to the very same ledgers,
forgetting and all. `TestOldEntriesLeadToTheLedgersThatTheyAlwaysDid` holds 5,000 random entries to a hash that was taken in 1.1's tree.

The design had an `Upgrade` entry in each log. None was needed. Both releases drew odd terms, by the accident of an `| 1` that kept them from
being 0. So new terms are even, and a log's first even term upgrades it. An idle manuscript is never touched.

A node writes the new format to its disk before anything else, so an old binary refuses it at the start, and not at some later record.

## An id for a cluster that has none

A cluster that 1.0 founded looks just like the one that it was restored from. The id must reach every disk of the real one, though any start
may be cut short, and no disk of the other.

- *Log it through Raft, as a layout.* Nodes with and without it would have to talk meanwhile, and so would a foreign disk. And servers that had
  met the id 0 would find the cluster changed under them.
- *Derive it from what the disks share.* They share nothing that the namesake lacks.
- **Agree on it before serving, as a new cluster does.** Each node proposes one and takes the highest. It reports under an id only once its disk
  lists that as proposed, and takes a settled id only if its disk lists it. A list, and not just the last: a disk that is emptied meanwhile proposes
  a higher id, and could lure a node away from one that another has already settled.

That needs every node up at the first start. With three replicas a cold start already did. A removed node that still votes is waited for too,
since it would otherwise turn foreign while it holds data. `--trust-disk` goes on with a majority. It is also the only way on if a node that was added
with `--join` has lost its disk just then, since such a node asks the cluster who it is.

The simulator cuts the first start short up to twelve times, with an emptied disk among them, on 30 seeds. Every calamity of `TestLossSeeds`
also runs after an upgrade.

## The test of the steps

`TestUpgradingFromEarlierReleases` builds both releases from their commits, with a small laptop program inside each tree. It follows the changelog
on a real cluster, and also restores the old backup and has a state adopted on the old release's word. It takes about a minute, most of it building.

## What was left of TV4

1.0 restores nothing any more. But a backup that it made with wrong clocks may hold a version that is ahead of its text, and nothing in the bytes shows that.
A warning in the changelog was not a cure, so [no version of 1.0 is a base after a restore](bugs/TV4-versions-of-1.0-name-no-place.md).
