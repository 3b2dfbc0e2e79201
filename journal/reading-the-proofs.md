# A second reading of the proofs

Several bugs' pages say that no fix is possible. A proof of that needs two histories which leave the same bytes, and in which the promises
demand different answers. Somebody who wrote none of these read each for that, and for how much of its bug it covers. Nothing was run.

| bug | holds? | what it shows | what it leaves a bug |
| --- | --- | --- | --- |
| [SV1](bugs/SV1-old-disks-look-like-a-restart.md) | yes | With no archive, old disks are a cluster that was switched off. | Nothing. |
| [AD3](bugs/AD3-catching-up-from-old-disks.md) | yes | With no archive, each of the three places to act is closed. | Nothing. |
| [HV5](bugs/HV5-a-deletion-in-a-backup-takes-later-words.md) | yes | Only clocks could order the deletion and the words. | Nothing. |
| [HA7](bugs/HA7-a-forgotten-laptop-cannot-tell-a-loss.md) | yes | Release 1.0 did not store the fact. | Nothing. |
| [BR5](bugs/BR5-the-fallback-takes-equal-words-for-the-same.md) | in part | Without the pin, retyped words are the old ones. So either a deletion is not made, or those words go. | The choice of the second. The words are in a version, and the user is told. |
| [SV2](bugs/SV2-only-the-pin-knew.md) | in part | Between equal words, the exact place is lost. | The doubled paragraph. Neither exact answer has it, and most cases have no equal words. Merging by words was tried, and lost some. |
| [BB3](bugs/BB3-a-burst-pushed-out-an-earlier-one.md) | in part | A bounded room cannot hold an unbounded stream. | The bound, which is a choice. |
| [TV5](bugs/TV5-a-version-while-erased-words-are-back.md) | in part | On old disks that nobody has noticed, nothing can be done. | After a known restore, versions could be refused until the recovery ends. That was judged worse. |

The first four are limits. The last four stay open bugs, each with an attempt that failed.
