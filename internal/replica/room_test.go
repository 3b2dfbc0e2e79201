package replica

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/slow"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// A writer keeps its pin, and types and deletes under it for as long as the owner lets it. The tombstones join into one
// run, so they take no memory, but a snapshot can hold only so many.
func TestAWriterWhoFillsABookWithDeadTextIsStoppedAndCanBeRetired(t *testing.T) {
	slow.Test(t)
	s := newScene(t)
	s.write(100)
	words := s.ann.Doc().Text()

	key, link := protocol.Key{66}, s.service.Connect(true)
	link.Send(protocol.Hello{Key: key}.Encode(), protocol.Ask{Number: 1, Write: true, Holds: manuscriptlog.NoCut}.Encode())
	row := func() *manuscriptlog.Member { return s.service.Ledger().Member(key.ID()) }
	push := func(e manuscriptlog.Entry) (refusal *protocol.Refusal) {
		for refusal == nil || refusal.Code == protocol.AskAgain {
			before := row().Count
			e.Replica, link.Inbox = protocol.ReplicaID(key.ID(), 0), nil
			p := protocol.Push{At: s.service.Ledger().Place(), Number: before + 1, Starts: before == 0, Detached: true, Entry: e}
			if link.Send(p.Encode()); row().Count > before {
				return nil
			}
			refusal = protocol.DecodeRefusal(link.Inbox[len(link.Inbox)-1])
			s.ok(s.service.Cut()) // which loads the snapshot back
			s.ann.Reset()
			s.ok(s.sync(s.ann))
		}
		return refusal
	}
	cut := row().Granted
	push(manuscriptlog.Entry{Kind: manuscriptlog.Confirm, Cut: cut})
	next := text.Stamp{Cut: cut, Era: 1, Replica: protocol.ReplicaID(key.ID(), 0), Tick: 1}
	letters := strings.Repeat("a", text.MaxText)
	for push(manuscriptlog.Entry{Edits: []text.Edit{{Stamp: next, Text: letters}}}) == nil {
		typed := text.Span{From: text.Name{Stamp: next}, Len: text.MaxText}
		next.Tick += text.MaxText
		if refusal := push(manuscriptlog.Entry{Edits: []text.Edit{{Stamp: next, Kind: text.Delete, Spans: []text.Span{typed}}}}); refusal != nil {
			t.Fatalf("a deletion is refused: %v", refusal)
		}
		next.Tick++
	}
	t.Logf("it was stopped after %d letters", next.Tick)

	s.service.Retire(key.ID())
	s.ok(s.service.Cut())
	s.ann.Reset()
	s.ok(s.sync(s.ann))
	s.write(1)
	if status := s.ann.Status(); !status.Settled || s.ann.Doc().Text() != "a"+words {
		t.Errorf("ann has %+v, and %d characters", status, s.ann.Doc().Len())
	}
}

// Edits from before a cut have room that new ones have not, or a full book would keep their laptop's pin for ever.
func TestAFullManuscriptTakesLateEditsAndRemovalsOfMarks(t *testing.T) {
	s := newScene(t)
	s.write(100)
	s.ok(s.sync(s.bob))
	bold := delta.Attribute{Type: "bold", Value: "true"}
	_, err := s.bob.Mark(0, 50, bold)
	s.ok(err)
	s.ok(s.service.Cut())
	s.ok(s.sync(s.ann))
	s.service.Ledger().Weight = manuscriptlog.MaxWeight // in place of writing so much
	if s.ok(s.sync(s.bob)); !s.bob.Status().Settled {
		t.Fatalf("bob is back, and has %+v", s.bob.Status())
	}

	s.ok(s.sync(s.ann))
	_, err = s.ann.Mark(0, 50, delta.Attribute{Type: "bold"})
	s.ok(err)
	s.write(1)
	if status := s.ann.Status(); status.Unsaved != 1 || status.Refusal == nil {
		t.Fatalf("only ann's new letter should wait; she has %+v", status)
	}
	s.ann.Reset()
	if s.ok(s.sync(s.ann)); !s.ann.Status().Settled {
		t.Errorf("her refusal has brought no cut that found room; she has %+v", s.ann.Status())
	}
}

// What absent laptops keep has brought a book to the commenters' limit. One of them is a commenter's, and comes back.
func TestAReturningCommenterGetsThroughThoughPinsHaveUsedTheCommentersRoom(t *testing.T) {
	s := newScene(t)
	cat := s.newCommenter()
	cat.link.Close()
	s.comment(cat, "text")
	s.ok(s.service.Cut())
	s.service.Ledger().Weight = manuscriptlog.CommentersWeight // in place of so many pins
	cat.condition = suspect                                    // so it reloads, since no entry leads to that weight
	if s.connectCommenter(cat); !cat.Status().Settled {
		t.Errorf("the commenter is back, and has %+v", cat.Status())
	}
}

// Ann is alone in a full book. She pastes some text, is told that there is no room, and deletes some.
func TestADeletionInAFullManuscriptIsSavedThoughItsLaptopHasTypedFirst(t *testing.T) {
	for name, pasted := range map[string]int{"a letter": 1, "more than a laptop sends unanswered": 2 * protocol.PushWindow} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.write(100)
			s.ok(s.service.Cut())
			s.ok(s.sync(s.ann))
			s.service.Ledger().Weight = manuscriptlog.MaxWeight // in place of writing so much
			s.ann.Ledger().Weight = manuscriptlog.MaxWeight
			_, err := s.ann.Insert(0, strings.Repeat("b", pasted))
			s.ok(err)
			retry := func() Status {
				s.ann.link.Close()
				s.ann.link = s.service.Connect(true)
				s.ann.Reset()
				s.ok(s.sync(s.ann))
				return s.ann.Status()
			}
			for range 2 {
				if status := retry(); status.Settled || status.Refusal == nil {
					t.Fatalf("the book is full, and ann has %+v", status)
				}
			}

			_, err = s.ann.Delete(pasted, 100)
			s.ok(err)
			if status := retry(); !status.Settled {
				t.Errorf("her deletion waits: %+v", status)
			}
		})
	}
}
