package engine

import (
	"errors"
	"runtime"

	"github.com/stetsync/stet/delta"
)

// WebAssembly has 4 GiB, and running out of them stops every manuscript. So a large edit is refused while too little is free.
const (
	usableMemory = 3 << 30
	smallEdit    = 16 << 20 // bytes of memory; typing is never refused, and never waits for a count

	// About the most that an edit takes while it is made.
	memoryPerOp   = 2500 // or for each mark that begins there
	memoryPerByte = 20
)

var errNoMemory = errors.New("this laptop has no memory for so large an edit; let it sync, close other manuscripts, or make the edit in parts")

func checkMemory(patch delta.Delta) error {
	var needed uint64
	var last delta.Attributes
	for _, op := range patch {
		begun := 0
		for _, a := range last.Diff(op.Attributes) {
			if a.Value != "" {
				begun++
			}
		}
		last = op.Attributes
		needed += memoryPerOp*uint64(max(1, begun)) + memoryPerByte*uint64(len(op.Insert))
	}
	fits := func() bool {
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return stats.HeapAlloc+needed <= usableMemory
	}
	if needed <= smallEdit || fits() {
		return nil
	}
	if runtime.GC(); fits() {
		return nil
	}
	return errNoMemory
}

// handleIfRoom is handle, with each edit refused that the request has no memory for.
func (s *session) handleIfRoom(r request) {
	if err := checkMemory(r.Patch); err != nil && s.laptop != nil {
		s.laptop.Refusing(err, func() { s.handle(r) })
	} else {
		s.handle(r)
	}
}
