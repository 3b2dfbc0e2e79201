# LM2: repeated appends swamped slow disks

**Found by** the tester of the cluster's limits. It is the collapse of SD1.

**How it showed.** On disks that write 3 MB/s, 64 importers got a fifth as much done as 4. A node logged 7.8 MB for each book of 1 MB, and cuts got 503.

**Cause.** A client repeats an unanswered append at the next node, and each repeat was logged, only to have no effect. The slower a commit was, the more there was to write.

**Fix.** A repeat waits for the entry that it repeats, and is then served as a read. A leader drops one that a follower passes on.

A trial answered at once from any replica that had the record. But a follower that is behind would then confirm an append that has since been trimmed, which is not linearizable.
It also spared only appends of 4 kB or more. With no such bound, all of the simulator's seeds test the rule.

**Cost.** A hash of each append, and a look at the entries that are not yet applied. A repeat still crosses the network.

**What is left.** Nothing limits imports by what the disks can write. With those 64 importers, as many books are done as with 4, but keys wait up to 10 s, and there are 24 takeovers in 100 s.
A trial halved a commit's budget for large pushes after each commit of over 400 ms, down to 16 KiB. In one run keys waited up to 7.7 s, and there were 62 takeovers, so it was not taken.
An import is logged whole, and its file and its cut take more of the disk than its entry does. A limit would have to count those too, for the whole node.

**Test.** `TestARepeatedAppendIsLoggedOnce`: a node wrote 8 to 20 times what was appended, and now under 1.1.
