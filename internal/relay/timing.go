package relay

import (
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// timedOneIn of the pushes are timed, for Metrics.OwnerSeconds. Only for that does a relay read what it carries, and only short messages.
const (
	timedOneIn      = 32
	mostTimedPush   = 256 // bytes
	mostTimedAnswer = 16 << 10
)

// A timedPush waits for the entry that has its last edit.
type timedPush struct {
	at   time.Duration
	last text.Stamp
}

// timePush needs the route's lock.
func (r *route) timePush(c *channel, msg []byte) {
	if protocol.KindOf(msg) != protocol.MsgPush || len(msg) > mostTimedPush {
		return
	}
	if r.pushes++; r.pushes%timedOneIn != 0 {
		return
	}
	if p, err := protocol.DecodePush(msg); err == nil && len(p.Entry.Edits) > 0 {
		c.timed.CompareAndSwap(nil, &timedPush{r.relay.Env.Now(), p.Entry.Edits[len(p.Entry.Edits)-1].Stamp})
	}
}

func (c *channel) timeAnswer(msg []byte, now time.Duration) {
	push := c.timed.Load()
	if push == nil || protocol.KindOf(msg) != protocol.MsgEntries {
		return
	}
	entries, err := protocol.DecodeEntries(msg)
	if err != nil || len(msg) > mostTimedAnswer {
		c.timed.Store(nil)
		return
	}
	_ = entries.Segment.Each(entries.Segment.After, func(_ uint64, e *manuscriptlog.Entry) error { // the laptop will object to damage
		n := len(e.Edits)
		if n > 0 && e.Replica == push.last.Replica && e.Edits[n-1].Stamp.Compare(push.last) >= 0 && c.timed.CompareAndSwap(push, nil) {
			c.route.relay.metrics.OwnerSeconds.Observe(max(0, now-push.at).Seconds())
		}
		return nil
	})
}
