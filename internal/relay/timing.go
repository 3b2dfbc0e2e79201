package relay

import (
	"time"

	"github.com/stetsync/stet/internal/protocol"
)

// timedOneIn of the channels have their pushes timed, for Metrics.OwnerSeconds.
const timedOneIn = 16

// timePush starts the clock, unless it is running for an earlier push.
func (c *channel) timePush(msg []byte) {
	if c.session%timedOneIn == 0 && protocol.IsPush(msg) {
		c.pushedAt.CompareAndSwap(0, int64(c.route.relay.Env.Now()))
	}
}

// timeAnswer stops it at the next entries. Only if those are the laptop's alone is it known that they answer the push.
func (d delivery) timeAnswer(now time.Duration) {
	if c := d.to; c.pushedAt.Load() != 0 && protocol.KindOf(d.data) != protocol.MsgPresence {
		if at := time.Duration(c.pushedAt.Swap(0)); d.echo && protocol.KindOf(d.data) == protocol.MsgEntries {
			c.route.relay.metrics.OwnerSeconds.Observe(max(0, now-at).Seconds())
		}
	}
}
