package host

import (
	"math"
	"runtime"
	"testing"
	"testing/fstest"
	"time"
)

func TestNoMoreCoresAreSpareThanTheProcessMayUse(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	spare.mu.Lock()
	spare.sampled, spare.idle, spare.used = time.Now().Add(-time.Second), math.SmallestNonzeroFloat64, 0 // all idle time since the boot counts
	spare.mu.Unlock()
	sampleSpare(thisSystem)
	if cores := spare.cores.Load().spare; cores > 1 {
		t.Errorf("%v cores of 1 are spare", cores)
	}
}

func systemWith(files map[string]string) system {
	all := fstest.MapFS{}
	for name, content := range files {
		all[name] = &fstest.MapFile{Data: []byte(content)}
	}
	return system{all}
}

// AS5. The process itself is idle, and its children use up the quota of the group above its own.
func TestAQuotaThatIsUsedUpLeavesNoSpareCores(t *testing.T) {
	for name, withUsage := range map[string]func(seconds string) map[string]string{
		"version 2": func(seconds string) map[string]string {
			return map[string]string{
				"proc/self/cgroup":               "0::/pod/stet\n",
				"sys/fs/cgroup/pod/stet/cpu.max": "max 100000\n",
				"sys/fs/cgroup/pod/cpu.max":      "50000 100000\n",
				"sys/fs/cgroup/pod/cpu.stat":     "usage_usec " + seconds + "000000\nuser_usec 5\n",
			}
		},
		"version 1": func(seconds string) map[string]string {
			return map[string]string{
				"sys/fs/cgroup/cpu/cpu.cfs_quota_us":  "50000\n",
				"sys/fs/cgroup/cpu/cpu.cfs_period_us": "100000\n",
				"sys/fs/cgroup/cpuacct/cpuacct.usage": seconds + "000000000\n",
			}
		},
	} {
		spareAfterAnHour := func(seconds string) float64 {
			spare.mu.Lock()
			spare.sampled, spare.idle = time.Now().Add(-time.Hour), math.SmallestNonzeroFloat64
			spare.mu.Unlock()
			sampleSpare(systemWith(withUsage(seconds)))
			return spare.cores.Load().spare
		}
		spare.quota, spare.quotaRead = quota{}, time.Time{}
		if idle, usedUp := spareAfterAnHour("7"), spareAfterAnHour("1807"); idle <= 0 || idle > 0.5 || usedUp > 0.01 {
			t.Errorf("%s: of half a core, %v are spare while it is idle, and %v once it is used up", name, idle, usedUp)
		}
	}
	spare.quotaRead = time.Time{}
}

func TestTheMemoryLimitIsTheLeastOfAll(t *testing.T) {
	files := map[string]string{"proc/meminfo": "MemTotal:  8388608 kB\n", "proc/self/cgroup": "0::/pod/stet\n", "sys/fs/cgroup/pod/stet/memory.max": "max\n"}
	alone := systemWith(files).memoryLimit()
	files["sys/fs/cgroup/pod/memory.max"] = "3221225472\n"
	if inPod, unknown := systemWith(files).memoryLimit(), systemWith(nil).memoryLimit(); alone != 8<<30 || inPod != 3<<30 || unknown != 0 {
		t.Errorf("it is %d on the machine, %d in a pod, and %d on another system", alone, inPod, unknown)
	}
}
