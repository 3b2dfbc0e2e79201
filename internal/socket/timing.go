package socket

import "github.com/stetsync/stet/internal/protocol"

// timeSend notes when entries begin to wait for a write, on a sampled socket. Like timeWrite, it needs the lock.
func (c *laptopConn) timeSend(msg []byte) {
	if !c.sampled {
		return
	}
	if f, _, err := protocol.NextFrame(msg); err == nil && f.Kind == protocol.FrameData && protocol.KindOf(f.Data) == protocol.MsgEntries {
		c.sentAt = append(c.sentAt, realNow())
	}
}

func (c *laptopConn) timeWrite() {
	for _, at := range c.sentAt {
		c.endpoint.cfg.Metrics.WriteSeconds.Observe((realNow() - at).Seconds())
	}
	c.sentAt = c.sentAt[:0]
}
