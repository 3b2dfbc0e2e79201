package load

import (
	"os"
	"runtime"
	"runtime/metrics"
	"slices"
)

// warmHeap touches the memory that the heap will grow into before its next collection. A real laptop's heap is a few
// megabytes that it reuses. That of thousands grows by hundreds a second at first, and on a virtual machine the first
// touch of each page is slow, most of all when a crowd compacts.
func warmHeap() {
	runtime.GC()
	samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	goal, live := samples[0].Value.Uint64(), samples[1].Value.Uint64()
	if goal <= live || goal-live > 8*live { // the collector is all but off
		return
	}
	const piece = 8 << 20
	pieces := make([][]byte, (goal-live)*9/10/piece)
	for i := range pieces {
		pieces[i] = make([]byte, piece)
		for page := range slices.Chunk(pieces[i], os.Getpagesize()) {
			page[0] = 1
		}
	}
	runtime.KeepAlive(pieces)
	runtime.GC()
}
