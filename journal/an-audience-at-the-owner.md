# An audience at the owner

## The problem

Trials of overload on 1.3 (`bench/overload`) found three costs that grow with a manuscript's readers, all on the node that owns it, and all under its partition's lock or in its memory.

- **Each delivery named each reader.** The bytes went once to each server, but with a frame for every laptop.
- **Each departure searched three lists.** When one of three servers died under 30,000 readers, the neighbours' p99 was 65 s, and there were 44 takeovers.
- **Each opener had its own copies** of the answer, and of the parts that waited for the link. With 12,000 openers of 30 books, each store node took 1.6 to 1.9 GB.

Two spikes had been tried together: one ended the searches, and one had servers write seldom to those who only read. They helped at 10,000 readers.
At 30,000 they made it worse, for no known reason. Neither stopped the owner from naming readers.

## What was built

**Relays keep the lists.** The owner tells a relay when a session starts or stops following, in order with all else on the link. A delivery then names only the audience.
The relay could not work this out by itself: only the owner knows where an answer ends and the entries begin.

One short message can now stand for millions of deliveries, so a relay sorts about 4,096 at a time before it makes them.

**A session knows its place** in each long list, and the last takes that when it goes. Reading the code found more searches than the spike had: in the lists of those that wait
for the file or for room, of the answers under way, and of the replies that wait for a commit. The price is that those who wait for room keep no order.

**Answers share a body.** The options were:

| option | |
| --- | --- |
| Point into the file that was read | Each read brings a new copy, and a small file is read again every few milliseconds while a crowd arrives. |
| Keep the file, and answer later laptops from it | It saves the reads too. But it must be dropped at each cut and erasure, or deleted text would be served, and no crowd would ever get a shortcut. |
| **Build each answer as before, and share the bytes of an earlier one that starts from the same snapshot** | Chosen. It cannot change what a laptop is told. Comparing a snapshot costs less than the copy that it replaces. |

The entries that have been saved since the body was made follow it as one more segment, up to 16 KiB or a sixty-fourth of it. Beyond that a new body is made.
One reader's meter counts the body, and hands it on, so no subject is charged for more than it would have been alone, but for 2 KiB.

**Answers share a window.** The limit on an owner's memory had also, by accident, limited what it poured into servers for slow laptops. With that gone, 12,000 openers could have had
512 KiB each on the way. So one manuscript's answers share 16 MiB, with at least 32 KiB each.

## What each gains

`go test ./internal/partition -bench 'Audience|Keystroke'` has one node with a store in memory, and no sockets. These are single runs on a crowded machine.

| | before | after | by |
| --- | --: | --: | --- |
| a keystroke, with 10,000 readers | 393 µs | 24 µs | the relays' lists |
| one edit on the link of 5,000 readers, in bytes | 17,982 | under 2,000 | the same |
| a server with 1,000 readers dies | 3.9 ms | 0.8 ms | places |
| with 10,000 | 395 ms | 6.6 ms | |
| with 30,000 | 3,319 ms | 18 ms | |
| 30,000 readers come | 195 ms | 189 ms | |

The last row was a wrong guess. Those searches begin only when readers wait for the file or for a long answer, which this benchmark's do not.

`bench/overload/opens.py` has real processes, and slow readers who open 30 full-size books at once. This is one run of each, on four cores where it
wants eight, of a machine whose load average was near 300. Only the memory and the counts can be trusted.

| | 3,000 readers: before | after | 12,000: before | after |
| --- | --: | --: | --: | --: |
| the largest store node, MB | 809 | 164 | 1,548 | 175 |
| the largest server, MB | 94 | 93 | 235 | 205 |
| refusals | 0 | 0 | 26,894 | 0 |
| the slowest open, s | 12.6 | 8.2 | never | 23.2 |
| the neighbours' p99, s | 1.4 | 1.1 | 7.5 | **12.6** |
| how late the load itself ran, s | 0.4 | 0.1 | 1.3 | 10.6 |

Both miss the script's bounds on the neighbours' waits and on dials. The worse p99 may be the load's own lateness, or the price of refusing nobody. A quiet machine
must settle that. `crowd.py` has not been run since, and the shared window has not been measured by itself.

## What is left

- A reader that has announced its presence also announces that it has gone. That costs the owner one frame for each server, but the servers still the square of the audience.
- A writer that goes is looked for among all followers, to see whether it is already back.
- Every wave of openers still reads the file again, at up to 64 MB/s for each manuscript.
- An answer still crosses the link once for each opener.
