# NS6: while the servers' networks are saturated, laptops keep dialing again (open)

**Found by** a run of the fleet (KN141), and repeated by the tester of the cluster under stress.

**How it shows.** With a quarter of the packets that the servers need, 400 laptops dial about 4,000 times in a minute. Nothing is lost.

**Cause.** A laptop leaves a server after 0.8 s of silence, which the guarantee for a lost server needs. One silence cannot tell a dead server from a saturated one.

**What was tried.** A laptop that had given up as many servers as it has kept its doubled patience until answers were prompt again. The dials fell from 894 in the first 5 s to 154 in the last,
but they still came to 3,955, and only 226 laptops followed their books at the end. It also broke `TestLosingOneServerAfterAnotherTakesNoLongerEachTime`. It was undone.

**A second attempt** [keeps the old connection](../../experiments/spare-connection/README.md) until a new one has answered. These are single runs on a busy machine, after which the limit was lifted.

| laptops | dials in the minute | in its first and last 5 s | following at its end | unsaved at its end, and 5 s later |
| --- | --: | --- | --: | --- |
| unchanged | 4,339 | 878, 235 | 191 | 11,445, 31 |
| with a spare | 3,762 | 1,094, 218 | 193 | 7,273, not measured |
| with a spare, again | 4,050 | 877, 57 | 335 | 7,206, 7 |
| that never give a server up | 1,569 | 199, 85 | 192 | 9,885, 1,498 |

The gain is about as large as the difference between runs, and a cut-off laptop would say for 20 s that it is online. So it was not taken.

**Why no patience meets the bounds.** The last row still has four dials for each laptop. A server's packets to the store are lost too. After 0.9 s without its own echo it sends every laptop elsewhere, as
the 2 s for a cut-off server need. In the third row, servers sent laptops away 882 times, and 379 more connections broke.

**Now** laptops keep their connections, gather their keys, and are [no longer sent away](../slowness-is-not-failure.md). In one run they dialled 2,575 times: 802 in the first 5 s, and 15 in the last.
At its end 395 followed their books, and 3,338 edits were unsaved. So it settles, after about 25 s, but the bound of one dial each is missed.
A run whose processes were also starved of cores did not settle: 3,015 dials, 29 following and 31,449 unsaved.

**A third attempt** had laptops [learn from one silence](../../experiments/patient-laptops/README.md). They dialled 904 times, against 1,904 without it, and 610 of those were in the first 5 s. It would slow the next failover, and was not taken.

**What is left to try.** A server could send its packets for the store ahead of those for laptops.

**Test.** The case NS6 in `testdata/cases`, which is expected to fail.
