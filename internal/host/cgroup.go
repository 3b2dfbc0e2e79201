package host

import (
	"io/fs"
	"math"
	"os"
	"path"
	"regexp"
	"strconv"
	"sync"
)

// A system is the files in which Linux tells what the process may use. Elsewhere they are missing.
type system struct{ fs.FS }

var thisSystem = system{os.DirFS("/")}

// MemoryLimit returns the bytes beyond which the machine or a control group has a process killed, or 0 if that is not known.
var MemoryLimit = sync.OnceValue(thisSystem.memoryLimit)

func (s system) memoryLimit() int64 {
	least := math.Inf(1)
	if kB, ok := s.number("proc/meminfo", `MemTotal:\s*(\d+)`); ok {
		least = kB * 1024
	}
	files := []string{"sys/fs/cgroup/memory/memory.limit_in_bytes"}
	for _, group := range s.groups() {
		files = append(files, path.Join(group, "memory.max"))
	}
	for _, file := range files {
		if limit, ok := s.number(file, `^(\d+)`); ok {
			least = min(least, limit)
		}
	}
	if least >= 1<<62 {
		return 0
	}
	return int64(least)
}

// groups returns the directories of the process's control group, in version 2, and of those above it.
func (s system) groups() []string {
	const root = "sys/fs/cgroup"
	dirs := []string{root}
	for group := s.match("proc/self/cgroup", regexp.MustCompile(`(?m)^0::(/.*)$`)); len(group) > 1; group = path.Dir(group) {
		dirs = append(dirs, path.Join(root, group))
	}
	return dirs
}

// match returns what a pattern's group matches in a file, or "".
func (s system) match(file string, pattern *regexp.Regexp) string {
	content, _ := fs.ReadFile(s, file)
	if match := pattern.FindSubmatch(content); match != nil {
		return string(match[1])
	}
	return ""
}

func (s system) number(file, pattern string) (float64, bool) {
	n, err := strconv.ParseFloat(s.match(file, regexp.MustCompile(pattern)), 64)
	return n, err == nil
}
