package host

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	sampleEvery = 200 * time.Millisecond
	quotaEvery  = 10 * time.Second // it can be changed while the process runs
)

type usage struct{ used, spare float64 }

var spare struct {
	cores atomic.Pointer[usage] // nil until they are known

	mu      sync.Mutex
	sampled time.Time
	idle    float64 // seconds, by then
	used    float64 // seconds, by this process
	spent   float64 // and by all that share its quota

	quota     quota
	quotaRead time.Time
}

// Cores returns how many the process has lately used, and how many of those that it may run on have been idle, or infinity if that is not known.
// A container's quota leaves cores idle that cannot be had, so the second is at most what is left of that, and of GOMAXPROCS.
// It does not wait for the system, so the answer is that of the call before.
func Cores() (used, idle float64) {
	go sampleSpare(thisSystem)
	if c := spare.cores.Load(); c != nil {
		return c.used, c.spare
	}
	return 0, math.Inf(1)
}

func sampleSpare(s system) {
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
	var own unix.Rusage
	if unix.Getrusage(unix.RUSAGE_SELF, &own) != nil {
		return
	}
	used := time.Duration(own.Utime.Nano() + own.Stime.Nano()).Seconds()
	if time.Since(spare.quotaRead) >= quotaEvery {
		before := spare.quota
		if spare.quota, spare.quotaRead = s.quota(), time.Now(); spare.quota.usage != before.usage {
			spare.spent = s.spent(spare.quota)
		}
	}
	spent := s.spent(spare.quota)
	if spare.idle > 0 {
		busy := (used - spare.used) / elapsed.Seconds()
		ofQuota := spare.quota.cores - max(busy, (spent-spare.spent)/elapsed.Seconds())
		spare.cores.Store(&usage{busy, min((idle-spare.idle)/elapsed.Seconds(), float64(runtime.GOMAXPROCS(0))-busy, max(0, ofQuota))})
	}
	spare.sampled, spare.idle, spare.used, spare.spent = time.Now(), idle, used, spent
}
