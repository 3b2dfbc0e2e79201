# The archive

**The problem.** With every disk destroyed 25 s after a backup, a restore lost an import, an image and a named version, and listed none of them. It also lost the words of
each laptop that did not return, and undid a deletion and a revocation. Backups are whole, so they are made daily.

**The plan** was a backup that never stops: each partition's leader uploads its two groups every second, and holds a pin by [marks](archive-pins.md).
[Package archive](../internal/archive/doc.go) is what became of it. Options without numbers below were reasoned about, and not built.

## A wrong premise: a partition's files are not in its groups

A manuscript's partition comes from one hash of its name, and its file's group from another. Each image has a third place. So a shipper of "its two groups" would
learn that entries were trimmed from its log before another shipper had the file that they went to, and a restore could fall between.

| option | |
| --- | --- |
| Move files into their partitions' groups | Every stored byte would migrate at the upgrade. |
| Ship by group, and keep a log until all other shippers have passed it | Manifests depend on each other, and a mark no longer covers what its pass uploads. |
| **Ship by partition, from whichever groups hold its logs** | A manuscript, its versions and its images are in one manifest. But every shipper needs every group's changes. |

## A pass is exactly the state at its mark

The model reads after the mark, so a slow pass can upload a later cut. It then needs two more rules: pin that manuscript again, and check the pin on the uploaded bytes.
Both go if the order is turned round. Files are read *before* the mark, and only the partition's log after it, up to the mark. Nothing later is uploaded,
so the shipper never decodes a ledger or loads a manuscript. [pass.go](../internal/archive/pass.go) has the five steps.

The price is that a trim can overtake a pass, which then starts over. It keeps what it has copied, so each try is shorter. In my first version a pass uploaded as it read, and a
reviewer saw that a slow bucket could then starve a busy partition for ever. Now up to 4 MiB wait until all has been read.

The same makes a first upload simple: it is one long pass that needs no mark until its last moment. It saves a draft every few seconds, from which a successor goes on.

## What changed?

The store's first feed kept recent changes in memory, and answered "everything" after a restart. With every shipper asking every group, that is the whole library once for each partition.
So a log's last trim now stays on disk, as its records do, and any replica can page through the changes since any index. A manifest holds those indexes. So a new leader
downloads one manifest and can pass at once. Only tidying needs the whole index, in the background.

Asking every group from every shipper grows with the square of the partitions. A server's shippers now share one poll of each group, and ask only those with news for them.

## Erasing without reading back

An encrypted archive cannot be read by the cluster, so packs cannot be merged. A pack that holds a discarded record is emptied instead: its other records are uploaded again from the store.

| option | |
| --- | --- |
| An object for each write | Nothing is ever uploaded twice. But 10,000 open manuscripts write 500 files a second, and a library of two million takes as many requests to restore. |
| A full image, often enough to erase | The whole library every 20 minutes. |
| **Large extents alone; small ones in packs of at most 256 kB and 256 logs** | Waking one small manuscript costs its neighbours one more upload. A book's snapshot or an image is uploaded once. |

The index has manuscripts' names, so it must be encrypted too, and yet a successor must read it. Its key is in the store, and in each manifest under the public keys.

**A trap for an idle cluster.** A pass logs a mark; the owner trims that; so a pack holds a discarded record; emptying it takes a pass. Records of a partition's log that hold no entry
are therefore no reason to upload or to erase.

## Generations

A store may write only to a generation that it began, and may begin one only in an empty place or by a restore's permission. At first that permission allowed for one late manifest.
But a drill that is restored on Monday and started on Friday would then replace a quiet cluster's archive. It now names the exact passes that were read.

That still let a drill replace the archive of a cluster that had saved nothing since. The two restores are the same command on the same bytes.

| option | |
| --- | --- |
| A flag for the real restore | A drill rehearses the real command, flag and all. |
| A heartbeat in the archive | An idle cluster would upload for ever, and a clock would judge the last beat. |
| **The restored store [knocks](../internal/archive/challenge.go), and a running cluster answers with a manifest** | An idle cluster makes one GET a second, and the first start after a restore takes 5 s more. |

An old generation is deleted once the new one is whole and `--erase-within` old. That age was at first one node's wall clock less another's. In seeds 238 and 491 of `TestSeedsWithColdPins`
the deleting node was 24 and 61 minutes slow, and erased words stayed. The age is now at least the time for which the shipper has known the generation, by its monotonic clock.
That clock alone would not do, since it starts again with each new leader; so the age that it gives is saved in the store, 32 times on the way. A node that had yet to hear another's clock also dated a generation 1970, which left an operator
no time to notice a wrong replacement. It now takes the latest that the time may be, as for all else that expires.

The manifest before is deleted as soon as the next is published. Otherwise a lost manifest would read as an older archive, with nothing to show it.

## A group of files that is down

It used to stop every pass, though most partitions went on saving. The plan was to leave the group out and keep the partition's log. That is not always enough: if a trim has overtaken the shipper, the entries may be only
in a file that it cannot read. Holding the owner's trims would close that, but an archive would then delay erasure in the store, and stop edits once the log was full.
So a pass leaves a group out [only when it can show that nothing is missing](../internal/archive/outage.go). With the log's trims followed as before, that test's edits never stay in the archive.
With two of five nodes killed, and three replicas, 8 of 16 manuscripts still saved an edit. All 8 were in the archive after 22 s.

