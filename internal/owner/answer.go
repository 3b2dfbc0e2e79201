package owner

import (
	"slices"
	"time"

	"github.com/stetsync/stet/internal/limits"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
)

// This file is the part of an Owner that answers asks. The laptop's end is catchup.go in package replica.

// NeedsArchive reports whether a laptop waits for more of the log than is in memory.
func (o *Owner) NeedsArchive() bool { return len(o.waiting) > 0 }

// Newcomers returns how many of those could take a Shortcut.
func (o *Owner) Newcomers() (n int) {
	for _, s := range o.waiting {
		if holdsNothing(s.ask) {
			n++
		}
	}
	return n
}

// holdsNothing reports whether a laptop is opening the manuscript for the first time.
func holdsNothing(a protocol.Ask) bool {
	return a.At.Index == 0 && a.Holds == manuscriptlog.NoCut && a.Backlog == 0 && !a.Reload
}

// Lend answers the laptops that wait. It is of no use unless the archive reaches the entries in memory.
func (o *Owner) Lend(a manuscriptlog.Archive) {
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
	at := s.ask.At.Index
	byLog := o.mayAnswerByLog(s.ask)
	var a manuscriptlog.Archive
	switch {
	case byLog && at >= o.base:
		a.Base = at
	case holdsNothing(s.ask) && len(o.Shortcut.Snapshot) > 0 && o.Shortcut.Base >= max(o.base, o.ledger.Checkpoint):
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
	if a.Size() > protocol.PartBytes && (o.held >= 2*maxHeld || o.held >= maxHeld && !s.Write) {
		o.crowded = append(o.crowded, s)
		return
	}
	if a.Size() > protocol.PartBytes {
		if err := s.Meter.Hold(limits.Answers, a.Size()); err != nil {
			o.tell(s, answering(s.ask.Number, refuseBusy(err)).Encode())
			return
		}
		s.heldForAnswer = a.Size()
	}
	s.Meter.Charge(byteCost * time.Duration(a.Size()))
	s.answer = protocol.Answer{ByLog: byLog, CommentOnly: s.CommentOnly, MAC: o.mac(o.saved), Archive: a}.Encode()
	s.sent, s.through = 0, o.saved
	o.answering = append(o.answering, s)
	o.held += len(s.answer)
	o.sendParts(s, 0)
}

// mayAnswerByLog reports whether a laptop can go on from its own state by reading entries.
func (o *Owner) mayAnswerByLog(a protocol.Ask) bool {
	at := a.At.Position
	if at.Index == 0 && o.ledger.Checkpoint > 0 {
		return false // a snapshot is shorter than the whole log
	}
	return !a.Reload && o.ledger.Has(at) && o.ledger.Adopted <= at.Index && at.Index <= o.saved
}

// dropAnswer forgets a session's answer, if it has one, and lets those that waited for the room try again.
func (o *Owner) dropAnswer(s *Session) {
	if s.answer == nil {
		return
	}
	if len(s.answer) > protocol.PartBytes {
		o.waiting = append(o.waiting, o.crowded...)
		o.crowded = nil
	}
	o.answering = slices.DeleteFunc(o.answering, func(other *Session) bool { return other == s })
	o.held -= len(s.answer)
	s.Meter.Release(limits.Answers, s.heldForAnswer)
	s.answer, s.heldForAnswer = nil, 0
}

// DropStalled gives up the answers and offers that have got no further since its last call. The host calls it now and then.
func (o *Owner) DropStalled() {
	for _, s := range slices.Clone(o.answering) {
		if s.stalled {
			o.dropAnswer(s)
			o.tell(s, protocol.Refuse(protocol.AskAgain, "the answer was not read").Encode())
		}
		s.stalled = true
	}
	o.dropStalledOffers()
}

// sendParts sends what fits in the window beyond the acknowledged bytes. When all is there, the laptop follows.
func (o *Owner) sendParts(s *Session, acknowledged int) {
	total := len(s.answer)
	whole := total <= protocol.PartBytes
	for s.sent < min(total, acknowledged+protocol.PartWindow) {
		data := s.answer[s.sent:min(total, s.sent+protocol.PartBytes)]
		part := protocol.Part{Ask: s.ask.Number, Offset: s.sent, Total: total, Data: data}
		o.Send([]*Session{s}, part.Encode(), !whole)
		s.sent += len(data)
		s.stalled = false
	}
	if !whole && acknowledged != total {
		return
	}
	o.dropAnswer(s)
	missed := o.Tail(s.through)
	if missed.After != s.through || len(missed.Data) > protocol.PartWindow {
		o.tell(s, protocol.Refuse(protocol.AskAgain, "the log has moved on").Encode())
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
