package protocol

import (
	"slices"

	"github.com/stetsync/stet/internal/wire"
)

// This file is the part of an Owner that answers asks. catchup.go is the laptop's end.

// NeedsArchive reports whether a laptop waits for more of the log than is in memory.
func (o *Owner) NeedsArchive() bool { return len(o.waiting) > 0 }

// Newcomers returns how many of those could take a Shortcut.
func (o *Owner) Newcomers() (n int) {
	for _, s := range o.waiting {
		if s.ask.holdsNothing() {
			n++
		}
	}
	return n
}

// holdsNothing reports whether a laptop can have no use for the log before the present, as a salvage has.
func (a *ask) holdsNothing() bool {
	return a.at.Index == 0 && a.holds == NoCut && a.brings == 0 && !a.reload
}

// Lend answers the laptops that wait. It is of no use unless the archive reaches the entries in memory.
func (o *Owner) Lend(a Archive) {
	if a.Last() < o.base || a.Base > o.saved {
		return
	}
	waiting := o.waiting
	o.archive, o.waiting = &a, nil
	for _, s := range waiting {
		o.answer(s)
	}
	o.archive = nil
}

// answer brings a laptop up to date: by the log if that reaches back far enough, or else by snapshot.
func (o *Owner) answer(s *Session) {
	if s.closed || s.following || s.answer != nil {
		return
	}
	at := s.ask.at.Index
	byLog := !s.ask.reload && o.ledger.Has(s.ask.at) && at <= o.saved && (at > 0 || o.ledger.Newest().Index == 0)
	var a Archive
	switch {
	case byLog && at >= o.base:
		a.Base = at
	case s.ask.holdsNothing() && len(o.Shortcut.Snapshot) > 0 && o.Shortcut.Base >= max(o.base, o.ledger.Newest().Index):
		a.Base, a.Snapshot, byLog = o.Shortcut.Base, o.Shortcut.Snapshot, false
	case o.archive == nil:
		if !slices.Contains(o.waiting, s) {
			o.waiting = append(o.waiting, s)
		}
		return
	case byLog && at >= o.archive.Base:
		a.Base = at
	default:
		a.Base, a.Snapshot, byLog = o.archive.Base, o.archive.Snapshot, false
	}
	if o.archive != nil {
		for _, segment := range o.archive.Segments {
			if a.Base < segment.Last && segment.Last <= o.saved {
				a.Segments = append(a.Segments, segment)
			}
		}
	}
	a.Segments = append(a.Segments, o.Tail(a.Last()))
	if a.Size() > partBytes && (o.held >= 2*maxHeld || o.held >= maxHeld && !s.Write) {
		o.crowded = append(o.crowded, s)
		return
	}
	w := make(wire.Writer, 0, a.Size()+32*(len(a.Segments)+1))
	w.Bool(byLog)
	a.write(&w)
	s.answer, s.sent, s.through = w, 0, o.saved
	o.answering = append(o.answering, s)
	o.held += len(w)
	o.sendParts(s, 0)
}

// dropAnswer forgets a session's answer, if it has one, and lets those that waited for the room try again.
func (o *Owner) dropAnswer(s *Session) {
	if s.answer == nil {
		return
	}
	if len(s.answer) > partBytes {
		o.waiting = append(o.waiting, o.crowded...)
		o.crowded = nil
	}
	o.answering = slices.DeleteFunc(o.answering, func(other *Session) bool { return other == s })
	o.held -= len(s.answer)
	s.answer = nil
}

// DropStalled gives up the answers that have got no further since its last call. The host calls it now and then.
func (o *Owner) DropStalled() {
	for _, s := range slices.Clone(o.answering) {
		if s.stalled {
			o.dropAnswer(s)
			o.tell(s, Refuse(AskAgain, "the answer was not read").Encode())
		}
		s.stalled = true
	}
}

// sendParts sends what fits in the window beyond the acknowledged bytes. When all is there, the laptop follows.
func (o *Owner) sendParts(s *Session, acknowledged int) {
	total := len(s.answer)
	whole := total <= partBytes
	for s.sent < min(total, acknowledged+partWindow) {
		data := s.answer[s.sent:min(total, s.sent+partBytes)]
		w := append(make(wire.Writer, 0, len(data)+24), msgPart)
		w.Uint(s.ask.number)
		w.Int(s.sent)
		w.Int(total)
		w.Raw(data)
		o.Send([]*Session{s}, w, !whole)
		s.sent += len(data)
		s.stalled = false
	}
	if !whole && acknowledged != total {
		return
	}
	o.dropAnswer(s)
	missed := o.Tail(s.through)
	if missed.After != s.through || len(missed.Data) > partWindow {
		o.tell(s, Refuse(AskAgain, "the log has moved on").Encode())
		return
	}
	if len(missed.Data) > 0 {
		o.tell(s, o.entriesMessage(missed))
	}
	s.following = true
	o.followers = append(o.followers, s)
}

// unfollow stops sending a session entries, and cancels any answer that it still waits for.
func (o *Owner) unfollow(s *Session) {
	same := func(other *Session) bool { return other == s }
	if s.following {
		s.following = false
		o.followers = slices.DeleteFunc(o.followers, same)
	}
	// An answer to an earlier ask must not pass for one to the next, whose grant is not saved yet.
	o.waiting = slices.DeleteFunc(o.waiting, same)
	o.crowded = slices.DeleteFunc(o.crowded, same)
	if s.owed {
		answers := func(r reply) bool { return r.to == s && r.msg == nil }
		o.pending = slices.DeleteFunc(o.pending, answers)
		o.replies = slices.DeleteFunc(o.replies, answers)
		s.owed = false
	}
}
