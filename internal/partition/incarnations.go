package partition

import (
	"context"
	"slices"
	"strings"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/store"
)

// A name can be used again once its manuscript is deleted. Two rules keep each manuscript apart from the next.
//
// A request to make or erase one names the Ledger.Incarnation that it means. So it does nothing if it is repeated or late.
//
// A deletion is finished before the name is free:
//
//	Erase is logged  ─▶  the file is replaced  ─▶  versions and images are cleared  ─▶  Seal  ─▶  Create may go ahead
//
// Whoever writes a version or an image, or clears them, first reads the log that it will change, then checks that the
// manuscript is still the one that it means, and then appends on condition that the log has not moved. Clearing moves
// every such log. So a write that passed its check is either cleared or fails.
//
// A discard logs Erase and Revive together, and clears nothing.

// pastIncarnations is what this owner has seen of a manuscript's erasures, which the ledger does not tell apart.
type pastIncarnations struct {
	deleted  uint64 // the last incarnation that a deletion has ended
	from, to uint64 // between these, nothing has happened but discards; so they are all one manuscript's
}

// means reports whether a call is for an incarnation.
func (c *call) means(incarnation uint64) bool { return c.id == 0 || c.id == incarnation }

func (m *manuscript) create(c *call) {
	switch l := m.owner.Ledger(); {
	case !c.means(l.Incarnation()):
	case l.Erased && l.Sealed < l.Origin:
		c.early, c.seal = true, l.Origin
	default:
		c.done = m.owner.Create()
	}
}

// The newest backup lacks a manuscript that is made now, and so needs a pin on it from the start. So whatever may make one is
// preceded by a check of whether the cluster makes backups: loading it, a call, a writer's ask and a laptop's offer.

// mustLookForBackups reports whether the manuscript does not exist, and its owner knows of no backup.
func (m *manuscript) mustLookForBackups() bool {
	return !m.owner.Ledger().Exists() && m.owner.BackedUp == 0
}

// lookForBackups reads the store if it is needed, without the lock. The function that it returns tells the owner, with the lock.
func (m *manuscript) lookForBackups(ctx context.Context, needed bool) (tell func(), err error) {
	var backups store.Record
	if needed {
		backups, err = m.partition.store.Last(ctx, catalog.BackupsLog)
	}
	return func() {
		if backups.Number > 0 {
			m.owner.BackedUp = uint64(m.partition.set.Env.Wall().Unix())
		}
	}, err
}

// createAfterChecking goes on with a call to make the manuscript.
func (m *manuscript) createAfterChecking(c call) {
	p, owner := m.partition, m.owner
	p.set.Env.Go(func() {
		ctx, cancel := p.set.Env.Timeout(host.StoreTimeout)
		defer cancel()
		tell, err := m.lookForBackups(ctx, true)
		p.mu.Lock()
		defer p.unlock()
		if err != nil || m.owner != owner || p.phase == stopped {
			c.refuse(link.RefuseMoved)
			return
		}
		tell()
		c.knowsBackups = true
		m.call(c)
	})
}

// erase deletes even what does not exist, if the cluster has ever been restored: a laptop could bring it back.
// A call that names an incarnation is done if nothing of that incarnation is left.
func (m *manuscript) erase(c *call) {
	l, past := m.owner.Ledger(), &m.pastIncarnations
	restored := m.owner.LastRestore.ID != 0
	switch {
	case c.means(l.Incarnation()) || past.to == l.Incarnation() && past.from <= c.id && c.id < past.to:
		if l.Exists() || restored {
			past.deleted = l.Incarnation()
			m.logErase()
			c.done = true
		}
	case c.id <= past.deleted, !manuscriptlog.IncarnationExists(c.id) && !restored:
		c.done = true
	}
	c.seal = l.Origin
}

func (m *manuscript) discardText(c *call) {
	l := m.owner.Ledger()
	if !c.means(l.Incarnation()) {
		return
	}
	if m.pastIncarnations.to != l.Incarnation() {
		m.pastIncarnations.from = l.Incarnation()
	}
	m.logErase()
	m.owner.Create()
	m.pastIncarnations.to = l.Incarnation()
	c.done, c.seal = true, l.Origin
}

func (m *manuscript) logErase() {
	m.abandonJob() // a cut may take any time
	m.owner.Erase()
	m.cuts.eraseBy, m.cuts.requested = 0, false
}

// A creationCheck is how far an owner is with what it must know before an ask makes its manuscript.
type creationCheck int

const (
	unchecked creationCheck = iota
	checking
	checked     // this and the next hold only for the messages that have waited
	bookDeleted // it is NAME/comments, and NAME has been deleted
)

// wouldMake returns the ask in a message, if that is one to write a manuscript that has never existed.
func (m *manuscript) wouldMake(msg []byte) (ask protocol.Ask, ok bool) {
	if m.owner.Ledger().Index > 0 || protocol.KindOf(msg) != protocol.MsgAsk {
		return ask, false
	}
	ask, err := protocol.DecodeAsk(msg)
	return ask, err == nil && ask.Write
}

// wouldMakeComments reports whether a message is a new laptop's ask to write comments that have never existed.
func (m *manuscript) wouldMakeComments(msg []byte) bool {
	ask, ok := m.wouldMake(msg)
	return ok && ask.At.Index == 0 && strings.HasSuffix(m.name, auth.CommentsSuffix) && !m.owner.Recovering()
}

// awaitsCheck reports whether a message must wait while the owner looks for backups, or at the book. A laptop may make any name that
// has never existed, but not the comments of a deleted manuscript, which the next of that name would inherit. Release 1.0 left those open.
func (m *manuscript) awaitsCheck(msg []byte) bool {
	if _, ok := m.wouldMake(msg); m.creation != unchecked || !ok {
		return m.creation == checking
	}
	forBackups, atBook := m.mustLookForBackups(), strings.HasSuffix(m.name, auth.CommentsSuffix) && !m.owner.Recovering()
	if !forBackups && !m.wouldMakeComments(msg) {
		return false
	}
	m.creation = checking
	s := m.partition.set
	m.background(func() func() {
		ctx, cancel := s.Env.Timeout(host.StoreTimeout)
		defer cancel()
		tell, err := m.lookForBackups(ctx, forBackups)
		var book link.Report
		if err == nil && atBook {
			book, err = s.cfg.Call(ctx, strings.TrimSuffix(m.name, auth.CommentsSuffix), link.Stat, 0)
		}
		return func() {
			defer func() { m.creation = unchecked }()
			if err != nil {
				for _, session := range slices.Clone(m.sessions) {
					session.close(protocol.Refuse(protocol.AskAgain, "the manuscript cannot be made just now"))
				}
			}
			tell()
			m.creation = checked
			if err == nil && atBook && book.Ledger.Erased {
				m.creation = bookDeleted
			}
			m.resume()
		}
	})
	return true
}
