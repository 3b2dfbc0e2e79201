# The outside tests of the fixes for 1.5

Every tester and second reader here is a model, which wrote none of the code that it tried. Three tested release 1.4 (66ec569b) while the fixes were made. The others then read the fixes, and tried to break them.
Each had a few shared cores, and most stories were run once. **None ran on separate machines or at full size, and only Chromium was tried.** [The known bugs](../testdata/known-bugs.md) say which finds are open.

## The testers of 1.4

### The core

It ran three store nodes and two servers as processes, with ten Go laptops for each book. It chilled pins, returned laptops, and then killed, paused or cut off a leader, a server or all stores. Its final oracle was the project's own replay.

- **Found:** [CQ1](bugs/CQ1-a-revoked-laptops-batch-was-saved-later.md), a revoked laptop's batch that was saved later, and CQ2, health checks that fail behind a proxy.
- **Held:** 142,584 edits through 15 faults, 141 grafts and 180 cuts. Four losses of every disk during returns lost and doubled none of 8,800 letters. Crowds of 4,000 at a starved server had each edit saved once.
- **No verdict:** its first two runs differed from the replay, as its judge ordered edits wrongly. The second matched its last recorded reading once that was mended, and the first was not judged again.
  With large backlogs the replay did not end in six minutes, and one laptop waited over 60 s.

### The clients and connectors

It ran Go, Node and Chromium laptops against one `stet serve`, with changes of access, cut lines, kills and full disks.

- **Found:** [CL1](bugs/CL1.md) and CL3, on remarks after a change of token or level; CL2, a closed book that stays a reader's; and CL4 to CL6, on full disks. Each has its page.
- **Held:** about 3,600 acknowledged words in nine random runs, with none lost. None was doubled, though two runs did not check that. Seven cold returns in the editor equalled the same with no archive.
  So did lost access, for 13 pairs of client and level, and webhooks, with 40 deletions that raced with a new book.
- **Not tried:** a cluster, Yjs, OIDC, and a disk that fails without being full.

### The operator's tools

It upgraded real stores of 1.0 to 1.3 with archives on SeaweedFS, and moved, rekeyed, lost and restored them.

- **Found:** [OP4](bugs/OP4.md), a revocation that was not stored again; [OP1](bugs/OP1.md), comments left in the trash; and [OP2](bugs/OP2.md), [OP3](bugs/OP3.md) and [OP5](bugs/OP5.md), in copies and restores.
- **Held:** the upgrades, 14 changes of an archive's place or key, 22 changes of nodes, versioned buckets, and erasure, by a search of the disks for marked words in small books.
- **No verdict:** `stet copy --backup` with tens of MiB of versions ran out of time. A reworded remark's old words stayed, probably in an automatic version.
- **Not tried:** an upgrade in the middle of a move, AWS, Helm, and books over 8 MiB.

## The second readers of the fixes

### The API, the trash and the second copy

- **Found:** [VA1](bugs/VA1-a-moved-second-copy-was-disowned.md), [VA2](bugs/ER25.md), [VA3](bugs/VA3.md) and [VA4](bugs/AP5.md). Three came with the fixes, and VA2 was a loss that one had left.
- **Held:** the second copy through 75 kills in first starts, damage to each file, and a full disk. With its mark and the store both gone, an empty store is served.
  About 3,000 keyed writes that raced with the trash were each absent or there once. Links held on 11 routes, and 16 kinds of repeat said so.
- **Not run:** growth into a cluster, WC5, GR6, PU5 behind nginx, AP13 on real laptops, AP7 across a restore, the editor's trash, and jumps of the clock.
- **Changed tests:** as strict or as meant, but for these. Two tests of AP5 compared only an id's start, which showed VA4. And the tests' helper now sends `Stet-Path` with each `DELETE`, so they no longer cover a bare one of a book, a thread or an image.

### The cluster and returns

