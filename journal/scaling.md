# Four times the machines, a slow disk, and the hooks

These are the measurements that [half the wait](half-the-wait.md) left undone, at 6188ec8. They shared 58 virtual machines of 4 cores.
Each run had fresh data and 30 or 35 s of typing (n4 had 20, and n8 90). None lost, doubled, refused or misread an edit.
After m1, and again before n2, the machines that had lost the least time to their hosts became the nodes. So compare runs of one letter.

## Scaling

Laptops and manuscripts grew with the rate, as in the standard load. Three stores and four relays carried 40,000 edits/s within the gate in
three runs of three, and missed it at 48,000. Four times as many carried 120,000 in two of two, with the default 48 partitions.
**That is three times the load, and no more is shown.** At 160,000 p99 was 50.2 ms, and the load ran 0.2 ms too late to be valid.
The steps are coarse: if the small cluster's true limit is 47,000, the large one would need 141,000, which was not tried.

We guessed that fewer partitions would help, by making larger batches. With 24 the stores used 13% less, but p99 was 74 ms (m3).
That run had a disturbance of four seconds which we did not trace, and it was not repeated.

The highest rate was 476,000 edits/s, from the standard 30,000 laptops (n4), at a p99 of 258 ms. The nodes used 25 of their 112 cores,
so it is no ceiling. No higher rate was tried, for lack of time, so **a million a second is not shown.**

## A disk that needs 8 ms

A cap on operations [had given bursts](raft-store.md#losing-a-node-at-the-peak), and no steady delay. So one store node of three ran under
`strace -D -f --seccomp-bpf -T -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=7400`. Its syncs then took
8.3 ms at the median, 9 on average, and 16 to 18 at p99. The runs without the delay had no tracer, so its cost counts against the slow disk.

In the first pair p99 went from 37 to 60 ms, and p50 from 15 to 22. In the second it went from 50 to 46, and p50 stayed at 17.
**So the limit of a fifth was missed once in two.** We did not find out why they differ. A leader can commit with its two followers alone,
but then every pause of either shows, which may be the cause.

## Both hooks

With both, and `--access-ttl 40s`, p99 was 40 and 42 ms. Without, it was 37, 50 and 48. That is within the drift, and all are valid and
within the gate. The nodes used 5 to 8% more. In each run the backend got 61,000 questions, and webhooks for all 10,001 manuscripts, none forged.

## Not done

A store node cut off, and a relay losing its power, were to happen in n8. The work was interrupted, so that run had no fault.
A run at 96,000 was ended in its first second, to change the series. The stores met the limit on work up to four times in a run, counting the final check.

## Every run

Stolen time is in percent of a machine's busy time, at the median and on the worst. It includes the load's machines, which were the most robbed.

| run | stores + relays | saved a second | `seen` p50 / p99 / p99.9 | lag p99 | relays' + stores' cores | round trip | stolen |
| --- | --- | --: | --- | --: | --- | --: | --- |
| m1-big120-p48 | 12 + 16 | 119,867 | 17 / 40.4 / 97 | 2.7 | 9.0 + 8.6 | 2.4 | 4, 86 |
| m3-big120-p24 | 12 + 16 | 119,851 | 18 / 73.7 / 215 | 2.4 | 9.3 + 7.4 | 2.3 | 6, 99 |
| m4-peak-off | 3 + 12 | 79,904 | 15 / 36.9 / 72 | 2.1 | 5.6 + 3.0 | 2.2 | 6, 85 |
| m4-small40 | 3 + 4 | 39,942 | 15 / 32.8 / 75 | 3.6 | 2.4 + 2.0 | 2.5 | 11, 133 |
| m5-peak-disk | 3 + 12 | 79,739 | 22 / 59.9 / 105 | 2.1 | 5.2 + 3.3 | 2.1 | 5, 72 |
| m5-small32 | 3 + 4 | 31,932 | 14 / 32.8 / 47 | 4.1 | 2.2 + 1.9 | 2.5 | 7, 148 |
| m6-peak-hook | 3 + 12 | 79,898 | 16 / 39.9 / 67 | 2.4 | 5.8 + 3.6 | 2.1 | 4, 103 |
| m6-small48 | 3 + 4 | 47,915 | 17 / 54.3 / 113 | 4.2 | 2.8 + 2.3 | 2.3 | 6, 93 |
| n2-big160-p48 | 12 + 16 | 159,724 | 20 / 50.2 / 114 | 5.2, invalid | 11.0 + 9.3 | 2.5 | 4, 134 |
| n3-big120-p48 | 12 + 16 | 119,846 | 17 / 47.1 / 100 | 2.7 | 9.2 + 8.5 | 2.3 | 6, 112 |
| n4-top480-p48 | 12 + 16 | 476,097 | 51 / 258.0 / 471 | 9.0, invalid | 13.4 + 11.6 | 2.3 | 6, 99 |
| n5-peak-off | 3 + 12 | 79,878 | 17 / 49.7 / 91 | 2.9 | 5.8 + 3.2 | 2.4 | 6, 65 |
| n5-small32 | 3 + 4 | 31,931 | 17 / 45.1 / 67 | 4.8 | 2.2 + 2.0 | 3.0 | 20, 124 |
| n6-peak-disk | 3 + 12 | 79,749 | 17 / 45.6 / 79 | 1.6 | 5.8 + 3.0 | 2.2 | 4, 45 |
| n6-small40 | 3 + 4 | 39,925 | 14 / 32.5 / 100 | 3.0 | 2.2 + 1.9 | 2.4 | 3, 79 |
| n7-peak-hook | 3 + 12 | 79,891 | 16 / 42.0 / 76 | 2.0 | 6.2 + 3.3 | 2.2 | 6, 74 |
| n7-small40 | 3 + 4 | 39,933 | 15 / 30.0 / 54 | 3.0 | 2.2 + 2.0 | 2.5 | 13, 123 |
| n8-peak-off | 3 + 12 | 79,927 | 16 / 48.1 / 88 | 2.1 | 5.7 + 3.0 | 2.2 | 9, 72 |
