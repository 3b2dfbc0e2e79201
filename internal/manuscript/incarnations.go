package manuscript

import (
	"slices"
	"strings"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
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
func (c *call) means(incarnation uint64) bool { return c.ID == 0 || c.ID == incarnation }

func (m *manuscript) create(c *call) {
	switch l := m.owner.Ledger(); {
	case !c.means(l.Incarnation()):
	case l.Erased && l.Sealed < l.Origin:
		c.early, c.seal = true, l.Origin
	default:
		c.done = m.logCreate(c)
	}
}

// erase deletes even what does not exist, if the cluster has ever been restored: a laptop could bring it back.
// A call that names an incarnation is done if nothing of that incarnation is left.
func (m *manuscript) erase(c *call) {
	l, past := m.owner.Ledger(), &m.pastIncarnations
	restored := m.host.LastRestore.ID != 0
	switch {
	case c.means(l.Incarnation()) || past.to == l.Incarnation() && past.from <= c.ID && c.ID < past.to:
		if l.Exists() || restored {
			past.deleted = l.Incarnation()
			m.logErase(false)
			c.done = true
		}
	case c.ID <= past.deleted, !manuscriptlog.IncarnationExists(c.ID) && !restored:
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
	m.logErase(true)
	m.logCreate(c)
	m.pastIncarnations.to = l.Incarnation()
	c.done, c.seal = true, l.Origin
}

func (m *manuscript) logCreate(c *call) (isNew bool) {
	if isNew = m.owner.Create(); isNew && c.Opening != nil {
		m.owner.LogOpening(c.Opening.Member, c.Opening.Entry)
	}
	return isNew
}

func (m *manuscript) logErase(keepDetails bool) {
	m.abandonJob() // a cut may take any time
	m.owner.Erase(keepDetails)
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

// wouldMakeComments reports whether a message is a new laptop's ask to write comments that have never existed.
func (m *manuscript) wouldMakeComments(msg []byte) bool {
	if m.owner.Ledger().Index > 0 || protocol.KindOf(msg) != protocol.MsgAsk {
		return false
	}
	ask, err := protocol.DecodeAsk(msg)
	return err == nil && ask.Write && ask.At.Index == 0 && strings.HasSuffix(m.name, auth.CommentsSuffix) && !m.owner.Recovering()
}

// statBook asks the owner of the book whose comments these are. It blocks, and needs no lock.
func (m *manuscript) statBook() (link.Report, error) {
	node := m.table.node
	ctx, cancel := node.Env.Timeout(host.StoreTimeout)
	defer cancel()
	return node.cfg.Call(ctx, strings.TrimSuffix(m.name, auth.CommentsSuffix), link.Stat, 0)
}

// awaitsCheck reports whether a message must wait while the owner looks at the book. A laptop may make any name that
// has never existed, but not the comments of a deleted manuscript, which the next of that name would inherit. Release 1.0 left those open.
func (m *manuscript) awaitsCheck(msg []byte) bool {
	if m.creation != unchecked || !m.wouldMakeComments(msg) {
		return m.creation == checking
	}
	m.creation = checking
	m.background(func() func() {
		book, err := m.statBook()
		return func() {
			defer func() { m.creation = unchecked }()
			if err != nil {
				for _, session := range slices.Clone(m.sessions) {
					session.Close(protocol.Refuse(protocol.AskAgain, "the manuscript cannot be made just now"))
				}
			}
			m.creation = checked
			if err == nil && book.Ledger.Erased {
				m.creation = bookDeleted
			}
			m.resume()
		}
	})
	return true
}
