package rig

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"
)

// links keep the traffic from each process to each other one within a rate.
type links struct {
	mu   sync.Mutex
	rate int                     // in bytes a second; 0 for no limit
	free map[[2]string]time.Time // when each link will have carried all that it has been given
}

// LimitLinks gives each direction between any two processes so many bytes a second, for all their connections together.
func (r *Rig) LimitLinks(rate int) {
	r.links.mu.Lock()
	defer r.links.mu.Unlock()
	r.links.rate, r.links.free = rate, map[[2]string]time.Time{}
}

// carry waits until some bytes have crossed a link.
func (l *links) carry(from, to string, bytes int) {
	l.mu.Lock()
	var arrival time.Time
	if l.rate > 0 {
		link := [2]string{from, to}
		arrival = time.Now().Add(-5 * time.Millisecond) // which makes up for sleeping too long
		if l.free[link].After(arrival) {
			arrival = l.free[link]
		}
		arrival = arrival.Add(time.Duration(bytes) * time.Second / time.Duration(l.rate))
		l.free[link] = arrival
	}
	l.mu.Unlock()
	time.Sleep(time.Until(arrival))
}

// PeakMemory returns the most bytes that the running process has had resident.
func (p *Process) PeakMemory() (bytes int64, err error) {
	return bytesInStatus(fmt.Sprintf("/proc/%d/", p.current.Load().Process.Pid), "VmHWM:")
}

// MemoryWithChildren returns the bytes that the running process and its children have resident now, together.
func (p *Process) MemoryWithChildren() int64 {
	sum, _ := bytesInStatus(fmt.Sprintf("/proc/%d/", p.current.Load().Process.Pid), "VmRSS:")
	for _, own := range p.Children() {
		sum += own
	}
	return sum
}

// Children returns the bytes that each child of the running process has resident, by its pid.
func (p *Process) Children() map[int]int64 {
	dir := fmt.Sprintf("/proc/%d/", p.current.Load().Process.Pid)
	command, _ := os.ReadFile(dir + "cmdline")
	threads, _ := filepath.Glob(dir + "task/*/children")
	all := map[int]int64{}
	for _, file := range threads {
		children, _ := os.ReadFile(file)
		for child := range strings.FieldsSeq(string(children)) {
			// A child shows its parent's memory until it has a command of its own.
			if its, _ := os.ReadFile("/proc/" + child + "/cmdline"); string(its) != string(command) {
				pid, _ := strconv.Atoi(child)
				all[pid], _ = bytesInStatus("/proc/"+child+"/", "RssAnon:")
			}
		}
	}
	return all
}

func bytesInStatus(dir, field string) (bytes int64, err error) {
	status, err := os.ReadFile(dir + "status")
	if err != nil {
		return 0, err
	}
	_, rest, _ := strings.Cut(string(status), field)
	_, err = fmt.Sscan(rest, &bytes)
	return bytes << 10, err
}
