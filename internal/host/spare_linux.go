package host

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const sampleEvery = 200 * time.Millisecond

var spare struct {
	cores atomic.Pointer[float64] // nil until it is known

	mu      sync.Mutex
	sampled time.Time
	idle    float64 // seconds, by then
}

// SpareCores returns how many of the cores that the process may run on have lately been idle, or infinity if that is not known.
// It does not wait for the system, so the answer is that of the call before.
func SpareCores() float64 {
	go sampleSpare()
	if cores := spare.cores.Load(); cores != nil {
		return *cores
	}
	return math.Inf(1)
}

func sampleSpare() {
	spare.mu.Lock()
	defer spare.mu.Unlock()
	var allowed unix.CPUSet
	elapsed := time.Since(spare.sampled)
	if elapsed < sampleEvery || unix.SchedGetaffinity(0, &allowed) != nil {
		return
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	stat, err := proc.Stat()
	if err != nil {
		return
	}
	idle := 0.0
	for number, core := range stat.CPU {
		if allowed.IsSet(int(number)) {
			idle += core.Idle + core.Iowait
		}
	}
	if spare.idle > 0 {
		spare.cores.Store(new((idle - spare.idle) / elapsed.Seconds()))
	}
	spare.sampled, spare.idle = time.Now(), idle
}
