package owner

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// A hall is a desk that counts what an audience is sent.
type hall struct {
	*desk
	messages int // to one laptop or to all, each counted once
	sends    int // the same, where a Roster counts as one
	shown    map[uint64]bool
}

func newHall(t *testing.T) *hall {
	h := &hall{desk: newDesk(t, 0), shown: map[uint64]bool{}}
	note := func(msg []byte) error {
		h.messages++
		if p, err := protocol.DecodePresence(msg); err == nil && len(p.Data) > 0 {
			h.shown[p.Laptop] = true
		} else if err == nil {
			delete(h.shown, p.Laptop)
		}
		return nil
	}
	h.hear = func(msg []byte) {
		if h.sends++; protocol.KindOf(msg) != protocol.MsgRoster {
			_ = note(msg)
		} else if err := protocol.Roster(msg).Each(note); err != nil {
			t.Fatal(err)
		}
	}
	h.enter(0, "")
	return h
}

func (h *hall) enter(n int, says string) *Session {
	var key protocol.Key
	binary.LittleEndian.PutUint64(key[:], uint64(n))
	s := &Session{id: key.ID()}
	h.follow(s)
	h.Receive(s, protocol.EncodeAnnouncement([]byte(says)))
	return s
}

func (h *hall) typeAt(second uint64, s *Session) {
	h.Owner.now = second
	h.noteEdits(s, []text.Edit{{Kind: text.Insert, Text: "a"}}, second)
}

func TestACrowdComesAndGoesInLinearTime(t *testing.T) {
	const size = 5000
	for _, backwards := range []bool{false, true} {
		h := newHall(t)
		var crowd []*Session
		for n := range size {
			crowd = append(crowd, h.enter(n+1, "{}"))
		}
		if len(h.shown) != maxOnlookers || h.messages > (size+1)*maxOnlookers {
			t.Errorf("%d are shown, by %d messages", len(h.shown), h.messages)
		}
		h.messages = 0
		for i := range crowd {
			if backwards {
				i = size - 1 - i
			}
			h.Close(crowd[i])
			if h.TellNews(); len(h.shown) != min(maxOnlookers, len(h.followers)-1) {
				t.Fatalf("%d are shown of %d", len(h.shown), len(h.followers)-1)
			}
		}
		if r := h.roster; h.messages > 20*maxOnlookers || r.bytes != 0 || len(r.byLaptop)+len(r.shown)+len(r.waiting) > 0 {
			t.Errorf("leaving took %d messages, and left %+v", h.messages, r)
		}
	}
}

func TestWritersTakeThePlacesOfTheIdle(t *testing.T) {
	h := newHall(t)
	var all []*Session
	for n := range 300 {
		all = append(all, h.enter(n+1, "{}"))
	}
	writers := all[100:][:maxShown]
	for _, s := range writers {
		h.typeAt(1000, s)
	}
	for _, s := range writers {
		if !h.shown[s.id] || len(h.shown) != maxShown {
			t.Fatalf("%d are shown, and a writer is not among them", len(h.shown))
		}
	}
	late := all[299]
	if h.typeAt(1001, late); h.shown[late.id] {
		t.Error("a writer has lost its place to another at once")
	}
	if h.typeAt(1000+shownIdleFor, late); !h.shown[late.id] || len(h.shown) != maxShown {
		t.Errorf("a minute later, %d are shown, and the one who types is not", len(h.shown))
	}
}

func TestARosterOfLongAnnouncementsIsBoundedInBytes(t *testing.T) {
	h := newHall(t)
	long := protocol.EncodeAnnouncement(bytes.Repeat([]byte("x"), protocol.MaxPresence))
	for n := range maxShown {
		s := h.enter(n+1, "{}")
		h.typeAt(1000, s)
		h.Receive(s, long)
	}
	handed := 0
	h.hear = func(msg []byte) { handed += len(msg) }
	if h.enter(1000, ""); handed > maxShownBytes || handed < maxShownBytes/2 {
		t.Errorf("a newcomer was handed %d bytes", handed)
	}
}

func TestACrowdHearsOfManyChangesInOneMessageBeforeTheNextEntries(t *testing.T) {
	h := newHall(t)
	var all []*Session
	for n := range 2 * Crowd {
		all = append(all, h.enter(n+1, "{}"))
	}
	h.sends = 0
	for _, s := range all[:30] {
		h.Close(s)
	}
	if h.Saved(); h.sends != 1 || len(h.shown) != maxOnlookers || h.shown[all[0].id] || h.HasNews() {
		t.Errorf("after %d messages, %d are shown", h.sends, len(h.shown))
	}
	if h.enter(0, ""); h.sends != 2 {
		t.Errorf("a newcomer was handed the roster in %d messages", h.sends-1)
	}
}
