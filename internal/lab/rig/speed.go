package rig

import (
	"fmt"
	"os"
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
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.current.Load().Process.Pid))
	if err != nil {
		return 0, err
	}
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	_, err = fmt.Sscan(rest, &bytes)
	return bytes << 10, err
}
