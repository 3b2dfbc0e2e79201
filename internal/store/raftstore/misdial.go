package raftstore

import (
	"github.com/stetsync/stet/internal/wire"
)

// A name can lead to the wrong node for a while, as when pods come back on each other's addresses. It is looked up only for a new
// connection. So one that has reached the wrong node is closed, after a pause that keeps the redialing cheap.
const (
	misdialLasts  = 30  // ticks
	refusalsApart = 600 // ticks between equal lines in the log
)

// refuse ignores a node that is no peer, but for what hearStranger makes of it.
func (c *inbound) refuse(h *hello) { c.stranger, c.refusedAt = h, c.n.ticks }

func (c *inbound) expireStranger() {
	if c.stranger != nil && c.n.ticks-c.refusedAt == misdialLasts {
		c.conn.Close()
	}
}

// A refusal is a line in the log, and the node that it is about.
type refusal struct {
	message string
	node    uint64
}

func (n *Node) logRefusal(h hello, message string, args ...any) {
	if r := (refusal{message, h.from}); n.ticks >= n.nextRefusal[r] {
		n.nextRefusal[r] = n.ticks + refusalsApart
		n.Logger.Error(message, args...)
	}
}

// introduce tells a client, once, which node it has reached.
func (c *inbound) introduce() {
	if !c.introduced {
		c.introduced = true
		var w wire.Writer
		w.Uint(c.n.ID)
		c.conn.Send(frame(frameIntroduction, w))
	}
}

// hearIntroduction gives the link up if its address is another member's. Any node of the cluster answers rightly meanwhile.
// An address that is no member's may lead to any of them.
func (l *link) hearIntroduction(id uint64) {
	c := l.client
	if c.layout == nil {
		return
	}
	reached := c.layout.Addr(id)
	if l.foreign || reached != "" && reached != l.node.addr && c.layout.Find(l.node.addr) != 0 {
		c.env.After(misdialLasts*tick, l.conn.Close)
	}
}