## Rot

Each object is read back once a week, at a moment that its hash gives. A cursor would have to be published, so an idle archive would never rest; and one in memory would start again with each owner.
A week's downloads are the archive's size, and each manifest every five minutes. A rotten pack is replaced as a vanished one is.

## One restore

An archive is read as a backup's stream. So restoring, checking, extracting, repeating after an interruption and beginning the recovery are the backup's code, and the new store may have any number of partitions.

## S3

- Amazon's "Working with delete markers" says that a plain deletion in a versioned bucket keeps the data. Each version is now deleted by the id that a HEAD gives.
  Listing versions would be simpler, but needs a permission that users of plain buckets have never had to grant.
- The archive relies on a listing showing every finished upload, and on an upload being whole or absent. Amazon promises both. It needs no conditional writes, since the seal in the partition's log fences a stale shipper.
- The S3 client's own chain of credentials drops every error, and reads no `role_arn`. AWS's library now finds them.
- The S3 server that tests run in their own process panics once an object's newest version is deleted. `make s3` runs that test on SeaweedFS 4.18.

## What it costs

These are runs of `bench/archive.py` on eight cores, with the archive in a directory, and three store nodes with 12 partitions unless stated. Other work kept the machine's load between 60 and 240,
so the load's own lag made all but one run invalid. The waits say little. The first table below has valid runs on a quiet machine instead, where the
archive also made loading the manuscripts beforehand take 31 s in place of 19 to 23. Both are at a quarter of the standard load.

`make bench` ran alternately without and with `CLUSTER='--archive DIR'`, three times each, on 32 cores at 20,000 edits/s. No edit was lost or wrong.

| | without | with |
| --- | --- | --- |
| processor time for an edit, µs | 258, 255, 256 | 269, 273, 280 |
| p99 to a co-editor, ms | 41.5, 51.2, 35.8 | 38.4, 37.9, 41.0 |
| uploaded each second | | 1.4 MB, in 50 requests |

The rest are from the busy machine.

| 20,000 edits/s, with the data in memory (`cost --seconds 20`); three pairs | without | with |
| --- | --- | --- |
| cores of the stores | 1.49, 1.80, 1.49 | 1.87, 2.13, 1.93 |
| cores of the whole service | 2.86, 3.34, 2.83 | 3.40, 3.77, 3.42 |
| cores of the load itself, which does the same work either way | 2.50, 2.87, 2.32 | 2.76, 2.98, 2.72 |
| p99, ms | 190, 143, 274 | 176, 178, 471 |
| uploaded; requests; longest lag | | 1.2 MB/s; 50 a second; 1.3 s |

So the service took 13 to 21% more, or 3 to 9% if the load's own time is taken as the measure of how slow the machine was. An earlier pair, on disk, differed by 4%.
In a profile of one store, the shipper and its reads had about 5%, and compression was the largest part. A busy partition makes about four requests a second.

| at rest (`idle`) | cores without | with | uploaded |
| --- | --- | --- | --- |
| 12 partitions | 0.14 | 0.17 | nothing |
| 256 partitions | 0.34 | 0.73 | nothing |

| `library`, beside 1,000 edits/s | first upload | stores' cores, before and during | p99, ms | a node's memory | uploaded after all were taken over | restore |
| --- | --- | --- | --- | --- | --- | --- |
| a million small manuscripts, unpaced | 69 s, 687 MB, 7,370 requests | 1.4, 4.8 | 36, 51 | 547, 811 MB | 0.5 MB | 186 s |
| 300,000, paced | 49 s, 221 MB, 2,644 | 1.1, 3.0 | 40, 68 | 248, 443 MB | 1.2 MB | 58 s |
| 20,000 books and 6,700 images on one node, paced | 120 s, 12.7 GB, 27,597 | 0.8, 3.0 | 246, 311 | 429, 780 MB | 0.4 MB | 253 s |

The first row is why a first upload and a tidying are now paced, at 2,500 logs or 128 MiB a second for each node. That took 1.9 more cores where it had taken 3.4. Whether it helps p99 could not be told here.
A restore spends a third to a half of its time verifying, since it reads and replays everything before it writes anything. The last row's books were copies of four, so half of its packs were the same few objects.

A reviewer slowed each request to SeaweedFS. At 100 ms the worst partition was 1.2 s behind at the median and 2.3 s at most. At 500 ms it was 4.7 and 9.8 s, so five seconds did not hold with such a bucket.
Half of a pass's requests were for deleting the manifest before, which now goes on in the background. The same load, with imports and 4 MB images over 100 Mbit/s, on cores that other work kept full:

| each request takes | median | p90 | most |
| --- | --- | --- | --- |
| 500 ms, before | 4.7 s | 6.8 s | 9.8 s |
| 500 ms | 2.5 s | 4.1 s | 7.3 s |
| 200 ms | 1.4 s | 2.4 s | 2.8 s |

Each is one run of 70 s, after the first upload, which the new server held up for half a minute. The 7.3 s was not traced.

## What remains

- A group that is down is noticed after one or two calls of 10 s have failed. If it holds the archive's setting, a partition that changes owner is not archived until it is back.
- An object whose moment falls while the cluster is stopped waits another week.
- Changing the keys uploads everything again, and the archive is behind until that ends.
