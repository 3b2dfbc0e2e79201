# KN148: the simulator died once, of a fatal runtime error

**Found by** the checks of a change that was never merged.

**How it showed.** `internal/lab/sim` ended after 165 s with a dump of goroutines. Only its last lines were kept, and they show two idle coroutines.

**Cause.** Not found. The dump has `gp=` and the runtime's own frames, so the runtime threw or a signal came; a test's panic or time limit prints neither.
That change had added prefetching through `unsafe` and assembly to the owner, the relay and the partition, all of which the simulator runs. Reading it showed no
invalid pointer, and it has been dropped. The simulator's coroutines run on no locked thread, which rules out the one throw that `iter.Pull` documents.
Eleven runs without that change passed.

**What was done.** `.ci/run` repeats the first lines of each failure at its end, so that the next one names its cause.

**Test.** None.