- **Found:** [VC1](bugs/VC1-a-slow-member-stopped-erasure-on-sound-nodes.md), erasure that a slow member stopped; and [VC2](bugs/VC2-a-slow-link-never-saved-beside-a-typist.md) and [VC3](bugs/VC3-a-cold-laptop-was-sent-back-for-ever.md), laptops that were sent back for ever. All three came with the fixes.
- **Held:** 400 MB that 1.4 had written, under churn; hung and stalling disks; presence through faults; about 150,000 edits of old and new laptops, against the replay; and three losses of every disk.
  Three writers in one inline node lost none of 8,000 letters, but that is weak: 1.4 lost only 1 of 982.
- **Failed:** `stetlab audit --cold` at a low rate, as it waited in vain for more entries. The reader blamed the rate, and did not run it again. `stetlab chaos --cold` lost nothing, but called its timings invalid.
- **Only read:** FS2, FS3, LM2, LM3, LM5 to LM7, GF5 and CQ1.
- **Changed tests:** as strict or as meant. The catalog's sample did not pin a date's bytes. Grafts that the simulator shares are now mostly of plain typing, and no test shows a second batch for what is typed during a graft.

### The browser and the editor

- **Found:** five faults in [the fix for late pictures](bugs/PW1.md), of which VW1, VW2 and VW6 were losses; and [VW4](bugs/VW4-an-old-tab-blocks-the-upgrade-in-silence.md).
- **Held:** ten real freezes with two tabs writing, clearings with up to three tabs, tabs of 1.4, full disks, and late pictures in six other situations.
- **Only read:** SS4, CL1 and GC2's fix. It agreed that [the referee of suggestions was wrong](bugs/GC2.md), whose new rule is a little wider than its claim.
- **Changed tests that are weaker:** `storage.test.ts` now writes a recovered remark by hand, so it does not check the shape that a real fallback gives one. Three tests of faults stub `IDBTransaction.commit`, and so miss the shipped path.
  The test of frozen tabs has a bare page where its predecessor had the editor, warns the worker itself, and allows a doubled word after any fallback on a bad disk. Keys during "Opening…" are not judged.

### The late fixes: dates, the trash and tables

- **Found:** VD1, a crash at each start that came with the fix of QQ12, and is fixed; [VD2](bugs/VD2.md) and VD3, after a clock that was ahead; and VD4, in a copy from another service's backup.
- **Held:** 243 answers about a library of the real 1.4, in place and from its backup and archive, with no threads. Hourly history through kills of three nodes (180 answers), unflushed edits at the upgrade (210), a backup and old disks.
  The trash through jumps of the clock. 1,760 random crossings in tables lost and doubled no word. VC2's laptop was saved after 11 to 21 s, with round trips of 2 to 4 s.
- **No verdict:** the trash under a clock that is behind. With a round trip of 6 s, even the control was not saved in a minute.
- **Not run:** the mends of notes, Word's moves, browsers, 1.4's disks on three nodes, a takeover's latency, CL2, CL3 and CL5. By reading, it found that CL3's fix held up a commenter's laptop of 1.4, which has been mended.
- **Changed tests:** one check of a repeated import had been dropped, and is back. The law of dates demands exactness for fewer hours once a clock has gone back, as meant.
  The check that grafts are shared can now be met by typists alone, and the test of the fallback no longer runs with the default of `stet serve`. It read no commit after 5cb436ff.

## Other runs that did not pass

- The browser's audit failed on one wait for more entries, on four overloaded cores. That was not traced, and no other check broke.
- An outside audit of the API failed in both of its runs, with no loss or double. One complaint, about a repeat's body, has been mended since. It sends a bare `DELETE` of a version, which now gets 409, and wants 401 where a link now gets 403.
  The feed was over 40 s late, before [edits were dated](dating-edits.md), and one leave was put off by the archive, which was not traced.
