# Tests that survive a redesign

**Expected failures.** The 59 marked Go tests, and those in TypeScript, accepted any failure. A redesign that broke a test's setup would have left it green and void.
Each mark now names a piece of its failure's message. A table of messages in one file was rejected, since the symptom belongs beside the test. A regular expression was not needed.
The first run found that one test (YB2) fails in two ways, with its paragraph two or three times, so its mark names what both share.

**The linter.** typescript-eslint 8.80 takes TypeScript below 6.1, and the project is on 7. Oxlint's type-aware rules run on TypeScript 7's own checker, in 1.4 s.
Its default rules gave 177 complaints: 29 dropped promises, of which 21 were the marks above, 26 promises passed as callbacks, and the rest habits that are deliberate here.
Those rules are off, by name, in `web/.oxlintrc.json`.

**Time limits.** Node 20's `--test-timeout` covers a whole file, and names no test. A module that is loaded first watches each test, and the flag remains for a loop that never yields.

**The race detector** repeated about 100 end-to-end tests whose servers it did not instrument. Instrumented servers would be several times slower in tests that wait on real timeouts, so those two packages are left out.
The same code runs in one process, instrumented, in the tests of `client`, `api` and `backup`.

**Side by side.** One step after another took 1,851 s on 32 cores. Steps that share a checkout must not build under each other: the web build empties `lib/` and the embedded editor.
So `.ci/run` builds once, and the guide, which packs the package, gets a copy.

Running everything at once took 12 minutes, and showed four things that a calm machine had hidden.

- **A test of a slow upload sent its image two or three times.** Its link is a timer in the test's own process. Beside the other steps, 40 s of upload took 84 to 123,
  so the system's buffers took longer than the client's 30 s of patience to drain. Alone it takes 41 and 54 s, and sends once. The slow browser tests now run last, alone.
- **A check that came a moment too soon failed for good.** `assert.ok` with no message parses the test's source to make one, and under `tsx` that took 20 s on a calm machine
  and over 60 on a busy one. The wait that should have retried had by then run out. The harness now supplies a message.
- **A laptop kept deleted text for over a minute,** in 1 of 60 runs under the race detector. It waits before a new snapshot in proportion to the size of its *last* one, and on a slow
  machine it had just taken one of the text that was then deleted. The wait now goes by the text's length if that is less. The test forces that order.
- **A server with a hard limit of 2 GB died while it exported 60 million characters,** once, at a load of over 200. On a calm machine it peaks at 1,043 to 1,102 MB, and 1.1's at 1,071 to 1,149,
  so it is not new. The likely cause, which was not shown, is a starved collector: the soft limit is only 48 MB below the hard one. The Go slow tests now run alone too, as they did before.
  The server should still leave more room below the limit that it is given.
