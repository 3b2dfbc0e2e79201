# Backup and restore

**The problem.** A manuscript is in two places that both move: its file, and the end of its partition's log. Flushes,
cuts and trims go on while a backup reads them.

**What was built.** Read every partition's log first, and only then the files. An entry leaves a log only once it is in
its file, so nothing saved before the start can be missed, and the backup needs no lock and no help from the owners.
Asking each owner to flush first was considered and not built: it would load 100,000 idle manuscripts, and would not
work with the servers stopped, which is how a cluster grows. Copying the stores' directories was ruled out because it
cannot change the layout.

Restoring keeps no record of its progress. Its appends depend only on the backup, and the store treats a repeated append
as the same one, so running it again is the whole of resuming. It holds the layout log meanwhile, which is what keeps
servers out. It also notes in the partitions' logs each manuscript that has deleted text, or nobody would ever cut those
that are not opened again.

**The test was too weak at first.** `TestABackupHoldsEveryEditSavedBeforeIt` caught a planted backup that read only the
files, but not one that read the logs after the files: it delayed every read, so the files were always flushed in time.
Letting the first few reads through did not help. Reading each file at once and delivering it late catches both.

**At size.** 100,000 manuscripts (118 MB) made by `stet load --stored 100000 --docs 300 --laptops 900 --rate 2000`, on 3
store processes. One run each, on a shared machine with a load average from 60 to 600, so the times are rough.

| | time |
| --- | --- |
| backup, 8 reads in flight, begun under that load; the store's leader and a server killed during it | 114 s |
| backup of the restored cluster, idle, 32 in flight | 14 s |
| restore into 24 partitions: killed once, then run again with a store node killed during it | 12 s for the second run |
| restore into one node, which syncs each append (load average up to 600) | 5 to 7 minutes |
| `stet list`, 16 reads in flight | 161 s |
| `stet retire --everywhere`, the same, just after | 21 s |
| `stet list` of the restored cluster, 64 in flight | 8.5 s |

The slow list was not explained: pages of 1,000 took 0.12 to 0.26 s soon after, so it was probably the machine.
A list reads each file's head to learn whether it is deleted; an index would avoid that.

**Laptops that are ahead** (`-run Ahead`): four laptops stop at different distances from the backup and return together or
in turn, with and without cuts on either side.

| salvage | histories that failed | how |
| --- | --- | --- |
| the first, by comparing three texts | most of those looked at | words doubled, and run together |
| by the laptop's own history (ea0fdf8, 6464d73) | 40 of 200 | words run together; one doubled when laptops returned at once |
| after 0a61812 and 832ce4d | 1 of 1,200 | bold lost on a word that two salvages had put in another order |
| formatting follows such words | 0 of 240, that one included | |

Deleted words that came back, in the run of 1,200: 0 to 1% if no cut was lost, 14 to 20% if some were, and 45 to 48% if
the restored cluster had also been cut again, so that nobody had the text of the backup to compare with.

**Hostile Markdown** turned up beside this: the parser took 10 s on 100 kB of `_a* `, since it is quadratic within a
paragraph. It is now metered through its own hooks, and the slowest 1 MB input that we found is refused after 10 s.
