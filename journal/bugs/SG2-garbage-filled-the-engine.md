# SG2: on a busy machine, garbage filled the JavaScript engine

**Found by** CI, at a load of about 120 on 32 cores.

**How it showed.** "the engine survives many manuscripts while the disk is full" failed once: the engine ran out of its 256 MB at
the 22nd book, with an edit that waited for the disk. It was not new. A build that had passed CI many times (6935b91) came within
25 MB of the ceiling, and died when it had only a part of a core.

**Cause.** At most 80 MB were alive. The rest was garbage, because of two settings that [made opening faster](../browser-speed.md).

- The heap could grow to 3.5 times what was alive.
- The collector was off while any manuscript was being loaded. Visits start every two seconds, and count for nothing until they
  are loaded. So where a load took longer than that, they overlapped, and the collector stayed off. One engine died before its first collection.

**Fix.** The collector has Go's defaults, and is never off (`web/wasm/main.go`). No visit starts while another is being read
(`loadNext` in `web/internal/engine/visits.go`).

The test's workload, in copies side by side, at loads of up to 500:

| | died | the engine's peak memory |
| --- | --- | --- |
| before | 7 of 8 | the ceiling |
| before, without the ceiling | 0 of 3 | 254 to 321 MB |
| after, without the ceiling | 0 of 3 | 151 to 155 MB |
| 6935b91, 12 copies in all on one core | 4 of 4 | the ceiling |
| after, on that same core | 0 of 8 | 136 to 152 MB |

**Tests.** "garbage does not fill an engine that has many manuscripts open" in `web/test/slow/storage.test.ts` needs no slow machine:
it failed 3 times of 3 before, and passed 10 of 10 after. `TestVisitsDoNotPileUpOnASlowMachine` in `web/internal/engine`.

**Cost.** Three times as many collections, though the workload above took the same 24 s of processor time. Starting under Node and
opening a full-size book takes 1.8 s of it, and took 1.6; with visible marks 3.2 s, and took 3.0 to 3.2.
A book that is slow to load holds up the visits to the others.
The browser's benchmark was not run again.

**Attacked.** Full-size books, with ordinary and with visible marks, opened under Node and in Chromium (0.9 s and about 3 s).
Unsent edits in 16 closed manuscripts, four of them full-size, all arrived while another was typed in and two more were damaged: in 18 s, and in 11 before.
The fix caused one bug, UG1, which is open. Manuscripts with unsent edits go first and are due again after 30 s, so once a round of those
that cannot be sent takes longer, the others get no visit. With ten full-size books whose edits were refused, and somebody typing, an idle manuscript's pin
did not move in 150 s, in two runs. It moved after 6 s before the fix, after 32 s with nobody typing, and after 59 s with the edits allowed.
An unsent edit behind those books arrived after 36 s. No existing test was changed.
