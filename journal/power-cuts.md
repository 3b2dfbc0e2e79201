# Do real power cuts lose a confirmed file?

Large records are now files of their own, beside Pebble's log. Killing a process on one machine keeps the page cache, so no test
there can miss a sync of those, except the simulator's, whose disk is our own model. Only a machine whose unsynced writes really vanish can tell.

**The question:** with six store nodes in three zones and the archive on, does a power cut of one node, of a zone, or of all at once lose an edit,
an import, an image or a version that was confirmed? Six is the fewest at which a zone is more than a node. A seventh machine has the laptops and the bucket.

## The runs

At 181d0676, on virtual machines of two cores, each with a store node and a server. The bucket was SeaweedFS. A cut killed a machine's programs without closing
their connections, and dropped what they had not synced. They were started again 1 to 3 s later. As a control, each machine appended to a file without syncing it:
of 235 to 286 lines, none survived.

| | cuts of a node; a zone; all | confirmed | lost |
| --- | --- | --- | --: |
| `stetlab load books --scale 0.01` for 270 s, beside `bench/confirmed.py` | 5; 4; 10 | 680,000 edits, 787 imports, 748 images, 715 versions | 0 |
| five of `bench/confirmed.py`, for 105 s | 0; 2; 6 | 1,646 imports, 1,591 images, 1,529 versions | 0 |

Images had 1 kB to 2 MB. `--erase-within 2m` kept files being replaced and swept: the first run had 2,923 cuts, and all 1,000 manuscripts matched their replay.
No recovery was under way afterwards, no node needed `--trust-disk`, and `stet status` passed. The script never repeats a call, so no retry hid a loss. It all took 3 core-hours.

## What it does not show

- On these machines any sync saves every new name and rename, and no block is half written. So a missing sync of a directory, or a torn write, would go unnoticed.
- Only a cut of all nodes tests a sync, since otherwise a replica survives. There were 16.
- The first run was no test of speed. Its load lagged, and with a cut of power every 12 s, some deleted text waited the whole run for its cut.
