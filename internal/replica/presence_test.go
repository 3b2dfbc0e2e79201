package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/protocol"
)

// withCaret is a scene in which Ann and Bob follow, and Ann shows a caret.
func withCaret(t *testing.T) *scene {
	s := newScene(t)
	s.ann.Announce([]byte("ann"))
	s.ann.Select(3, 3)
	s.syncAll(s.bob, s.ann, s.bob)
	s.up = nil
	return s
}

func (s *scene) syncAll(actors ...*actor) {
	for _, a := range actors {
		s.ok(s.sync(a))
	}
}

func (s *scene) cursorsSent() (n int) {
	for _, msg := range s.up {
		if protocol.KindOf(msg) == protocol.MsgCursor {
			n++
		}
	}
	return n
}

func (s *scene) seesAnn(a *actor) {
	s.Helper()
	other := a.coEditors[s.ann.id]
	if other == nil || string(other.Data) != "ann" {
		s.Fatalf("Ann is shown as %+v", other)
	}
	if anchor, head, ok := other.Cursor.Locate(a.Doc()); !ok || anchor != s.ann.caret.anchor.Pos() || head != s.ann.caret.head.Pos() {
		s.Fatalf("Ann is shown from %d to %d (%v), and is from %d to %d", anchor, head, ok, s.ann.caret.anchor.Pos(), s.ann.caret.head.Pos())
	}
}

func TestTypingMovesACursorWithoutAMessage(t *testing.T) {
	s := withCaret(t)
	for at := 3; at < 10; at++ {
		_, err := s.ann.Insert(at, "ab")
		s.ok(err)
		s.ann.Select(at+2, at+2)
		s.syncAll(s.ann, s.bob)
		s.seesAnn(s.bob)
		_, err = s.ann.Delete(at+1, 1)
		s.ok(err)
		s.ann.Select(at+1, at+1)
		s.syncAll(s.ann, s.bob)
		s.seesAnn(s.bob)
	}
	newcomer := s.open(3, nil)
	s.syncAll(newcomer)
	if s.seesAnn(newcomer); s.cursorsSent() > 0 {
		t.Errorf("%d cursors were sent", s.cursorsSent())
	}
}

func TestACursorThatItsEditOvertakesIsNotShown(t *testing.T) {
	s := withCaret(t)
	s.ann.Select(9, 9)
	late := s.ann.Poll()
	_, err := s.ann.Insert(9, "abc")
	s.ok(err)
	s.ann.Select(12, 12)
	s.syncAll(s.ann)
	s.ann.link.Send(late...)
	s.syncAll(s.bob)
	s.seesAnn(s.bob)
}

func TestCoEditorsAndNewcomersEndWithTheRightCursor(t *testing.T) {
	for seed := range uint64(40) {
		s, rng := withCaret(t), rand.New(rand.NewPCG(seed, 1))
		for range 30 {
			at := rng.IntN(s.ann.Doc().Len() - 5)
			var err error
			switch rng.IntN(9) {
			case 0, 1:
				_, err = s.ann.Insert(at, "xy")
				s.ann.Select(at+2, at+2)
			case 2: // away from the selection, as a program or an undo does
				_, err = s.ann.Delete(at, 2)
			case 3:
				s.ann.Select(at+4, at)
				_, err = s.ann.Mark(at, 4, delta.Attribute{Type: "bold", Value: "true"})
			case 4:
				_, err = s.bob.Delete(rng.IntN(s.bob.Doc().Len()-3), 3)
			case 5:
				err = s.service.Cut()
			case 6:
				s.ann.link.Close()
				s.ann.link = s.service.Connect(true)
				s.ann.Reset()
			case 7:
				s.syncAll(s.ann)
			case 8:
				s.syncAll(s.bob)
			}
			s.ok(err)
		}
		newcomer := s.open(3, nil)
		s.syncAll(s.ann, s.bob, s.ann, s.bob, newcomer)
		s.seesAnn(s.bob)
		s.seesAnn(newcomer)
	}
}

func TestALingeringSessionDoesNotTakeItsLaptopAway(t *testing.T) {
	s := withCaret(t)
	old := s.ann.link
	s.ann.link = s.service.Connect(true)
	s.ann.Reset()
	s.syncAll(s.ann)
	old.Send(protocol.EncodeAnnouncement([]byte("stale")))
	old.Close()
	s.syncAll(s.bob)
	s.seesAnn(s.bob)

	s.ann.link.Close()
	if s.syncAll(s.bob); len(s.bob.coEditors) > 0 {
		t.Error("Ann is still shown")
	}
}

// SS1.
func TestCoEditorsAreReportedGoneWhileTheConnectionIsLost(t *testing.T) {
	h, shown := newHost(t, 2, 1), ""
	h.laptop.options.OnPresence = func(p protocol.Presence) { shown = string(p.Data) }
	h.save()
	hear := func(f protocol.Frame) {
		h.Receive(f.Append(nil), h.now)
		h.Poll(h.now)
	}
	if hear(protocol.Frame{Channel: h.channel, Data: protocol.Presence{Laptop: 7, Data: []byte("bob")}.Encode()}); shown != "bob" {
		t.Fatal("Bob is not shown")
	}
	for ; h.laptop.Status().Following && h.now < time.Minute; h.now += 10 * time.Millisecond {
		h.Poll(h.now)
	}
	if shown != "" || !h.conn.Online() {
		t.Fatalf("the silent connection is kept: %v, and Bob is shown as %q", h.conn.Online(), shown)
	}
	if hear(protocol.Frame{Kind: protocol.FramePong}); shown != "bob" {
		t.Error("the session has gone on, and Bob is not shown again")
	}
}
