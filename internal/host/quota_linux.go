package host

import (
	"math"
	"path"
	"regexp"
	"strconv"
)

// A quota is the processor time that a control group may use. GOMAXPROCS does not tell: Go rounds it up, and to at least 2.
type quota struct {
	cores float64 // infinite if there is none
	usage string  // the file that says what the group has used, or ""
	unit  float64 // of that, in seconds
}

// quota returns the tightest that the process is under.
func (s system) quota() quota {
	least := quota{cores: math.Inf(1)}
	consider := func(allowed, period float64, usage string, unit float64) {
		if allowed > 0 && period > 0 && allowed/period < least.cores {
			least = quota{allowed / period, usage, unit}
		}
	}
	const v1 = "sys/fs/cgroup/cpu/"
	allowed, _ := s.number(v1+"cpu.cfs_quota_us", `^(\d+)`)
	period, _ := s.number(v1+"cpu.cfs_period_us", `^(\d+)`)
	consider(allowed, period, "sys/fs/cgroup/cpuacct/cpuacct.usage", 1e-9)
	for _, group := range s.groups() {
		allowed, _ := s.number(path.Join(group, "cpu.max"), `^(\d+)`)
		period, _ := s.number(path.Join(group, "cpu.max"), ` (\d+)`)
		consider(allowed, period, path.Join(group, "cpu.stat"), 1e-6)
	}
	return least
}

var usagePattern = regexp.MustCompile(`(?m)^(?:usage_usec )?(\d+)$`)

// spent returns the seconds that all the processes under a quota have used, or 0 if that is not known.
func (s system) spent(q quota) float64 {
	count, _ := strconv.ParseFloat(s.match(q.usage, usagePattern), 64)
	return count * q.unit
}
