package main

import (
	"os"
	"path"
	"regexp"
	"runtime/debug"
	"strconv"
	"sync"
	"time"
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
	memory := int64(unknownMachine)
	if kB, ok := numberIn("/proc/meminfo", `MemTotal:\s*(\d+)`); ok {
		memory = kB << 10
	}
	limits := []string{"/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"}
	for group := matchIn("/proc/self/cgroup", `(?m)^0::(/.*)$`); len(group) > 1; group = path.Dir(group) {
		limits = append(limits, path.Join("/sys/fs/cgroup", group, "memory.max"))
	}
	for _, file := range limits {
		if limit, ok := numberIn(file, `^(\d+)`); ok {
			memory = min(memory, limit)
		}
	}
	return min(memory, debug.SetMemoryLimit(-1))
})

// matchIn returns what a pattern's group matches in a file, or "".
func matchIn(file, pattern string) string {
	content, _ := os.ReadFile(file)
	if match := regexp.MustCompile(pattern).FindSubmatch(content); match != nil {
		return string(match[1])
	}
	return ""
}

func numberIn(file, pattern string) (int64, bool) {
	n, err := strconv.ParseInt(matchIn(file, pattern), 10, 64)
	return n, err == nil
}
