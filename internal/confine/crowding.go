package confine

import (
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/stetsync/stet/internal/host"
)

// A child asks Linux to kill it first when memory runs out. But Kubernetes has a container's processes killed all together.
// So the largest child is ended before it comes to that.

// mostInAll returns the bytes that this process and its children may have resident, or 0 for any.
var mostInAll = func() int64 { return host.MemoryLimit() / 20 * 19 }

var atWork sync.Map // has the id of each child that is in a call

// crowded reports whether this process and another hold more than they may together.
func (l Limits) crowded(other int) bool {
	return l.Together > 0 && resident(os.Getpid())+resident(other) > l.Together
}

// isLargestOfTooMany reports whether a child must go, so that the rest fit in so many bytes.
func isLargestOfTooMany(child int, most int64) bool {
	all, largest, largestSize := resident(os.Getpid()), 0, int64(0)
	for id := range atWork.Range {
		size := resident(id.(int))
		if all += size; size > largestSize {
			largest, largestSize = id.(int), size
		}
	}
	return most > 0 && all > most && largest == child
}

// watch kills the child if it is crowded, until stop is called. The child looks too, since one long copy can stop all of a process's goroutines.
func (c *child) watch(limits Limits) (stop func()) {
	id, most, stopped := c.cmd.Process.Pid, mostInAll(), make(chan struct{})
	atWork.Store(id, true)
	go func() {
		for {
			select {
			case <-stopped:
				return
			case <-time.After(5 * time.Millisecond):
			}
			if limits.crowded(id) || isLargestOfTooMany(id, most) {
				c.cmd.Process.Kill()
				return
			}
		}
	}()
	return func() {
		atWork.Delete(id)
		close(stopped)
	}
}

// resident returns the bytes of a process that are in memory, or 0 if that cannot be known.
func resident(pid int) int64 {
	var size, pages int64
	statm, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	fmt.Sscan(string(statm), &size, &pages)
	return pages * int64(os.Getpagesize())
}
