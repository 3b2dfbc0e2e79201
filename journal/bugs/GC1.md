# GC1: the collector freed a text that a merge was reading

**Found by** the tester of the release's own checks. One test of suggestions killed the JavaScript engine in 2 of 230 runs, with "memory access out of bounds".

**Cause: a fault of Go 1.26's compiler.** `lookAtKeptWords` read `both[typist]`, an element of a local array, before and after some calls.
The compiler works out that address once, and keeps it across the calls. But the source never takes the array's address, so the array is no
"stack object", and counts as live only up to the last instruction that names it. `-gcflags=-live` shows the kept pointer as live at each call, and the array as dead.
So nothing scanned the two texts in it. The same code is sound on amd64, and has the fault on WebAssembly and on arm64.

**Fix.** The two sides are copied out first.

**Where else.** A search of the source cannot tell, since it depends on what the optimiser keeps. So `experiments/dead-arrays` adds a check to a copy of the compiler:
it names each call across which a pointer into a dead local variable is kept. It was run on all of Stet with its libraries and Go's own.

| build | functions named |
| --- | --- |
| the engine, WebAssembly | this one |
| `stet`, arm64 | this one |
| `stet`, amd64 | none |

It takes about ten minutes on four cores, and depends on the compiler's insides, so it is a step of a release and not of CI.

**Cost.** None.

**Test.** `web/test/collector.test.ts` merges offline edits to tables and notes with `GOGC=5` and `GODEBUG=clobberfree=1`. The old engine dies in its first round.
`STET_STRESS_COLLECTOR=1` puts any test of the Node engine under that stress.
