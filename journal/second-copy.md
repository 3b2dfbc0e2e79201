# A default `stet serve` keeps a second copy

**The problem.** With 8 bytes overwritten in a table, a default `stet serve` stopped for good, and asked for a backup that nothing had made. Laptops could bring back their text, but no import, image or version
([X7](bugs/X7-a-leavers-edits-with-no-archive.md)). The proof that nothing could be done had covered only a lost disk.

| option | why or why not |
| --- | --- |
| Refuse to start without a decision, as `stet store` does | Every existing command line would stop. |
| Back up every hour | It loses that hour's imports, and keeps erased text. |
| Three replicas in one process | Three times the disk, and three syncs for each keystroke. |
| Default to `--archive DATA/archive` | A restart took 4.2 s, not 0.2, for the knock. Pins would go cold, and last leavers would drop their copies, on the word of a directory that dies with the disk: a backup file would then restore worse than before. A moved `DATA` would be a change of place, and a lost copy would stop a sound store. |
| **That archive, as a kind of its own** | Chosen. |

**The rules.**

- It is shipped, tidied and restored as any archive is, and calls wait for it. So erasure covers it, and a confirmed import is in it.
- Pins and leavers are told that there is no archive. `stet stat` leaves out its pin, which moves on each second, so programs see the pins that they saw before.
- No other store can be writing it, so it needs no knock, no peers and no running witness. It is compared with the store once, at the start.
- It stops a store only if it has work that the store lacks. Such work is never deleted: the start is refused, or the copy is moved aside.
- When it is given up, the store forgets it. A real archive, or a cluster's, is then the first. The directory is deleted, since erasures would no longer reach it.

**What it costs.** 26 books of 200,000 characters, on three shared and busy cores; two runs each, in turn.

| | `--archive none` | second copy |
| --- | --: | --: |
| disk | 5.5 MB | 8.3 MB |
| a small import, median | 19 and 14 ms | 53 and 47 ms |
| setting a title | 8 and 5 ms | 43 and 40 ms |
| a restart | 0.3 and 0.1 s | 0.1 and 0.1 s |

Typing does not wait for it. While a call waits, passes may follow each other after 10 ms. A bucket's 100 ms would have held a program to ten writes a second.

**What stays.** The loss or rollback of the whole disk. And from the first start with a real archive until its first upload ends, there is one copy.

**Tests.** `internal/e2e/second_copy_test.go` damages, removes and rolls back the store, and runs the commands that it is shown. `TestServeGrowsIntoAClusterInPlace` has the growth.
