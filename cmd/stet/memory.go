package main

import (
	"cmp"
	"runtime/debug"
	"sync"
	"time"

	"github.com/stetsync/stet/internal/host"
)

// collectBeforeTheLimit keeps garbage from getting the process killed. Go does not look at its control group's memory, and
// would let the heap reach twice what is live. Its limit is soft, so this leaves room for a few copies of the longest text.
func collectBeforeTheLimit() {
	all := allowedMemory()
	debug.SetMemoryLimit(all - max(all/10, min(all/4, 512<<20)))
}

// returnMemoryAtRest gives the system back what a burst of work has left unused. Go would keep twice what is live, and
// in a large library that is mostly the store's index. It takes the place of the collection that Go forces every two minutes.
func returnMemoryAtRest() {
	var before, now debug.GCStats
	for range time.Tick(time.Minute - time.Second) {
		if debug.ReadGCStats(&now); now.NumGC == before.NumGC {
			debug.FreeOSMemory()
		}
		before.NumGC = now.NumGC
	}
}

// allowedMemory returns the bytes that the machine, the control group and GOMEMLIMIT allow.
var allowedMemory = sync.OnceValue(func() int64 {
	const unknownMachine = 12 << 30
	return min(cmp.Or(host.MemoryLimit(), unknownMachine), debug.SetMemoryLimit(-1))
})
