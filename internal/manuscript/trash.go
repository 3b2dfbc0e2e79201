package manuscript

import (
	"slices"
	"strings"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
)

// The states of the trash are drawn in package manuscriptlog. A book's owner erases it when its time is up, and its comments too.

// trash carries out a link.Trash. Laptops then open the manuscript again, and are refused once the entry is saved.
func (m *manuscript) trash(c *call) {
	l := m.owner.Ledger()
	if c.Opening == nil || !c.means(l.Incarnation()) {
		return
	}
	c.done = true
	switch e := c.Opening.Entry; {
	case e.Receipts[0].Key == 0:
		m.owner.Trash(e.Number)
	case l.ReceiptOf(e.Receipts[0].Key) == nil:
		m.owner.Trash(e.Number, e.Receipts...)
	}
	if l.InTrash() {
		for _, s := range slices.Clone(m.sessions) {
			s.Close(link.RefuseMoved)
		}
	}
}

// erasesItself reports whether the manuscript is a book in the trash.
func (m *manuscript) erasesItself() bool {
	return m.owner.Ledger().InTrash() && !strings.HasSuffix(m.name, auth.CommentsSuffix)
}

// wakeForTrash has a clean manuscript looked at again when its time in the trash is up. A distant time is rounded down to the
// hour, so that the list has few times.
func (m *manuscript) wakeForTrash() {
	if !m.erasesItself() {
		return
	}
	const hour = 3600
	now := m.table.node.Stamp()
	at := max(m.owner.Ledger().TrashedUntil, now+1)
	if at > now+2*hour {
		at -= at % hour
	}
	m.table.later.add(catalog.AfterTime+at, m.name)
}

// emptyTrash takes the next step of the erasure, if that is due. In a recovery a laptop may yet show that the book was taken out.
func (m *manuscript) emptyTrash(now time.Duration) {
	node, l := m.table.node, m.owner.Ledger()
	switch {
	case !m.erasesItself() || m.emptying || now < m.retryAt || l.Index != m.saved || m.owner.Recovering():
	case l.TrashedUntil == manuscriptlog.Doomed:
		m.emptying = true
		incarnation := l.Incarnation()
		m.background(func() func() {
			err := node.eraseDoomed(m.name, incarnation)
			return func() {
				if m.emptying = false; err != nil {
					m.fileFailed("erase", err)
				}
			}
		})
	case l.TrashedUntil < uint64(node.SurelyNow().Unix()):
		m.owner.Trash(manuscriptlog.Doomed)
		m.table.commitSoon(m)
	}
}

// eraseDoomed blocks. It looks at the comments before the book, so those that it erases are not a later book's.
func (n *Node) eraseDoomed(name string, incarnation uint64) error {
	ctx, cancel := n.Env.Timeout(2 * host.StoreTimeout)
	defer cancel()
	if comments := name + auth.CommentsSuffix; protocol.CheckName(comments) == nil {
		notes, err := n.cfg.Call(ctx, comments, link.Stat, 0)
		if err != nil {
			return err
		}
		book, err := n.cfg.Call(ctx, name, link.Stat, 0)
		if err != nil || book.Ledger.Incarnation() != incarnation {
			return err
		}
		if _, err := n.cfg.Call(ctx, comments, link.Erase, notes.Ledger.Incarnation()); err != nil {
			return err
		}
	}
	_, err := n.cfg.Call(ctx, name, link.Erase, incarnation)
	return err
}
