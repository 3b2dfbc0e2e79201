package owner

import (
	"bytes"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// The owner keeps what each laptop has announced for as long as its session lasts, so nobody repeats anything. Followers hear only of
// the laptops on a bounded roster, and a newcomer is handed that. So nothing costs the square of an audience.
//
// A laptop that finds the roster full waits. It is shown once a place is free, or when it edits and can take the place of an idle one.
const (
	maxShown      = 128
	maxOnlookers  = 64       // those who have not edited are let in only while fewer than this are shown
	maxShownBytes = 64 << 10 // as for a short answer
	shownIdleFor  = 60       // seconds without an edit, after which one gives way to a writer
)

// Crowd is so many followers that each message to them all takes the servers milliseconds.
const Crowd = 500

type roster struct {
	byLaptop map[uint64]*Session // all that have announced something
	shown    []*Session
	waiting  []*Session      // the rest
	bytes    int             // that a newcomer is handed, at most
	news     protocol.Roster // that a crowd has yet to be told
}

// presence is a session's part in that.
type presence struct {
	announcement []byte // as co-editors get it; nil unless the session is in byLaptop
	cursor       protocol.Cursor
	typed        protocol.Cursor // where its logged edits have left it
	editedAt     uint64          // or 0
	rosterPlace  int             // in shown or waiting
}

func rosterPlaceOf(s *Session) *int { return &s.rosterPlace }

func (r *roster) shows(s *Session) bool { return isListed(r.shown, s, rosterPlaceOf) }

func (p *presence) rosterBytes() int { return len(p.announcement) + protocol.MaxCursor }

func (r *roster) hasRoomFor(s *Session) bool {
	fits := len(r.shown) < maxOnlookers || len(r.shown) < maxShown && s.editedAt != 0
	return fits && r.bytes+s.rosterBytes() <= maxShownBytes
}

// announce takes what a laptop says of itself. Nothing means that it has gone.
func (o *Owner) announce(s *Session, data []byte) {
	if len(data) == 0 {
		o.withdraw(s)
		return
	}
	r := &o.roster
	old := r.byLaptop[s.id]
	if len(data) > protocol.MaxPresence || old != s && (!s.following && !s.turn.isLevel || old != nil && old.ask.Number > s.ask.Number) {
		return
	}
	msg := protocol.Presence{Laptop: s.id, Subject: s.Subject, Name: s.Person, Data: data}.Encode()
	if old == s && bytes.Equal(msg, s.announcement) {
		return
	}
	// An earlier session of the laptop may linger on a server that is cut off. This one takes its place, so that its end says nothing.
	wasShown := old != nil && r.shows(old)
	if old != nil {
		r.remove(old)
		s.editedAt = max(s.editedAt, old.editedAt)
	} else if r.byLaptop == nil {
		r.byLaptop = map[uint64]*Session{}
	}
	r.byLaptop[s.id], s.announcement = s, msg
	if wasShown && r.bytes+s.rosterBytes() <= maxShownBytes || r.hasRoomFor(s) {
		o.show(s, old != s && wasShown || !wasShown && s.cursor.IsSet)
		return
	}
	if enlist(&r.waiting, s, rosterPlaceOf); wasShown {
		o.tellGone(s)
	}
}

// remove takes a session off the lists, and tells nobody.
func (r *roster) remove(s *Session) {
	if r.shows(s) {
		r.bytes -= s.rosterBytes()
	}
	delist(&r.shown, s, rosterPlaceOf)
	delist(&r.waiting, s, rosterPlaceOf)
	delete(r.byLaptop, s.id)
	s.announcement = nil
}

func (o *Owner) show(s *Session, withCursor bool) {
	r := &o.roster
	delist(&r.waiting, s, rosterPlaceOf)
	enlist(&r.shown, s, rosterPlaceOf)
	r.bytes += s.rosterBytes()
	if o.tellCoEditors(s, s.announcement); withCursor {
		o.tellCoEditors(s, s.cursorMessage())
	}
}

func (s *Session) cursorMessage() []byte {
	s.cursor.Laptop = s.id
	return s.cursor.Encode()
}

func (o *Owner) tellGone(s *Session) {
	o.tellCoEditors(s, protocol.Presence{Laptop: s.id, Subject: s.Subject, Name: s.Person}.Encode())
}

func (o *Owner) tellCoEditors(of *Session, msg []byte) {
	switch r, n := &o.roster, len(o.followers); {
	case n >= Crowd || o.HasNews():
		if r.news = r.news.Add(msg); len(r.news) >= protocol.PieceBytes {
			o.TellNews()
		}
	case n > 1 || n == 1 && !of.following:
		o.host.Laptops.SendToFollowers(msg, of)
	}
}

// HasNews reports whether a crowd has yet to hear of some presence. It does with the next entries, or when the host calls TellNews.
func (o *Owner) HasNews() bool { return len(o.roster.news) > 0 }

// TellNews sends that. It must come before any entry that is saved later, or a cursor would undo what that entry implies.
func (o *Owner) TellNews() {
	if o.HasNews() {
		o.host.Laptops.SendToFollowers(o.roster.news, nil)
		o.roster.news = nil
	}
}

// withdraw ends a session's presence, and gives its place to one that waits.
func (o *Owner) withdraw(s *Session) {
	r := &o.roster
	if s.cursor = (protocol.Cursor{}); s.announcement == nil {
		return
	}
	wasShown := r.shows(s)
	if r.remove(s); !wasShown {
		return
	}
	if o.tellGone(s); len(r.waiting) == 0 {
		return
	}
	// An id is a hash, so this is as good as random. In any fixed order, a crowd that left in that order would all be shown on their way out.
	if next := r.waiting[s.id%uint64(len(r.waiting))]; r.hasRoomFor(next) {
		o.show(next, next.cursor.IsSet)
	}
}

// moveCursor takes a laptop's Cursor. That may have been overtaken by its later edits.
func (o *Owner) moveCursor(s *Session, msg []byte) {
	c, err := protocol.DecodeCursor(msg)
	if err != nil || s.announcement == nil {
		return
	}
	if s.cursor = c; c.IsSet && s.typed.Count > c.Count {
		s.cursor = s.typed
	}
	if o.roster.shows(s) {
		o.tellCoEditors(s, s.cursorMessage())
	}
}

// noteEdits follows edits of a session's that have been logged, and end at an item of its stream.
func (o *Owner) noteEdits(s *Session, edits []text.Edit, count uint64) {
	s.typed.IsSet = true
	s.typed.Follow(edits, count)
	s.cursor.Follow(edits, count)
	r, first := &o.roster, s.editedAt != max(o.now, 1)
	if s.editedAt = max(o.now, 1); s.announcement == nil || !first || r.shows(s) {
		return // so it looks for a place at most once a second
	}
	if !r.hasRoomFor(s) && len(r.shown) > 0 {
		idlest := slices.MinFunc(r.shown, func(a, b *Session) int { return int(int64(a.editedAt - b.editedAt)) })
		if idlest.editedAt != 0 && idlest.editedAt+shownIdleFor > o.now {
			return
		}
		r.bytes -= idlest.rosterBytes()
		delist(&r.shown, idlest, rosterPlaceOf)
		enlist(&r.waiting, idlest, rosterPlaceOf)
		o.tellGone(idlest)
	}
	if r.hasRoomFor(s) {
		o.show(s, s.cursor.IsSet)
	}
}

// handRoster tells a new follower who is there.
func (o *Owner) handRoster(to *Session) {
	to.typed = protocol.Cursor{} // after an adoption, its stream may be shorter
	to.Meter.Charge(byteCost * time.Duration(o.roster.bytes))
	var all protocol.Roster
	for _, s := range o.roster.shown {
		if s.id == to.id {
			continue
		}
		if all = all.Add(s.announcement); s.cursor.IsSet {
			all = all.Add(s.cursorMessage())
		}
		if len(all) >= protocol.PieceBytes {
			o.sendTo(to, all)
			all = nil
		}
	}
	if all != nil {
		o.sendTo(to, all)
	}
}
