package partition

import (
	"time"

	"github.com/stetsync/stet/internal/protocol"
)

// timedOneIn of the pushes are timed, for Metrics.QueueSeconds and PushSeconds. At most mostTimed wait for one commit.
const (
	timedOneIn = 16
	mostTimed  = 256
)

// timedPushes is guarded by the partition's lock.
type timedPushes struct {
	pushes  int
	arrived []time.Duration // those that wait for the next commit
}

func (p *partition) timePush(msg []byte) {
	if t := &p.timed; protocol.IsPush(msg) {
		if t.pushes++; t.pushes%timedOneIn == 0 && len(t.arrived) < mostTimed {
			t.arrived = append(t.arrived, p.set.Env.Now())
		}
	}
}

// timeCommit notes a commit that has just ended, for the pushes that came before it started.
func (p *partition) timeCommit(started time.Duration) {
	metrics, took, later := &p.set.metrics, p.set.Env.Now()-started, p.timed.arrived[:0]
	for _, at := range p.timed.arrived {
		if at > started {
			later = append(later, at)
			continue
		}
		metrics.QueueSeconds.Observe((started - at).Seconds())
		metrics.PushSeconds.Observe(took.Seconds())
	}
	p.timed.arrived = later
}