- `make suggestions` stops at [EZ7](bugs/EZ7-restructured-notes-are-copied.md) and [OL2](bugs/OL2-spans-were-counted-without-empty-rows.md). `make sites` missed two limits on p99, on a busy machine.
- Of 6,000 further seeds of the simulator, two failed, in the state of XH2, which 1.4 meets too. Its binary died once of a runtime error (KN148).
- `make trials`, the benchmarks of failover and overload, and the load at full size were not run.

## Leads

Each was seen once or twice, or comes from reading.

| part | lead |
| --- | --- |
| returns | A cold laptop with 4,627 edits was not saved for over 60 s after a server's death. Seven that crossed took up to 42 s on saturated cores. A new owner forgets who has just returned. Two called laptops that fall silent may slow the rest to one in 10 s. |
| servers | A starved one with a crowd said that it was cut off from a store that was up. Over ten kinds of TLS client use up the side door. Waiting presence takes up to 64 KiB a laptop, outside the queues' budget. |
| recovery | A commenter who is refused waits about 30 s. A restored cluster is refused a place that it used before. If one partition's archive lags as the trash expires, and the cluster is lost, the comments stay in the trash. |
| archives | After a changeover, one owner that cannot write the new place leaves neither current. The second copy is offered without a check that its first upload has ended. `retire --everywhere` holds back its whole answer. `restore --revocations` counts none. |
| clients | A Go call gets 401 at each token's expiry, without waiting for `Renew`. Each demotion to reader leaves a pin. A refused undo uses up its step. JavaScript gives up an image that is not yet placed at a 403. A Chromium that is killed just after its first certification signs nothing offline. |
| repeats | Both clients drop a key at 503 `not_archived`, so a repeat can trash again what another admin has brought back. In JavaScript, a write that never left ends the cover of an earlier lost one. |
| the editor | Two engines may get one term if the stored one is ahead of the clock. A pattern such as `\W+` can strip an accent. Late pictures split typing into small steps of undo. Late pastes at a gap cursor, over Ctrl+A or at a signing out were not tried. |
| versions | An import that replaces a bullet with an unrelated one keeps its id, so restoring it removes the new words. |

## The cases and the suite, run again at the end

- Of the 203 cases of earlier fixes, 202 pass. GR15 could not be judged, since it deletes versions without `Stet-Path`.
- Of the 64 cases of the browser, the past, files and returns, 63 pass, and GF3 is open. Two of them had no verdict in the first run, on a machine with a load of over 100.
  LM6 ran out of time, and passed on a quieter one. EO1 had met [a real hang](bugs/EO1-two-engines-after-a-clearing.md), which its fixer's runs had not.
- The first full run of the suite failed three jobs, each through one of the new fixes. A coverage check of the player no longer saw a joint graft, and an import from Yjs listed a loss that was none.
  And with a second copy, the fallback's test had an exact merge, and so no fallback. It now runs without one, as it did before.
- The new Go tests, and 16 new or changed files of the web tests, passed 20 times each.
- With its corrected referee, [the test of concurrent suggestions](bugs/GC2.md) passed 484 more runs of seed 0 under load.
- `experiments/dead-arrays` names no function in any of the three builds, nor in the simulator's tests.
- Nothing was run on separate machines, and nothing was timed on a quiet one.
- A later full run failed `TestLoneNode`, which copies a running node's files 1.5 s after its last write, to stand for a crash. An idle node writes again at 1.2, 1.3, 1.4 and 1.5 s.
  By reading, the copy had the count of a write without its record, which no crash leaves, and the node rightly called that damage. The test now copies again if a write has come between. It did not fail again in 240 runs, with the change or without.
- The next full run failed an export with many images, [which is mended](bugs/JB3-export-with-images-kills-a-small-server.md). The last failed "a token expires offline…" in `web/test/sign-in.test.ts`: the page stayed offline.
  That is not traced. It had passed in four full runs, and then passed 24 of 24 alone. The new fence for tabs, and a renewal that the reload cuts short, are the places to look.
- The second reader of the last changes asks for two more checks: that another name is listed more than a suggestion's handle, and that `TestLoneNode` finds some counts.
