package server

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/versions"
)

// A name can be used again once its manuscript is deleted. Two rules keep each manuscript apart from the next.
//
// A request to make or erase one names the Ledger.Life that it means. So it does nothing if it is repeated or late.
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

// pastLives is what this owner has seen of a manuscript's erasures, which the ledger does not tell apart.
type pastLives struct {
	deleted  uint64 // the last life that a deletion has ended
	from, to uint64 // between these, nothing has happened but discards; so they are all one manuscript's
}

// means reports whether a call is for a life.
func (c *call) means(life uint64) bool { return c.id == 0 || c.id == life }

func (m *manuscript) create(c *call) {
	switch l := m.owner.Ledger(); {
	case !c.means(l.Life()):
	case l.Erased && l.Sealed < l.Origin:
		c.early, c.seal = true, l.Origin
	default:
		c.done = m.owner.Create()
	}
}

// lookForBackups goes on with a call to make a deleted name again, once the owner knows whether the cluster makes backups.
// The newest lacks this manuscript, and so needs a pin on it from the start.
func (m *manuscript) lookForBackups(c call) {
	p, owner := m.partition, m.owner
	p.server.env.Go(func() {
		ctx, cancel := p.server.env.Timeout(storeTimeout)
		defer cancel()
		backups, err := m.file.store.Last(ctx, BackupsLog)
		p.mu.Lock()
		defer p.unlock()
		if err != nil || m.owner != owner || p.phase == stopped {
			c.refuse(refuseMoved)
			return
		}
		if backups.Number > 0 {
			owner.BackedUp = uint64(p.server.env.Wall().Unix())
		}
		c.knowsBackups = true
		m.call(c)
	})
}

// erase deletes even what does not exist, if the cluster has ever been restored: a laptop could bring it back.
// A call that names a life is done if nothing of that life is left.
func (m *manuscript) erase(c *call) {
	l, past := m.owner.Ledger(), &m.pastLives
	restored := m.owner.LastRestore.ID != 0
	switch {
	case c.means(l.Life()) || past.to == l.Life() && past.from <= c.id && c.id < past.to:
		if l.Exists() || restored {
			past.deleted = l.Life()
			m.logErase()
			c.done = true
		}
	case c.id <= past.deleted, !manuscriptlog.LifeExists(c.id) && !restored:
		c.done = true
	}
	c.seal = l.Origin
}

func (m *manuscript) discardText(c *call) {
	l := m.owner.Ledger()
	if !c.means(l.Life()) {
		return
	}
	if m.pastLives.to != l.Life() {
		m.pastLives.from = l.Life()
	}
	m.logErase()
	m.owner.Create()
	m.pastLives.to = l.Life()
	c.done, c.seal = true, l.Origin
}

func (m *manuscript) logErase() {
	m.abandonJob() // a cut may take any time
	m.owner.Erase()
	m.cuts.eraseBy, m.cuts.requested = 0, false
}

// A bookState is what the owner of NAME/comments knows of NAME.
type bookState int

const (
	bookUnknown bookState = iota
	bookAwaited
	bookDeleted // this and the next hold only for the messages that have waited
	bookNotDeleted
)

// wouldMakeComments reports whether a message is a new laptop's ask to write comments that have never existed.
func (m *manuscript) wouldMakeComments(msg []byte) bool {
	if m.owner.Ledger().Index > 0 || protocol.KindOf(msg) != protocol.MsgAsk || !strings.HasSuffix(m.name, auth.CommentsSuffix) {
		return false
	}
	ask, err := protocol.DecodeAsk(msg)
	return err == nil && ask.Write && ask.At.Index == 0 && !m.owner.Recovering()
}

// awaitsBook reports whether a message must wait. A laptop may make any name that has never existed, but not the comments of
// a deleted manuscript, which the next of that name would inherit. Release 1.0 left those open, so the owner looks.
func (m *manuscript) awaitsBook(msg []byte) bool {
	if m.book != bookUnknown || !m.wouldMakeComments(msg) {
		return m.book == bookAwaited
	}
	m.book = bookAwaited
	s := m.partition.server
	m.background(func() func() {
		ctx, cancel := s.env.Timeout(storeTimeout)
		defer cancel()
		report, err := s.Call(ctx, strings.TrimSuffix(m.name, auth.CommentsSuffix), Stat, 0)
		return func() {
			defer func() { m.book = bookUnknown }()
			if err != nil {
				for _, session := range slices.Clone(m.sessions) {
					session.close(protocol.Refuse(protocol.AskAgain, "the manuscript of these comments cannot be read just now"))
				}
			}
			m.book = bookNotDeleted
			if err == nil && report.Ledger.Erased {
				m.book = bookDeleted
			}
			m.resume()
		}
	})
	return true
}

// finishErasure sees to the versions and images, once an Erase is in the file.
func (j *job) finishErasure() error {
	ctx, cancel := j.server.env.Timeout(jobTimeout)
	defer cancel()
	name := j.file.log.Name
	if j.ledger.Erased {
		return j.server.ClearAttached(ctx, name, j.ledger)
	}
	return j.server.Versions(name).CarryOver(ctx, j.ledger.Origin)
}

// ErrErased means that a manuscript was deleted, or its text discarded, while somebody was working on it.
var ErrErased = errors.New("the manuscript has been deleted, or its text discarded, meanwhile")

var errNameTaken = errors.New("the name is in use again")

// ClearAttached erases the versions and images of a deleted manuscript, given its ledger. It erases nothing of a later one.
func (s *Server) ClearAttached(ctx context.Context, name string, deleted *manuscriptlog.Ledger) error {
	stillDeleted := func(ctx context.Context) error {
		c, err := catalogOf(ctx, s.cfg.Store, s.cfg.Partitions, name)
		if err != nil {
			return err
		}
		l, err := c.Ledger(ctx, name)
		if err != nil {
			return err
		} else if l.Life() != deleted.Life() {
			return errNameTaken
		}
		return c.checkComplete(name, l)
	}
	err := s.Versions(name).Guarded(stillDeleted).Clear(ctx)
	if err == nil {
		err = s.Images(name).Guarded(stillDeleted).RemoveAll(ctx)
	}
	if errors.Is(err, errNameTaken) {
		return nil // which it can be only once somebody else has done this
	}
	return err
}

// VersionsOf is Versions for adding to those of the manuscript that has the given ledger. If that is erased meanwhile,
// a change fails with ErrErased, or else is erased with it.
func (s *Server) VersionsOf(name string, l *manuscriptlog.Ledger) versions.Log {
	origin := l.Origin
	return s.Versions(name).Guarded(func(ctx context.Context) error { return fileOf(s.cfg.Store, name).checkOrigin(ctx, origin) })
}

// checkOrigin fails with ErrErased if the file has an Erase after the given one. If it has none, no versions or images
// have been cleared since then.
func (f file) checkOrigin(ctx context.Context, origin uint64) error {
	h, err := f.head(ctx)
	if err == nil && h.ledger.Origin > origin {
		return ErrErased
	}
	return err
}
