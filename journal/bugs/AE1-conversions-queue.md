# AE1: exports, imports and versions queue for longer than in 1.0

**Found by** an independent auditor of the fixes, on real processes.

**How it showed.** The audit's `faults` run never passed. It broke no rule, but found no place to plant some of its errors.
That needs a call on a shared name which overlaps no other, in a history whose writes were all answered.

The same load then ran for 30 s with no faults, on 1.0 and on 44ff356 side by side, once, on a busy machine:

| | 1.0 | now |
| --- | --: | --: |
| median export, in ms | 62 | 234 |
| median import of a word, in ms | 137 | 538 |
| median list of versions, in ms | 67 | 255 |
| median list of manuscripts, which converts nothing, in ms | 29 | 43 |
| calls on shared names | 2,396 | 1,201 |
| those that overlapped no other | 289 | 43 |

On a busier machine the median export took from 0.5 to 1.9 s.

**Cause.** A server has two places for conversions, as in 1.0, but a call now holds one for longer. In 100 samples of a server's
stacks, 167 of the 200 places were held, and 482 calls waited for one. Of the holders, 64 were waiting for the child process in which
a conversion now runs, and 34 for an import's turn.

**Fix.** Three rules, in `internal/api/places.go` and `internal/confine`.

- A child that has stayed under 32 MiB takes the next step, so few steps pay for starting a process. Each step has its own limits, as before.
- The two places exist to bound memory. A call whose body, text, comments and versions are all known to be small takes one of 16 small
  places instead. Its steps may take 1 s and 64 MiB, and return 256 KiB. One that needs more moves to a large place and runs again, so no answer depends on the place.
- A large import waits for the imports that are ahead of it before it takes a place, and without the text.

Giving a place back while waiting for the store was the other way. The call still holds its texts then, so that would have lifted the bound.

**Test.** `TestImportsThatWaitForTheirTurnHoldUpNoExport`, `TestASmallTextCanHaveALargeExport` and `TestAnImportGoesOnIfItsManuscriptGrowsWhileItWaits`
in internal/api, and `TestASmallChildTakesTheNextCall` in internal/confine.

**Cost.** Up to four more processes of 64 MiB, and four idle ones for 10 s. Two to four more small reads for each call. Large imports that
arrive at the same moment can still wait for each other in their places, as in 1.0.

**Afterwards.** In `faults`, a median export of a shared name took as long as a list of manuscripts, which converts nothing: 209 and 223 ms in one run, and 348 ms each in
another. It had taken five times as long. Those runs had the machine at a load of 100 to 200, on 32 cores. They broke no rule, but calls that slow still overlap, so
`faults` found no place for six and for seven errors, and for eight in a third run. It has yet to run on a quiet machine. `members` lacked one place in the first run, and passed the second.

**Attacked.** By reading, for what one caller leaves in a child. No converter keeps a document in a package's variables or leaves a goroutine, tokens never reach a child, and one that failed is not kept. One subject gets a quarter of the small places.
