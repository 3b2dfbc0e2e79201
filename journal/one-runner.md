# One runner for faults

**The problem.** Three harnesses broke real processes: `stetlab chaos`, `audit` and `calls`. The first two shared [a rig](one-rig.md), and the third had its own.
Each had its own way to find a leader, flip bits, swap a disk at the worst time and mend a fault. So a fault that one had, the others lacked.
The strictest judge, the audit's, never met a partial partition, just when elections were to be made faster.

| option | verdict |
| --- | --- |
| Retire `chaos`, and move its faults and limits into the audit | It would save about 2,000 lines. But its stalls are measured on 200 manuscripts under an open-loop load, and its laptops and judge also run on separate machines, with real power cuts. The audit has six manuscripts, behind a proxy that decodes every message. The limits would have been kept in name only. Not built |
| Put `calls` on the proxies | It would need no root. But a proxy acknowledges what it holds back, so TCP never times out or backs off. Only `calls` tests that. Not built |
| **One list of faults, one runner and one rig with two networks; three sets of clients and judges** | Built |

Package `storm` began with 58 faults, each a target and a blow. A harness names those that it wants, and says how long each lasts. `chaos` keeps its 31 with their
three limits, `calls` its lengths, and the audit its 17; with `--faults .` it takes all. The rig keeps one table of cuts, which proxies or the kernel's filter enforce.

**Again it saved no lines:** 1,251 were added and 1,213 deleted. The gain is that a new fault is one line, and reaches every judge.

## Where the three disagreed

| | now |
| --- | --- |
| The leader was the first node that led anything, or a random one | A random one. So a seed of `chaos` strikes other nodes than it did |
| Only `calls` limited a drain to a minute; only the others minded an error on exit | All do both |
| The audit restarted a damaged node at once | It lingers first, as after any fault. `calls` still restarts at once |

**One fault had never happened.** `calls` gives each process its own group id, for the filter. The kernel then refuses to set that process's limits, unless the caller has
`CAP_SYS_RESOURCE`, which root lacks on the test machine. The error was dropped, so "a disk that takes no writes" was a sleep. The shared blow checks its error, and
failed in its first run. The limit is now set by a process of the same group.

My own mistake in that run: the shared mending also starts laptops, so they came back after their last reading, and the judge reported seven kinds of violation.
