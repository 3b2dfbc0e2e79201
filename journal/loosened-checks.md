# Checks that had been loosened

Somebody who made none of these changes read each against the check before it. The audits and benchmarks were judged by reading alone.

## During the fixes of 1.3

| test | verdict |
| --- | --- |
| a deep mark as a patch and as text | Strict again, in `old-laptops.test.ts`. The client of 1.2 stores the mark, since this one refuses it. |
| the archive's change of place | Strict again, but for the nodes' `probe-…` objects, by which they tell places apart. |
| the player's judge of fallbacks | The old one was wrong: it took two copies of a letter for one ([LS23](bugs/LS23-a-fallbacks-own-mark.md)). Now it excuses only a `recovered` that the replaced letter had and the laptop's lacks. |
| `mixed-tabs.test.ts` | Strict again. Each rejection names its error. |
| `synced.test.ts` | Strict again. Node syncs the log before each write returns. |
| `everythingInWord` | Strict again for imports: the old row has a test of its own. Its tree differs rightly, since a struck row's text is now read as struck. |
| `TestEncryptionHidesNames…` | It keeps the real setting, and no new object may be readable. The product is **still weaker**: plain objects stay for `--erase-within`, where 1.2 removed them at its next tidying. |
| a drill beside an idle cluster | As strict. `TestAMistakenTakeOver…` gives `--take-over`, on real processes. |

## Before 1.2

| commits | check | verdict |
| --- | --- | --- |
| b6519fb3 | slow Go tests run alone | **Still weaker.** The limit is the same, but load made a server miss it. That is KN124. |
| 7242762c, d596023d | slow browser tests and the race detector run alone | The assertions are the same, and load halved a timed link's rate. **Still weaker** in that nothing tests an upload on a starved machine. |
| cafe0393 | no race detector in `e2e` and `chaos` | **Still weaker** for the Go laptops in those tests' own process. It never saw into the nodes. |
| f6736bf1 | zones and repair skip short runs | Zones: as strict, since they run in one thread, and in `make test`. Repair: under the race detector again. |
| be65d0de | the archive's 5 s | **Still weaker.** At 500 ms a request it was [7.3 s behind](archive.md), and nobody has traced that. The promise was narrowed in place of a fix. |
| adeacabf, ecb2d248 | bugs became limits | Strict again. XA5 is fixed, and the other twelve are known issues with marked tests. |
| 089efa9f, d15248db | eight can undo | The judges follow the format, which stored logs need. `TestNineWritersCanUndoOneDeletion` checks what they had hidden, without them. |
| 3118de45 | early cuts close superseded Hides | As strict. Nobody can undo those, and readings must still match. |
| 2972b70e | a lost second book | Strict again, as WC5's marked test. |
| 1c9b438d, 8396e4e3 | a refused store commits | As strict. Only commands whose sums were on the old disks pass. |
| b2b27f10 | a restored store with no voucher | As strict. It must still come to serve, and `TestARestoreThatEndsDuringAHearing…` forces the race at every read. |
| c495a27a, eb0be041 | gaps in a restored log | As strict. A gap may hold only what its own cluster was sent. |
| 7ecc1d75, 06023ef8, 392c6ba6 | five tries for a planted error | **Still weaker,** as a test of the judge: one that caught a fifth would pass. One try was wrong, since some plants are no errors. They should be chosen as in the next row. |
| 24778882 | fewer places to plant | As strict. Those left out were no errors. |
| 4116ac6d, 8024a313 | the archive's pins; a waiting server | As strict. With no archive the server must still fail, and laptops' pins are listed exactly. |
| d2f5a11d | an election's 680 ms | Strict again. Its two seeds pass. Of 100, seed 60 takes 699 ms, with no clock adrift, and that is not traced. |
| 3cb10846 | "others lead for it" | **Still weaker.** It is true of a node that was just paused or slowed, but passes for any. |
| 1c773c56 | a book's rest at the limit | The old test was wrong: it let one writer force cuts without a pause. The wait is FM1's marked test. The check that commenters hurry no cut is back. |
| 411551f0, 9739dcaf, 0846904b, 0e738951 | sizes after more cuts | As strict for a book at rest. Text that can be undone must be kept, so the earlier moment was wrong. |
| 97a0a8cf, 5ec9bdfb, fb62c940 | benchmarks | **Still easier.** They leave out a leaver's long window and a laptop's long log, and `valid` and `busiest_p99_ms` leave out faults. Their figures do not compare with earlier ones. |
| 4de06eb1, 62836ec7 | benchmarks' patience | As strict. They change the setting up and a time-out, and no figure. |
| b0484d57 | Next.js may be installed twice | As strict. The package's own install has one try. |
