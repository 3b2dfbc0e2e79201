package main

import (
	"context"
	"fmt"
	"os"
	"path"
	"strconv"
	"strings"
	"sync"
	"time"
)

// availableMegabytes is what the machine has free, or the limit of a control group that this process is in, if that is less.
func availableMegabytes() int {
	kilobytes := 8 << 20 // where the system does not say
	info, _ := os.ReadFile("/proc/meminfo")
	if _, rest, ok := strings.Cut(string(info), "MemAvailable:"); ok {
		_, _ = fmt.Sscan(rest, &kilobytes)
	}
	groups, _ := os.ReadFile("/proc/self/cgroup")
	return limitOf("/sys/fs/cgroup", string(groups), kilobytes>>10)
}

// limitOf returns the least of some megabytes and the limits of the listed control groups and their parents.
func limitOf(mount, groups string, megabytes int) int {
	for line := range strings.Lines(groups) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) < 3 || fields[1] != "" && fields[1] != "memory" {
			continue
		}
		for group, last := fields[2], ""; group != last; group, last = path.Dir(group), group {
			for _, file := range []string{"memory.max", "memory.limit_in_bytes"} {
				text, _ := os.ReadFile(path.Join(mount, fields[1], group, file))
				if bytes, err := strconv.Atoi(strings.TrimSpace(string(text))); err == nil {
					megabytes = min(megabytes, bytes>>20)
				}
			}
		}
	}
	return megabytes
}

// processes is the tree of the machine's processes. It is empty where there is no /proc.
type processes struct{ children map[int][]int }

func readProcesses() processes {
	all := processes{map[int][]int{}}
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		stat, _ := os.ReadFile("/proc/" + entry.Name() + "/stat") // it may have ended
		var state string
		var parent int
		if _, err := fmt.Sscan(string(stat[strings.LastIndexByte(string(stat), ')')+1:]), &state, &parent); err == nil {
			all.children[parent] = append(all.children[parent], pid)
		}
	}
	return all
}

// privatePages counts those of a process and its descendants.
func (all processes) privatePages(pid int) int {
	var size, resident, shared int
	statm, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	_, _ = fmt.Sscan(string(statm), &size, &resident, &shared) // it may have ended
	pages := resident - shared
	for _, child := range all.children[pid] {
		pages += all.privatePages(child)
	}
	return pages
}

// A memoryWatch samples what some trees of processes take.
type memoryWatch struct {
	mu    sync.Mutex
	peaks map[int]int // megabytes, by the root's id
}

func watchMemory(ctx context.Context) *memoryWatch {
	w := &memoryWatch{peaks: map[int]int{}}
	go func() {
		for ; ctx.Err() == nil; time.Sleep(time.Second) {
			all := readProcesses()
			w.mu.Lock()
			for pid, peak := range w.peaks {
				w.peaks[pid] = max(peak, all.privatePages(pid)*os.Getpagesize()>>20)
			}
			w.mu.Unlock()
		}
	}()
	return w
}

// follow watches a process and its descendants, until the function that it returns is called for the most megabytes.
func (w *memoryWatch) follow(pid int) (peak func() int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.peaks[pid] = 100
	return func() int {
		w.mu.Lock()
		defer w.mu.Unlock()
		defer delete(w.peaks, pid)
		return w.peaks[pid]
	}
}
