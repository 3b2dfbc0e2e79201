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

## The other proofs

Another reader, who wrote none of them either, read the rest in the same way.

| bug | holds? | what it shows | what it leaves a bug |
| --- | --- | --- | --- |
| [X1](bugs/X1-the-package-gave-no-warning.md) | yes | A browser can destroy the only copy of a closed site's edits. | Nothing, for a closed site. |
| [X6](bugs/X6-one-node-down-and-another-restarted.md) | yes | A restarted disk may be old, and neither the third node nor an archive need have the last write. | Nothing, with three replicas. |
| [SV3](bugs/SV3-a-late-laptop-without-a-base.md) | yes | Only the backup's text tells a lost paragraph from a deleted one, and erasure forbids keeping that. The title is the same. | Nothing. The order has been fixed. |
| [TW2](bugs/TW2-a-yjs-import-hid-a-schemas-own-marks.md) | yes | Two schemas make the same document. | Nothing, since the import now refuses. |
| X8 | yes | With no record, a revocation after the backup cannot be known. | Nothing, since a restore now wants a record or a waiver. |
| [FM1](bugs/FM1-a-full-manuscript-is-refused-late.md), [X16](bugs/X16-a-deleted-paste-held-up-the-rest.md) | in part | No count of edits bounds the weight of marks. | The limit, and the wait for a cut, which are choices. |
| [KN119](bugs/KN119-moved-words-were-typed-again.md) | in part | A file without labels does not say what was moved. | That Markdown has no labels. |
| [BB2](bugs/BB2-the-late-merge-took-twins-for-unchanged.md) | in part | Without a pin, one of two errors must be made. | The choice of the one that loses words. |
| [BH2](bugs/BH2-some-leavers-still-read-the-backup.md) | in part | A leaver of 1.0 is a new laptop. | The later joiner. That proof needs a leaver with no copy, and one can now keep it. |
| [SX6](bugs/SX6-a-leaver-waited-for-another.md) | in part | A leaver of 1.0 looks like one who is away. | The unsealed note, the bound of 128, and the import of 1.1. |
| [BB1](bugs/BB1-a-repeated-leave-retired-a-copy.md) | in part | After an unnoticed loss, the copy's ask is the leaver's. | The clocks. |
| [WA4](bugs/WA4-a-store-did-not-come-back-after-three-lost-disks.md) | in part | No node can decide it alone. | That the operator has no command for it. |
| [AX1](bugs/AX1-fast-clock.md) | in part | A fast clock's old token is a right clock's new one. | The API's default. |
| [BD2](bugs/BD2-a-server-that-reaches-only-reinstalled-founders.md) | no longer | It needs 1.0's command lines to found a cluster, and they no longer do. | All that is left. A founding command would close it. |
| X20 | no proof was found | An exact late merge needs some record of what its laptop saw. | The amount, which [has been measured](what-a-pin-costs.md) but not bounded from below. |
