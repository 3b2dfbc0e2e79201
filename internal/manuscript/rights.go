package manuscript

import (
	"slices"
	"strings"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
)

// A relay goes by names. What a token allows also depends on which book a name has, and only an owner knows that:
//
//   - A link opens the book that it was made for and that one's comments, and no later book of the name.
//   - A commenter makes no book, and adds text to NAME/comments only if NAME is a book.
//
// So such a session on NAME/comments waits until the owner has looked at NAME.

// lookAgainAfter is how soon a commenter finds that a book has been made.
const lookAgainAfter = 2 * time.Second

var refuseDeleted = protocol.Refuse(protocol.Deleted, "the manuscript has been deleted")

// checkBook looks at the book of a session on its comments, if the session's rights depend on that.
func (m *manuscript) checkBook(s *Session) {
	name, isComments := strings.CutSuffix(m.name, auth.CommentsSuffix)
	mayAdd := s.CommentOnly && protocol.CheckName(name) == nil && !strings.HasSuffix(name, auth.CommentsSuffix)
	if !isComments || !mayAdd && (s.Book.IsZero() || s.Book.Name != name) {
		return
	}
	s.awaitsBook = true
	m.lookAtBook(s, func(book *manuscriptlog.Ledger) {
		switch {
		case s.Book.Name == name && m.checkLink(s, book) != nil:
			s.Close(m.checkLink(s, book))
		case !mayAdd:
		case book.Exists():
			s.CommentOnly, s.AddsOnly = false, true
		case m.owner.Recovering():
			s.Close(refuseUntilBookIsBack)
		case book.Erased:
			s.Close(refuseDeleted)
		default:
			m.reopenOnceBookExists(s)
		}
	})
}

// lookAtBook calls use with the ledger of the book whose comments these are, unless the session has ended by then.
func (m *manuscript) lookAtBook(s *Session, use func(*manuscriptlog.Ledger)) {
	m.background(func() func() {
		book, err := m.statBook()
		return func() {
			if s.manuscript == m && err != nil {
				s.Close(protocol.Refuse(protocol.AskAgain, "the comments' manuscript cannot be read just now"))
			} else if s.manuscript == m {
				use(book.Ledger)
			}
			s.awaitsBook = false
			m.resume()
		}
	})
}

// reopenOnceBookExists is for comments that have been stored ahead of their book.
func (m *manuscript) reopenOnceBookExists(s *Session) {
	t := m.table
	t.node.Env.After(lookAgainAfter, func() {
		t.log.Lock()
		defer t.log.Unlock()
		if s.manuscript != m || t.released {
			return
		}
		m.lookAtBook(s, func(book *manuscriptlog.Ledger) {
			if book.Exists() {
				s.Close(link.RefuseMoved)
			} else {
				m.reopenOnceBookExists(s)
			}
		})
	})
}

// awaitsBook reports whether a session's messages must wait for checkBook, which its first one starts.
func (m *manuscript) awaitsBook(s *Session) bool {
	if !s.hasSpoken {
		s.hasSpoken = true
		m.checkBook(s)
	}
	return s.awaitsBook
}

// checkLink returns a refusal unless a session's link opens a book. One that is ahead of a store that has gone back in time may
// make its book again, or waits for that to be brought back.
func (m *manuscript) checkLink(s *Session, book *manuscriptlog.Ledger) *protocol.Refusal {
	switch isAhead := s.Book.Incarnation > book.Incarnation(); {
	case s.Book.Is(book), isAhead && !book.Exists():
		return nil
	case (isAhead || s.Book.ID == book.NextBook()) && m.owner.Recovering():
		return refuseUntilBookIsBack
	case s.Book.ID == book.NextBook():
		return protocol.Refuse(protocol.Denied, "the link is for a manuscript that the service has lost; ask for a new link")
	}
	return refuseDeleted
}

// onlyBringsBack reports whether a message can get no text in answer during a recovery. An ask must lead to an offer.
func onlyBringsBack(s *Session, l *manuscriptlog.Ledger, msg []byte) bool {
	if protocol.KindOf(msg) != protocol.MsgAsk {
		return true
	}
	ask, err := protocol.DecodeAsk(msg)
	return err == nil && ask.Write && ask.CanOffer && !s.CommentOnly && !l.Descends(ask.At)
}

var refuseUntilBookIsBack = protocol.Refuse(protocol.AskAgain, "the service is recovering, and no writer has brought this manuscript back yet")

// checkRights returns a refusal if a session may not send a message to the manuscript as that is now.
func (m *manuscript) checkRights(s *Session, msg []byte) *protocol.Refusal {
	l := m.owner.Ledger()
	if s.Book.Name == m.name && !l.Erased { // the owner tells of an erasure, once that is saved
		if why := m.checkLink(s, l); why != nil && (why != refuseUntilBookIsBack || !onlyBringsBack(s, l, msg)) {
			return why
		}
	}
	if !s.CommentOnly || l.Index > 0 || protocol.KindOf(msg) != protocol.MsgAsk {
		return nil
	}
	if ask, err := protocol.DecodeAsk(msg); err != nil || !ask.Write {
		return nil
	} else if m.owner.Recovering() {
		return refuseUntilBookIsBack
	}
	why := protocol.Refuse(protocol.Denied, "there is no manuscript %q, and the token may comment but not create one", m.name)
	why.Number = uint64(lookAgainAfter.Milliseconds())
	return why
}

// dismissIfBookChanged has links and commenters open the manuscript again, and so be checked again, once its name is another book's.
func (m *manuscript) dismissIfBookChanged() {
	l := m.owner.Ledger()
	now := bookState{l.NextBook(), m.owner.Recovering(), l.Edited != manuscriptlog.NoCut}
	if l.Erased || now == m.checkedUnder {
		return
	}
	isOther := now.book != m.checkedUnder.book
	m.checkedUnder = now
	for _, s := range slices.Clone(m.sessions) {
		if !s.Book.IsZero() && (s.Book.Name != m.name || m.checkLink(s, l) != nil) || isOther && (s.AddsOnly || s.awaitsBook) {
			s.Close(link.RefuseMoved)
		}
	}
}

// A bookState is what the rights of a manuscript's sessions were checked under.
type bookState struct {
	book       uint64
	recovering bool
	edited     bool
}
